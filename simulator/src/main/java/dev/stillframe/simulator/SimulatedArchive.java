package dev.stillframe.simulator;

import dev.stillframe.core.across.backup.Restoration;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.thread.DiskWaits;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.checkpoint.Checkpoint;
import dev.stillframe.core.group.checkpoint.CheckpointFile;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.DiskFile;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.updates.archive.Archive;
import dev.stillframe.core.updates.archive.Archiver;
import dev.stillframe.core.updates.archive.AskArchive;
import dev.stillframe.core.updates.archive.Base;
import dev.stillframe.core.updates.archive.BlockSource;
import dev.stillframe.core.updates.archive.Moment;
import dev.stillframe.core.updates.archive.PastTables;
import dev.stillframe.core.updates.archive.Replay;
import dev.stillframe.core.updates.archive.Selection;
import dev.stillframe.core.updates.archive.Surroundings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the real {@link Archiver} beside a simulated cluster, on a disk and a clock of its own, and reads what that has saved. */
public final class SimulatedArchive {
    /** What its clock shows when the timeline begins. */
    private static final long FIRST_MS = 1_900_000_000_000L;

    private static final long BASE_PATIENCE_MICROS = 4_000_000;
    private static final long POLL_MICROS = 50_000;

    private final SimulatedCluster cluster;
    private final SplittableRandom random;
    private final MemoryDisk disk;
    private boolean roomForBases = true;
    private int mostFiles = Integer.MAX_VALUE;
    private final Duration keep;
    private final Duration baseEvery;
    private final List<String> said = new ArrayList<>();
    private final String name;
    private @Nullable Life life;
    private long clockErrorMs;
    private long pausedUntil;

    public SimulatedArchive(SimulatedCluster cluster, long seed, Duration keep, Duration baseEvery) {
        this(cluster, seed, keep, baseEvery, new MemoryDisk(), "first");
    }

    private SimulatedArchive(
            SimulatedCluster cluster, long seed, Duration keep, Duration baseEvery, MemoryDisk disk, String name) {
        this.cluster = cluster;
        this.random = new SplittableRandom(seed);
        this.keep = keep;
        this.baseEvery = baseEvery;
        this.disk = disk;
        this.name = name;
    }

    /** The same command in the same folder, for another cluster. */
    public SimulatedArchive turnedTo(SimulatedCluster other) {
        return new SimulatedArchive(other, random.nextLong(), keep, baseEvery, disk, name + "_other");
    }

    /** The command with other options, in the same folder. */
    public SimulatedArchive keeping(Duration newKeep, Duration newBaseEvery) {
        return new SimulatedArchive(cluster, random.nextLong(), newKeep, newBaseEvery, disk, name);
    }

    /** Adds the finished files that another's folder lacks, and deletes none. */
    public void mirrorTo(SimulatedArchive other) throws IOException {
        List<String> there = other.disk.list();
        for (String file : disk.list()) {
            if (!file.startsWith(Archiver.DRAFT) && !there.contains(file)) {
                byte[] bytes = contentsOf(disk.open(file));
                DiskFile copy = other.disk.open(file);
                copy.write(0, bytes, 0, bytes.length);
                copy.sync();
            }
        }
        other.disk.syncFolder();
    }

    private static byte[] contentsOf(DiskFile file) throws IOException {
        byte[] bytes = new byte[(int) file.size()];
        file.read(0, bytes, 0, bytes.length);
        return bytes;
    }

    /** From now on, no draft can be begun unless the folder has fewer files than it has now. */
    public void fill() {
        mostFiles = (int) disk.list().stream()
                .filter(file -> !file.startsWith(Archiver.DRAFT))
                .count();
    }

    public void start() {
        life = new Life();
        try {
            new Archiver(life, new Volume(), keep, baseEvery).start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void kill() {
        life = null;
    }

    /** Nothing of it runs meanwhile. */
    public void pauseFor(Duration time) {
        pausedUntil = cluster.timeline().nowMicros() + 1000 * time.toMillis();
    }

    public void cutPower() {
        kill();
        disk.crash(random);
    }

    /** As when its folder has room for moments, but none for a whole state. */
    public void setRoomForBases(boolean room) {
        roomForBases = room;
    }

    public boolean isRunning() {
        return life != null;
    }

    public void shiftClock(Duration by) {
        clockErrorMs += by.toMillis();
    }

    /** What its clock would show at a time of the timeline. */
    public Instant timeAt(long micros) {
        return Instant.ofEpochMilli(FIRST_MS + clockErrorMs).plusNanos(1000 * micros);
    }

    public Instant now() {
        return timeAt(cluster.timeline().nowMicros());
    }

    public MemoryDisk disk() {
        return disk;
    }

    /** All that it has told its operator. */
    public List<String> said() {
        return List.copyOf(said);
    }

    /** What its folder holds now. */
    public Archive read() {
        try {
            return new Archive(disk);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The backup that {@code restore --at} works out. */
    public SimulatedBackup backupAt(Moment moment) {
        try (Replay replay = replayTo(moment)) {
            Map<Integer, AppliedBlock> states = new TreeMap<>();
            replay.groups().forEach(group -> states.put(group, SimulatedBackup.read(fileOf(replay.blockOf(group)))));
            int bound = replay.groups().getLast() + 1;
            Topology then = Restoration.topologyOf(
                    Math.max(bound, cluster.topology().foundingGroups()),
                    1,
                    cluster.topology().foundingGroups(),
                    states::containsKey);
            return new SimulatedBackup(cluster, then, moment.frame(), states);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The lines of {@code export --at}. */
    public List<String> rowsAt(Moment moment, Selection table) {
        return export(moment, null, table);
    }

    /** The lines of {@code export --changes-since}. */
    public List<String> changesBetween(Moment since, Moment until, Selection table) {
        return export(since, until, table);
    }

    private List<String> export(Moment moment, @Nullable Moment until, Selection table) {
        List<String> lines = new ArrayList<>();
        try (Replay replay = replayTo(moment)) {
            var past = new PastTables(
                    replay, List.of(table), cluster.topology().foundingGroups(), cluster.limits(), Programs::load);
            if (until == null) {
                past.writeRows((_, line) -> lines.add(line));
            } else {
                past.writeChanges(until, (_, line) -> lines.add(line));
            }
            return lines;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** With so little memory that most pages lie on the disk. */
    private Replay replayTo(Moment moment) throws IOException {
        Archive archive = read();
        return Replay.along(archive.wayTo(moment), archive, new Replay.Room() {
            @Override
            public Disk scratchFor(int group) {
                return new MemoryDisk();
            }

            @Override
            public long cacheBytes() {
                return 256 << 10;
            }

            @Override
            public void runAll(List<Runnable> jobs) {
                jobs.forEach(Runnable::run);
            }
        });
    }

    private static Encoder fileOf(AppliedBlock block) {
        Checkpoint state = block.checkpoint();
        var file = new Encoder();
        return DiskWaits.allowed(() -> {
            IntStream.range(0, CheckpointFile.parts(state))
                    .forEach(part -> CheckpointFile.writePart(state, part, file));
            return file;
        });
    }

    /** Its folder, which may be full. */
    private final class Volume implements Disk {
        @Override
        public List<String> list() {
            return disk.list();
        }

        @Override
        public DiskFile open(String file) throws IOException {
            if (file.startsWith(Archiver.DRAFT) && disk.list().size() >= mostFiles) {
                throw new IOException("No space left on device");
            }
            return disk.open(file);
        }

        @Override
        public void rename(String from, String to) throws IOException {
            disk.rename(from, to);
        }

        @Override
        public void delete(String file) {
            disk.delete(file);
        }

        @Override
        public void syncFolder() {
            disk.syncFolder();
        }
    }

    /** One process of the command. Nothing of it runs once it has been killed. */
    private final class Life implements Surroundings {
        private Topology known = cluster.topology();

        @Override
        public long monotonicMicros() {
            return cluster.timeline().nowMicros();
        }

        @Override
        public long wallMillis() {
            return now().toEpochMilli();
        }

        @Override
        public void after(long micros, Runnable action) {
            cluster.timeline().after(micros, () -> {
                if (monotonicMicros() < pausedUntil) {
                    after(pausedUntil - monotonicMicros(), action);
                } else if (life == this) {
                    action.run();
                }
            });
        }

        @Override
        public Topology topology() {
            return known;
        }

        @Override
        public void refreshTopology() {
            after(latencyMicros(), () -> known = cluster.topology());
        }

        @Override
        public void ask(int node, AskArchive ask, Consumer<Response> done) {
            var origin = new BlockSource.Origin(name, false);
            after(
                    latencyMicros(),
                    () -> cluster.machine(node)
                            .connect(
                                    (replica, reply) -> replica.blockSource().answer(ask, origin, reply),
                                    response -> after(latencyMicros(), () -> done.accept(response))));
        }

        @Override
        public void takeBase(long series, Consumer<Base> done, Consumer<String> failed) {
            List<Machine> sources = cluster.topology().groupNumbers().stream()
                    .flatMap(group -> cluster.group(group).stream()
                            .filter(machine ->
                                    machine.isRunning() && machine.replica().isReady())
                            .limit(1))
                    .toList();
            if (!roomForBases) {
                after(0, () -> failed.accept("the folder is full"));
            } else if (sources.size() < cluster.topology().groupCount()) {
                after(0, () -> failed.accept("a group has no ready replica"));
            } else {
                awaitBase(
                        series,
                        new SimulatedBackup(cluster, sources),
                        monotonicMicros() + BASE_PATIENCE_MICROS,
                        done,
                        failed);
            }
        }

        private void awaitBase(
                long series, SimulatedBackup backup, long untilMicros, Consumer<Base> done, Consumer<String> failed) {
            after(POLL_MICROS, () -> {
                if (backup.isFinished()) {
                    done.accept(store(new Base(series, backup.frame()), backup));
                } else if (!backup.refusals().isEmpty() || monotonicMicros() > untilMicros) {
                    failed.accept("the backup got " + backup.refusals());
                } else {
                    awaitBase(series, backup, untilMicros, done, failed);
                }
            });
        }

        private Base store(Base base, SimulatedBackup backup) {
            try {
                for (Map.Entry<Integer, AppliedBlock> group : backup.states().entrySet()) {
                    Encoder bytes = fileOf(group.getValue());
                    DiskFile file = disk.open(base.fileOf(group.getKey()));
                    file.write(0, bytes.buffer(), 0, bytes.size());
                    file.sync();
                }
                byte[] groups = new Encoder()
                        .list(backup.states().keySet(), (group, out) -> out.varint(group))
                        .toBytes();
                DiskFile manifest = disk.open(base.manifest());
                manifest.write(0, groups, 0, groups.length);
                manifest.sync();
                disk.syncFolder();
                return base;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public void readWhole(Base base) throws IOException {
            try {
                var in = new Decoder(contentsOf(open(base.manifest())));
                for (int left = in.count(); left > 0; left--) {
                    var _ = AppliedBlock.of(CheckpointFile.read(open(base.fileOf(in.below(Topology.MOST_GROUPS)))));
                }
            } catch (MalformedException e) {
                throw new IOException(base.folder() + " is damaged", e);
            }
        }

        private DiskFile open(String file) throws IOException {
            if (!has(file)) {
                throw new NoSuchFileException(file);
            }
            return disk.open(file);
        }

        @Override
        public boolean has(String file) {
            return disk.list().contains(file);
        }

        @Override
        public void runAside(Runnable job) {
            after(latencyMicros(), job);
        }

        @Override
        public void say(String line) {
            cluster.trace().note(() -> "the archive says: " + line);
            said.add(line);
        }

        @Override
        public void refuse(String why) {
            say(why);
            kill();
        }

        private long latencyMicros() {
            return random.nextLong(100, 3_000);
        }
    }
}
