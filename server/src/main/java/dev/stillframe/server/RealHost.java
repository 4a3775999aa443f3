package dev.stillframe.server;

import dev.stillframe.core.runtime.host.Directory;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.Host;
import dev.stillframe.core.runtime.host.Jit;
import dev.stillframe.core.runtime.host.KeyRights;
import dev.stillframe.core.runtime.host.OutsideWorld;
import dev.stillframe.core.runtime.host.ScratchFile;
import dev.stillframe.core.runtime.host.Worker;
import dev.stillframe.server.lane.RealJit;
import dev.stillframe.server.lane.ThreadClock;
import dev.stillframe.server.link.FaultyInbox;
import dev.stillframe.server.link.Links;
import dev.stillframe.server.scratch.RealScratchFile;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.random.RandomGenerator;

/** This machine, as a replica sees it. */
final class RealHost implements Host {
    /** They mostly wait, and a disk does most with many reads at once. */
    private static final int PAGE_THREADS = 16;

    private final Uptime uptime = Uptime.ofThisMachine();
    private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
    private final Links links;
    private final Directory directory;
    private final FaultyInbox faults;
    private final KeyRights keyRights;
    private final OutsideWorld outside;
    private final Disk disk;
    private final Path scratchFolder;
    private final Worker logWorker;
    private final Worker bulkWorker;
    private final Worker keepWorker;
    private final Worker proofWorker;
    private final Worker fillWorker;
    private final Worker hashWorker;
    private final Worker pageWorker;
    private final ServiceRunner serviceWorker;
    private volatile long wallErrorMicros;

    RealHost(
            Links links,
            Directory directory,
            FaultyInbox faults,
            KeyRights keyRights,
            OutsideWorld outside,
            Disk disk,
            Path scratchFolder,
            Executor loop,
            Worker logWorker,
            ServiceRunner serviceWorker) {
        this.links = links;
        this.directory = directory;
        this.faults = faults;
        this.keyRights = keyRights;
        this.outside = outside;
        this.disk = disk;
        this.scratchFolder = scratchFolder;
        this.logWorker = logWorker;
        this.bulkWorker = new ThreadWorker("bulk", loop);
        this.fillWorker =
                new ThreadWorker("fill", Math.clamp(Runtime.getRuntime().availableProcessors() - 1, 1, 3), loop);
        this.pageWorker = new ThreadWorker("pages", PAGE_THREADS, loop);
        this.keepWorker = new ThreadWorker("keep", loop);
        this.proofWorker = new ThreadWorker("proof", loop);
        this.hashWorker = new ThreadWorker("hash", loop);
        this.serviceWorker = serviceWorker;
    }

    @Override
    public KeyRights keyRights() {
        return keyRights;
    }

    @Override
    public OutsideWorld outside() {
        return outside;
    }

    @Override
    public Directory directory() {
        return directory;
    }

    @Override
    public Worker serviceWorker() {
        return serviceWorker::submitGoverned;
    }

    @Override
    public void expectDiskWaits(boolean expected) {
        serviceWorker.worker.expectDiskWaits(expected);
    }

    @Override
    public long ownCpuMicros() {
        long nanos = ThreadClock.cpuNanos(Thread.currentThread());
        return nanos > 0 ? nanos / 1000 : -1;
    }

    @Override
    public long serviceCpuMicros() {
        return serviceWorker.cpuMicros();
    }

    @Override
    public long serviceAllocatedBytes() {
        return serviceWorker.allocatedBytes();
    }

    @Override
    public void abandonServiceWorker() {
        serviceWorker.abandon();
    }

    @Override
    public long monotonicMicros() {
        return uptime.micros();
    }

    @Override
    public long wallMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) + wallErrorMicros;
    }

    @Override
    public String machineOf(int node) {
        return links.hostOf(node);
    }

    /** Injects a fault. */
    void missetWallClock(long errorMs) {
        wallErrorMicros = errorMs * 1000;
    }

    @Override
    public Jit jit() {
        return RealJit.INSTANCE;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void send(int node, byte[] batch, int length) {
        if (!faults.drops(node)) {
            links.send(node, batch, length);
        }
    }

    @Override
    public Disk disk() {
        return disk;
    }

    @Override
    public ScratchFile newScratchFile() {
        return new RealScratchFile(scratchFolder, threadNamed("scratch-read"), threadNamed("scratch-write"));
    }

    /** It starts with its first task. */
    private static Executor threadNamed(String name) {
        Executor thread = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name(name).daemon().factory());
        return task -> thread.execute(() -> Halt.onFailure(task));
    }

    @Override
    public Worker logWorker() {
        return logWorker;
    }

    @Override
    public Worker bulkWorker() {
        return bulkWorker;
    }

    @Override
    public Worker hashWorker() {
        return hashWorker;
    }

    @Override
    public Worker fillWorker() {
        return fillWorker;
    }

    @Override
    public Worker pageWorker() {
        return pageWorker;
    }

    @Override
    public Worker keepWorker() {
        return keepWorker;
    }

    @Override
    public Worker proofWorker() {
        return proofWorker;
    }
}
