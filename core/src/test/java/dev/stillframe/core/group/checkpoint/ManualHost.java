package dev.stillframe.core.group.checkpoint;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.thread.DiskWaits;
import dev.stillframe.core.group.state.ResidentKeys;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.Host;
import dev.stillframe.core.runtime.host.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A host whose clock and worker move only when a test says so. */
public class ManualHost implements Host, Worker {
    private final ArrayDeque<Runnable> jobs = new ArrayDeque<>();
    private final RandomGenerator random;
    private final Disk disk;
    protected long nowMicros = 1;

    protected ManualHost(Disk disk, long seed) {
        this.disk = disk;
        this.random = new SplittableRandom(seed);
    }

    /** Returns whether there was one. */
    protected boolean runJob() {
        Runnable next = jobs.poll();
        if (next != null) {
            next.run();
        }
        return next != null;
    }

    /** Returns how many jobs ran. */
    protected int runJobs() {
        int count = 0;
        while (runJob()) {
            count++;
        }
        return count;
    }

    @Override
    public <T> void submit(Job<T> job, Consumer<T> done) {
        jobs.add(() -> done.accept(run(job)));
    }

    static <T> T run(Job<T> job) {
        try {
            return DiskWaits.allowed(job::run);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Checkpoints checkpoints() {
        return new Checkpoints(settings(3, 0), this, ResidentKeys.NONE, _ -> 0);
    }

    static Settings settings(int replicas, int self) {
        return new Settings(new Topology(1, replicas), self, Limits.DEFAULTS, new byte[32], new byte[32], 1 << 30);
    }

    @Override
    public long monotonicMicros() {
        return nowMicros;
    }

    @Override
    public long wallMicros() {
        return nowMicros;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void send(int node, byte[] batch, int length) {
        throw new AssertionError("a transfer sends through its events");
    }

    @Override
    public Disk disk() {
        return disk;
    }

    @Override
    public Worker logWorker() {
        throw new AssertionError("long jobs must not delay the log");
    }

    @Override
    public Worker bulkWorker() {
        return this;
    }
}
