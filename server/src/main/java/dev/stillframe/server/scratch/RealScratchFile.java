package dev.stillframe.server.scratch;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.stillframe.core.runtime.host.ScratchFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file in a node's folder that is made at the first write, and loses its name at once. So the system frees it when the process
 * ends, however that happens, and no later process can find it.
 */
public final class RealScratchFile implements ScratchFile {
    private static final Logger LOG = LoggerFactory.getLogger(RealScratchFile.class);

    /** While reads keep coming, batches begin this far apart. A read costs 45 µs of CPU by itself, and 8 in a batch of 16. */
    private static final long BATCH_NANOS = 700_000;

    /** A larger batch is no cheaper, and its first read waits for its last. */
    private static final int FULL_BATCH = 128;

    private static final long MEASURE_NANOS = 1_000_000_000;

    private record Read(List<Extent> extents, Runnable done) {}

    private record Opened(Transfers reading, Transfers writing) {}

    private final Path folder;
    private final Executor readThread;
    private final Executor writeThread;

    /** Its callers bound it. */
    private final Queue<Read> reads = new ConcurrentLinkedQueue<>();

    private final AtomicBoolean serving = new AtomicBoolean();
    private final AtomicBoolean measuring = new AtomicBoolean();
    private volatile @Nullable Opened opened;
    private volatile long roomBytes;
    private volatile long measuredNanos;
    private long fileBytes;

    /** Each executor is one thread. */
    public RealScratchFile(Path folder, Executor readThread, Executor writeThread) {
        this.folder = folder;
        this.readThread = readThread;
        this.writeThread = writeThread;
        measure();
    }

    @Override
    public long roomBytes() {
        if (System.nanoTime() - measuredNanos > MEASURE_NANOS && measuring.compareAndSet(false, true)) {
            writeThread.execute(this::measure);
        }
        return roomBytes;
    }

    @Override
    public void read(List<Extent> extents, Runnable done) {
        reads.add(new Read(extents, done));
        serveIfIdle();
    }

    @Override
    public void write(List<Extent> extents, Consumer<Boolean> done) {
        writeThread.execute(() -> {
            Opened file = opened == null ? open() : opened;
            boolean written = file != null && file.writing().write(extents);
            for (Extent extent : written ? extents : List.<Extent>of()) {
                fileBytes = Math.max(fileBytes, extent.position() + extent.bytes().length);
            }
            done.accept(written);
        });
    }

    /** It leaves as much free as it takes, since replicas on the same disk cannot do without theirs. */
    private void measure() {
        try {
            FileStore disk = Files.getFileStore(folder);
            // A file in tmpfs would take the very memory that is lacking.
            long freeBytes = disk.type().equals("tmpfs") ? 0 : disk.getUsableSpace();
            roomBytes = Math.max(fileBytes, (fileBytes + freeBytes) / 2);
        } catch (IOException _) {
            roomBytes = fileBytes;
        }
        measuredNanos = System.nanoTime();
        measuring.set(false);
    }

    private void serveIfIdle() {
        if (!serving.get() && !reads.isEmpty() && serving.compareAndSet(false, true)) {
            readThread.execute(this::serve);
        }
    }

    private void serve() {
        while (!reads.isEmpty()) {
            long beganNanos = System.nanoTime();
            List<Read> batch = new ArrayList<>();
            List<Extent> extents = new ArrayList<>();
            for (Read read; extents.size() < FULL_BATCH && (read = reads.poll()) != null; ) {
                batch.add(read);
                extents.addAll(read.extents());
            }
            Opened file = opened;
            if (file != null) {
                file.reading().read(extents);
            }
            batch.forEach(read -> read.done().run());
            if (extents.size() < FULL_BATCH) {
                LockSupport.parkNanos(beganNanos + BATCH_NANOS - System.nanoTime());
            }
        }
        serving.set(false);
        serveIfIdle();
    }

    private @Nullable Opened open() {
        try {
            Path path = Files.createTempFile(folder, "rows-", ".scratch");
            try {
                Transfers reading = transfersOf(path);
                opened = new Opened(reading, transfersOf(path));
                LOG.info(
                        "keeps the rows that do not fit in its memory on the disk of {}, and reads them {}",
                        folder,
                        reading instanceof AioTransfers
                                ? "in batches"
                                : "one by one, since this system has no direct batches");
            } finally {
                Files.delete(path);
            }
        } catch (IOException e) {
            LOG.warn("cannot make a file for rows in {}: {}", folder, e.toString());
        }
        return opened;
    }

    private static Transfers transfersOf(Path path) throws IOException {
        Transfers direct = AioTransfers.open(path);
        return direct != null ? direct : new ChannelTransfers(FileChannel.open(path, READ, WRITE));
    }
}
