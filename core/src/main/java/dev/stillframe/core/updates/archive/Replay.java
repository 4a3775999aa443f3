package dev.stillframe.core.updates.archive;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.thread.DiskWaits;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.host.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Every group's state at a moment, worked out from a base and the later blocks. The states lie on disk, so they may be of any size. Each is
 * checked against the digest that its group certified. The archive is only read.
 *
 * <p>Whoever reads the states must be allowed to {@linkplain DiskWaits wait for the disk}.
 */
public final class Replay implements Closeable {
    /** What a replay works with. */
    public interface Room {
        /** An empty disk, which lasts as long as the replay. */
        Disk scratchFor(int group) throws IOException;

        /** The heap for all groups' pages. */
        long cacheBytes();

        /** Runs some jobs, side by side if it can. It returns or throws only once none is running. */
        void runAll(List<Runnable> jobs);
    }

    /** Hears of each block in the order of their stamps, and has it applied. */
    interface Stepper {
        void step(int group, SavedBlock block, Moment file, GroupReplay state) throws IOException;
    }

    private interface GroupJob {
        void run(int group, GroupReplay state) throws IOException;
    }

    private record Next(int group, SavedBlock block, Iterator<SavedBlock> rest) {}

    private final Archive archive;
    private final Room room;
    private final SortedMap<Integer, GroupReplay> groups = new TreeMap<>();
    private final Map<Integer, AppliedBlock> reached = new ConcurrentHashMap<>();
    private Moment moment;
    private SavedSettings settings = new SavedSettings(true, Limits.DEFAULTS);

    private Replay(Archive archive, Room room, Moment moment) {
        this.archive = archive;
        this.room = room;
        this.moment = moment;
    }

    public static Replay along(Archive.Way way, Archive archive, Room room) throws IOException {
        var replay = new Replay(archive, room, way.moment());
        try {
            replay.run(way);
            return replay;
        } catch (IOException | RuntimeException e) {
            replay.close();
            throw e;
        }
    }

    public Moment moment() {
        return moment;
    }

    public SavedSettings settings() {
        return settings;
    }

    public List<Integer> groups() {
        return List.copyOf(groups.keySet());
    }

    /** A group's last block in the moment's frame. */
    public AppliedBlock blockOf(int group) {
        return Objects.requireNonNull(reached.get(group));
    }

    @Override
    public void close() throws IOException {
        for (GroupReplay group : groups.values()) {
            group.close();
        }
    }

    /** The rows after the last block that was applied. */
    Rows rowsOf(int group) {
        GroupReplay state = groups.get(group);
        if (state == null) {
            throw new ArchiveRefusal(
                    "it lacks " + Topology.groupName(group) + " at " + moment + ". Choose another time");
        }
        return state.rows();
    }

    /** Goes on to a later moment of the same series, one block at a time. */
    void stepTo(Moment later, Stepper stepper) throws IOException {
        List<Moment> files = archive.between(moment, later);
        reached.clear();
        for (Moment each : files) {
            try (MomentFile file = MomentFile.open(archive.disk, each)) {
                var queue = new PriorityQueue<>(Comparator.<Next>comparingLong(
                                next -> next.block().header().stamp())
                        .thenComparingInt(Next::group));
                groups.keySet().forEach(group -> enqueue(queue, group, file.blocksOf(group)));
                for (Next next = queue.poll(); next != null; next = queue.poll()) {
                    stepper.step(next.group(), next.block(), each, Objects.requireNonNull(groups.get(next.group())));
                    enqueue(queue, next.group(), next.rest());
                }
            }
        }
        reach(later);
    }

    private static void enqueue(PriorityQueue<Next> queue, int group, Iterator<SavedBlock> blocks) {
        if (blocks.hasNext()) {
            queue.add(new Next(group, blocks.next(), blocks));
        }
    }

    private void run(Archive.Way way) throws IOException {
        Set<Integer> numbers = endOf(moment).headers().keySet();
        for (int group : numbers) {
            if (!archive.filesOf(way.base()).contains(way.base().fileOf(group))) {
                throw ArchiveRefusal.missing(way.base().fileOf(group));
            }
            groups.put(group, new GroupReplay(group, room.scratchFor(group), room.cacheBytes() / numbers.size()));
        }
        inEachGroup((_, state) -> state.load(archive.disk, way.base()));
        for (Moment each : way.files()) {
            try (MomentFile file = MomentFile.open(archive.disk, each)) {
                inEachGroup((group, state) -> {
                    for (Iterator<SavedBlock> blocks = file.blocksOf(group); blocks.hasNext(); ) {
                        state.apply(blocks.next(), each);
                    }
                });
            }
        }
        reach(moment);
    }

    private void reach(Moment saved) throws IOException {
        MomentFile.End end = endOf(saved);
        inEachGroup((group, state) -> reached.put(
                group, state.reach(Objects.requireNonNull(end.headers().get(group)), saved)));
        settings = end.settings();
        moment = saved;
    }

    private MomentFile.End endOf(Moment saved) throws IOException {
        try (MomentFile file = MomentFile.open(archive.disk, saved)) {
            return file.end();
        }
    }

    private void inEachGroup(GroupJob job) {
        List<Runnable> jobs = new ArrayList<>();
        groups.forEach((group, state) -> jobs.add(() -> {
            try {
                var _ = DiskWaits.allowed(() -> {
                    job.run(group, state);
                    return true;
                });
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }));
        room.runAll(jobs);
    }
}
