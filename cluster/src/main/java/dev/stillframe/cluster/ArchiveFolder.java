package dev.stillframe.cluster;

import dev.stillframe.core.app.Program;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.thread.DiskWaits;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.checkpoint.Checkpoint;
import dev.stillframe.core.group.checkpoint.CheckpointFile;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.updates.archive.Archive;
import dev.stillframe.core.updates.archive.ArchiveRefusal;
import dev.stillframe.core.updates.archive.Moment;
import dev.stillframe.core.updates.archive.PastTables;
import dev.stillframe.core.updates.archive.Replay;
import dev.stillframe.core.updates.archive.Selection;
import dev.stillframe.core.updates.archive.Spans;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.List;
import java.util.Locale;

/** An archive as a restore or an export reads it. It may be a mirror, or be written to meanwhile. */
public final class ArchiveFolder {
    /** Work on the groups' states at a moment. */
    public interface TableWork {
        void run(PastTables tables) throws IOException;
    }

    private interface Work<T> {
        T run() throws IOException;
    }

    private final Path path;
    private final Archive archive;

    public ArchiveFolder(Path path) {
        this.path = path;
        this.archive = explained(path, () -> new Archive(new ArchiveDisk(path)));
        if (!archive.exists()) {
            throw new ClusterException(path + " is not an archive"
                    + (Backup.isFinished(path)
                            ? ", but a backup, which has only one moment"
                            : ". `stillframe archive` keeps one"));
        }
    }

    public static boolean isAt(Path path) {
        return Files.isDirectory(path.resolve("blocks"));
    }

    public List<String> spans() {
        return explained(path, () -> Spans.of(archive));
    }

    /** @param when a time with its offset, the frame of a moment, or {@code latest} */
    public Moment find(String when) {
        return explained(path, () -> {
            if (when.equals("latest")) {
                return archive.latest();
            }
            return when.matches("\\d{13,18}") ? archive.atFrame(Long.parseLong(when)) : archive.at(timeOf(when));
        });
    }

    /** As ISO 8601 has it, or with a space for the T, as {@code date} and databases print it. */
    static Instant timeOf(String text) {
        DateTimeFormatter format = new DateTimeFormatterBuilder()
                .parseCaseInsensitive()
                .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
                .appendPattern("[ ][XXX][XX][X]")
                .toFormatter(Locale.ROOT)
                .withResolverStyle(ResolverStyle.STRICT);
        try {
            TemporalAccessor time = format.parse(
                    text.strip().replaceFirst("(?<=^\\S{10}) ", "T").replace(',', '.'));
            if (!time.isSupported(ChronoField.OFFSET_SECONDS)) {
                throw new ClusterException("'" + text
                        + "' has no offset, so it could be any of several times. Add one, such as Z or +01:00");
            }
            Instant instant = Instant.from(time);
            var _ = instant.toEpochMilli();
            return instant;
        } catch (DateTimeException | ArithmeticException _) {
            throw new ClusterException(
                    "'" + text + "' is not a time such as 2030-01-31T11:59:00+01:00, nor a frame, nor `latest`");
        }
    }

    /** The groups and replicas that the cluster had at the moment's base. */
    public Topology topologyAt(Moment moment) {
        return explained(path, () -> baseOf(archive.wayTo(moment)).topology());
    }

    /** Works out the ordinary {@link Backup} of a moment, and restores that. So moves, loans and messages need no rules of their own. */
    public ClusterFolder restore(Moment moment, ClusterPlan plan, Path folder) {
        return explained(path, () -> {
            if (Files.exists(folder)) {
                NewCluster.requireEmpty(folder);
            }
            try (var room = new ReplayRoom(folder)) {
                Backup backup = replayInto(room, archive.wayTo(moment));
                room.deleteStates();
                return backup.restore(plan, folder);
            }
        });
    }

    /** @param target beside which it keeps the states meanwhile */
    public void readTables(Moment moment, List<Selection> tables, Path target, TableWork work) {
        var _ = explained(path, () -> {
            Archive.Way way = archive.wayTo(moment);
            Backup base = baseOf(way);
            try (var room = new ReplayRoom(target);
                    Replay replay = Replay.along(way, archive, room)) {
                work.run(new PastTables(
                        replay,
                        tables,
                        base.topology().foundingGroups(),
                        limitsOf(base, replay),
                        Program::loadAccepted));
            }
            return true;
        });
    }

    /** Throws unless the archive has every change from one moment to another. */
    public void requireChanges(Moment since, Moment until) {
        var _ = explained(path, () -> archive.between(since, until));
    }

    private Backup replayInto(ReplayRoom room, Archive.Way way) throws IOException {
        Backup base = baseOf(way);
        try (Replay replay = Replay.along(way, archive, room)) {
            if (!replay.groups().equals(base.topology().groupNumbers())) {
                throw new ClusterException(
                        base.path() + " has other groups than " + way.moment() + ". Choose another time");
            }
            room.runAll(replay.groups().stream()
                    .<Runnable>map(group -> () -> write(replay.blockOf(group), Backup.fileOf(room.path(), group)))
                    .toList());
            return new Backup(
                    room.path(),
                    way.moment().frame(),
                    base.topology(),
                    limitsOf(base, replay),
                    replay.groups().stream()
                            .map(group -> replay.blockOf(group).digest())
                            .toList(),
                    replay.settings().needsKeys() || Boolean.TRUE.equals(base.keysRequired()));
        }
    }

    private static Limits limitsOf(Backup base, Replay replay) {
        return RunningLimits.coveringAll(
                List.of(base.limits(), replay.settings().limits()));
    }

    private static void write(AppliedBlock block, Path file) {
        try (OutputStream out = Files.newOutputStream(file)) {
            Checkpoint state = block.checkpoint();
            var _ = DiskWaits.allowed(() -> {
                for (int part = 0; part < CheckpointFile.parts(state); part++) {
                    out.write(
                            CheckpointFile.writePart(state, part, new Encoder()).toBytes());
                }
                return true;
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Backup baseOf(Archive.Way way) {
        return Backup.open(path.resolve(way.base().folder()));
    }

    private static <T> T explained(Path path, Work<T> work) {
        try {
            return work.run();
        } catch (IOException | UncheckedIOException | ArchiveRefusal e) {
            throw ClusterException.of("cannot use the archive " + path, e);
        }
    }
}
