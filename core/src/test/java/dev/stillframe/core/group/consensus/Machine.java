package dev.stillframe.core.group.consensus;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.log.FusedDisk;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.Host;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.runtime.host.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One slot of a {@link Group}: a disk, and perhaps a process that runs Raft on it. */
final class Machine implements Host, Worker, Raft.Events {
    record Backup(MemoryDisk disk, LogPosition checkpoint) {}

    final int index;
    final List<Long> truncations = new ArrayList<>();
    Raft raft;
    MemoryDisk disk = new MemoryDisk();
    FusedDisk fuse;
    LogPosition checkpoint = LogPosition.ORIGIN;
    boolean vouchedFor = true;
    boolean judgesOwnDisks;

    /** A bit for each replica. */
    int thinksIll;

    long syncMicros = 1_000;
    int turns;
    int restores;

    private final Group group;
    private final List<Consumer<Raft>> backlog = new ArrayList<>();
    private long pausedUntilMicros;
    private long wakeMicros;
    private boolean fetching;

    Machine(Group group, int index) {
        this.group = group;
        this.index = index;
        try {
            Raft.format(disk, LogPosition.ORIGIN);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    boolean isUp() {
        return raft != null;
    }

    void start() {
        Topology topology = new Topology(1, group.machines.size());
        Settings settings = new Settings(topology, index, Limits.DEFAULTS, new byte[32], new byte[32], group.heapBytes);
        fuse = new FusedDisk(disk);
        try {
            raft = Raft.open(settings, this, checkpoint, Raft.recover(settings, this, checkpoint), this);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        group.referee.started(raft);
        input(_ -> {});
    }

    /** The process dies and its sockets close, but what it wrote stays. */
    void kill() {
        stop();
        for (Machine peer : group.machines) {
            if (peer != this) {
                group.after(group.latencyMicros, () -> peer.input(each -> each.linkDown(index)));
            }
        }
    }

    /** Leaves a baton if it can, and then exits. */
    void stopCleanly(Runnable stopped) {
        Raft leaving = raft;
        input(each -> {
            each.depart();
            group.after(0, () -> exitWhenItMay(leaving, stopped));
        });
    }

    private void exitWhenItMay(Raft leaving, Runnable stopped) {
        if (raft == leaving && leaving.mayExit()) {
            kill();
            stopped.run();
        } else if (raft == leaving) {
            group.after(1_000, () -> exitWhenItMay(leaving, stopped));
        }
    }

    void losePower() {
        stop();
        disk.crash(group.random);
    }

    private void stop() {
        raft = null;
        backlog.clear();
        pausedUntilMicros = 0;
        fetching = false;
    }

    void wipe() {
        rollBack(new Backup(new MemoryDisk(), LogPosition.ORIGIN));
    }

    Backup backUp() {
        return new Backup(disk.copy(), checkpoint);
    }

    void rollBack(Backup backup) {
        kill();
        disk = backup.disk.copy();
        checkpoint = backup.checkpoint;
    }

    void pause(long millis) {
        pausedUntilMicros = Math.max(pausedUntilMicros, group.micros + millis * 1000);
        group.after(millis * 1000, () -> input(_ -> {}));
    }

    void cutBlock() {
        if (isUp() && group.micros >= pausedUntilMicros && raft.acceptsProposals()) {
            input(each -> each.propose(group.referee.nextBlock()));
        }
    }

    /** If it leads, it abstains just long enough to begin a handover. */
    void handOver() {
        input(each -> each.abstain(true));
        input(each -> each.abstain(false));
    }

    void takeCheckpoint() {
        input(each -> {
            if (each.commitIndex() > checkpoint.index()) {
                group.referee.inspect(each);
                checkpoint = new LogPosition(each.commitIndex(), each.termAt(each.commitIndex()));
                each.compact(checkpoint.index());
            }
        });
    }

    /** Gives the process something to do, and then a turn, as soon as it is not paused. */
    void input(Consumer<Raft> action) {
        if (!isUp()) {
            return;
        }
        if (group.micros < pausedUntilMicros) {
            backlog.add(action);
            return;
        }
        // At worst, a process that wakes runs its timers before it reads its sockets.
        action.accept(raft);
        long sleepMicros = Math.max(raft.turn(), 1);
        turns++;
        group.referee.inspect(raft);
        long due = group.micros + sleepMicros;
        wakeMicros = due;
        group.after(sleepMicros, () -> {
            if (wakeMicros == due) {
                input(_ -> {});
            }
        });
        if (!backlog.isEmpty()) {
            List<Consumer<Raft>> waiting = List.copyOf(backlog);
            backlog.clear();
            input(each -> waiting.forEach(next -> next.accept(each)));
        }
    }

    @Override
    public <T> void submit(Job<T> job, Consumer<T> done) {
        Raft owner = raft;
        group.after(syncMicros / 2 + group.random.nextLong(syncMicros), () -> {
            try {
                if (raft == owner) {
                    T result = job.run();
                    input(_ -> done.accept(result));
                }
            } catch (IOException e) {
                if (group.random.nextBoolean()) {
                    losePower();
                } else {
                    kill();
                }
            }
        });
    }

    @Override
    public void send(int replica, Encoder message) {
        group.post(new Group.Letter(index, replica, message.toBytes()));
    }

    @Override
    public void truncated(long firstRemovedIndex) {
        truncations.add(firstRemovedIndex);
    }

    @Override
    public void needsCheckpoint(long atLeastIndex) {
        if (fetching) {
            return;
        }
        fetching = true;
        Raft owner = raft;
        group.after(
                20_000,
                () -> input(each -> {
                    LogPosition newest = group.machines.stream()
                            .map(peer -> peer.checkpoint)
                            .max(Comparator.comparingLong(LogPosition::index))
                            .orElseThrow();
                    fetching = false;
                    if (each == owner && newest.index() >= atLeastIndex && newest.index() > each.commitIndex()) {
                        checkpoint = newest;
                        restores++;
                        each.restore(newest);
                    }
                }));
    }

    @Override
    public boolean isVouchedFor() {
        return vouchedFor;
    }

    @Override
    public boolean judgesOwnDisks() {
        return judgesOwnDisks;
    }

    @Override
    public boolean isIll(int replica) {
        return (thinksIll & (1 << replica)) != 0;
    }

    @Override
    public boolean isDoubted(int replica) {
        return isIll(replica);
    }

    @Override
    public void leaderChanged() {
        group.referee.inspectLeader(raft);
    }

    @Override
    public long monotonicMicros() {
        return group.micros;
    }

    @Override
    public RandomGenerator random() {
        return group.random;
    }

    @Override
    public Disk disk() {
        return fuse;
    }

    @Override
    public Worker logWorker() {
        return this;
    }

    @Override
    public long wallMicros() {
        throw new AssertionError("consensus must not read the wall clock");
    }

    @Override
    public void send(int node, byte[] batch, int length) {
        throw new AssertionError("consensus sends through its events");
    }

    @Override
    public Worker bulkWorker() {
        throw new AssertionError("consensus must not queue behind long jobs");
    }

    @Override
    public String toString() {
        return !isUp()
                ? "\nr" + index + " is down"
                : "\nr%d: term %d, leader %d, log %d..%d, commit %d: %s"
                        .formatted(
                                index,
                                raft.term(),
                                raft.leader(),
                                raft.firstIndex(),
                                raft.lastIndex(),
                                raft.commitIndex(),
                                raft.waitingFor());
    }
}
