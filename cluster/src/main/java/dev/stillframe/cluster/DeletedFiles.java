package dev.stillframe.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.Cleaner;
import java.nio.channels.FileChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The files that this process has deleted, and that old snapshots may still read. Each is closed, which frees its room on the
 * disk, once the collector finds it out of reach. A heap with room to spare is seldom collected, so when they add up this asks
 * for a collection, and spends at most a twentieth of the time on those. It does not wait for that if a disk is short of room.
 */
public final class DeletedFiles {
    private static final long WORTH_COLLECTING_BYTES = 256 << 20;
    private static final long WORTH_COLLECTING_FILES = 200;
    private static final long LEAST_WAIT_MILLIS = 3_000;
    private static final int WAIT_PER_COLLECTION = 20;
    private static final int FREE_PER_DELETED_BYTE = 4;

    private static final Cleaner CLEANER = Cleaner.create();
    private static final AtomicLong BYTES = new AtomicLong();
    private static final AtomicLong FILES = new AtomicLong();
    private static final AtomicBoolean COLLECTING = new AtomicBoolean();
    private static final AtomicBoolean HURRYING = new AtomicBoolean();
    private static volatile long waitMillis = LEAST_WAIT_MILLIS;

    private DeletedFiles() {}

    /** The room that they still take. */
    public static long bytes() {
        return BYTES.get();
    }

    static void add(DataFile file) throws IOException {
        FileChannel channel = file.channel();
        long size = channel.size();
        BYTES.addAndGet(size);
        FILES.incrementAndGet();
        CLEANER.register(file, () -> close(channel, size));
        collectLater();
    }

    /** Asks for a collection at once, if they take much of what a disk has left. */
    static void makeRoom(long freeBytes) {
        if (BYTES.get() > freeBytes / FREE_PER_DELETED_BYTE && HURRYING.compareAndSet(false, true)) {
            Thread.ofPlatform().daemon().name("deleted-files").start(() -> {
                // A backup may hold them for minutes, so the collector then rests for as long as it has run.
                CompletableFuture.delayedExecutor(timedCollection(), TimeUnit.MILLISECONDS)
                        .execute(() -> HURRYING.set(false));
            });
        }
    }

    private static void close(FileChannel channel, long size) {
        try {
            channel.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            BYTES.addAndGet(-size);
            FILES.decrementAndGet();
        }
    }

    private static boolean areWorthCollecting() {
        return BYTES.get() >= WORTH_COLLECTING_BYTES || FILES.get() >= WORTH_COLLECTING_FILES;
    }

    private static void collectLater() {
        if (areWorthCollecting() && COLLECTING.compareAndSet(false, true)) {
            CompletableFuture.delayedExecutor(waitMillis, TimeUnit.MILLISECONDS).execute(DeletedFiles::collect);
        }
    }

    /** Returns its milliseconds. */
    private static long timedCollection() {
        long began = System.nanoTime();
        System.gc();
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began);
    }

    private static void collect() {
        if (areWorthCollecting()) {
            waitMillis = Math.max(LEAST_WAIT_MILLIS, WAIT_PER_COLLECTION * timedCollection());
        }
        COLLECTING.set(false);
        collectLater();
    }
}
