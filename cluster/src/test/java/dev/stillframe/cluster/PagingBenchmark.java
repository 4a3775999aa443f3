package dev.stillframe.cluster;

import dev.stillframe.core.base.thread.DiskWaits;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.state.Chunks;
import dev.stillframe.core.group.state.Draft;
import dev.stillframe.core.group.state.PageCache;
import dev.stillframe.core.group.state.PageFiles;
import dev.stillframe.core.group.state.PageWriter;
import dev.stillframe.core.group.state.ResidentKeys;
import dev.stillframe.core.group.state.Snapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;

/**
 * Times the paged tree by itself, on one thread and a real disk, with 16-byte keys. Its arguments are an empty folder, the number of
 * rows, the bytes of a value, the cache in MiB, and the number of random reads and writes.
 */
public final class PagingBenchmark {
    private static final int ROWS_PER_BLOCK = 500;
    private static final int ROWS_PER_CHECKPOINT = 300_000;

    private interface Step {
        void run() throws IOException;
    }

    private final DataFolder disk;
    private final long rows;
    private final int valueBytes;
    private final PageCache cache;
    private final SplittableRandom random = new SplittableRandom(1);
    private final Encoder checkpoint = new Encoder();
    private PageFiles files;
    private Snapshot state;
    private long mostDiskBytes;
    private long writtenBytes;

    private PagingBenchmark(DataFolder disk, long rows, int valueBytes, long cacheBytes) {
        this.disk = disk;
        this.rows = rows;
        this.valueBytes = valueBytes;
        cache = new PageCache(() -> cacheBytes, ResidentKeys.NONE, () -> false);
        files = new PageFiles(disk, cache, 4 << 20);
        state = cache.emptyState();
    }

    public static void main(String[] args) throws IOException {
        try (DataFolder disk = DataFolder.lock(Path.of(args[0]))) {
            var benchmark = new PagingBenchmark(
                    disk, Long.parseLong(args[1]), Integer.parseInt(args[2]), Long.parseLong(args[3]) << 20);
            System.out.println(DiskWaits.allowed(() -> benchmark.run(Long.parseLong(args[4]))));
        }
    }

    private String run(long count) throws IOException {
        time("ascending put", rows, () -> write(rows, id -> id));
        time("random get", count, () -> {
            for (long i = 0; i < count; i++) {
                long id = random.nextLong(rows);
                check(id, state.get(key(id)));
            }
        });
        time("random put", count, () -> write(count, _ -> random.nextLong(rows)));
        time("reopen and get", 1, () -> {
            files = new PageFiles(disk, cache, 4 << 20);
            files.open(new Decoder(checkpoint.toBytes()));
            state = files.savedState();
            check(0, state.get(key(0)));
        });
        time("scan, a row", rows, () -> {
            long[] next = {0};
            state.lend(
                    key(0), key(rows), Integer.MAX_VALUE, Long.MAX_VALUE, false, (_, value) -> check(next[0]++, value));
            check(rows, new Encoder().i64(next[0]).toBytes());
        });
        time("backup, a row", rows, () -> {
            Encoder chunk = new Encoder();
            for (int i = 0; i < Chunks.count(state); i++) {
                Chunks.write(state, i, chunk.truncate(0));
            }
        });
        double rowBytes = (double) rows * (16 + valueBytes);
        return "live pages are %.2f times the rows, and the files were at most %.2f times"
                .formatted((double) files.liveBytes() / rowBytes, (double) mostDiskBytes / rowBytes);
    }

    private void write(long count, LongUnaryOperator ids) throws IOException {
        for (long done = 0; done < count; ) {
            Draft draft = state.edit(false);
            for (int i = 0; i < ROWS_PER_BLOCK && done < count; i++) {
                long id = ids.applyAsLong(done++);
                draft.put(
                        key(id),
                        new Encoder()
                                .i64(id)
                                .i64(done)
                                .raw(new byte[valueBytes - 16])
                                .toBytes());
            }
            state = draft.commit();
            cache.follow(state);
            if (cache.wantsSave() || done % ROWS_PER_CHECKPOINT == 0 || done == count) {
                save();
            }
            cache.sweep();
        }
    }

    private void save() throws IOException {
        long before = files.diskBytes();
        PageWriter writer = files.beginSave(state, 1, false);
        boolean done = false;
        while (!done) {
            done = writer.writeSlice();
        }
        files.describe(writer, checkpoint.truncate(0));
        writtenBytes += files.diskBytes() - before;
        mostDiskBytes = Math.max(mostDiskBytes, files.diskBytes() + DeletedFiles.bytes());
        files.saved(writer);
    }

    private void time(String name, long count, Step step) throws IOException {
        long cpuBefore = cpuNanos();
        long began = System.nanoTime();
        long loadsBefore = cache.loads();
        writtenBytes = 0;
        step.run();
        double each = (double) count;
        System.out.printf(
                "%-15s %9.2f us, %9.2f us of CPU, %5.2f pages read, %5d bytes written%n",
                name,
                (double) (System.nanoTime() - began) / 1e3 / each,
                (double) (cpuNanos() - cpuBefore) / 1e3 / each,
                (double) (cache.loads() - loadsBefore) / each,
                writtenBytes / count);
    }

    private static long cpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    private static void check(long id, byte[] value) {
        if (new Decoder(value).i64() != id) {
            throw new AssertionError("row " + id + " is wrong");
        }
    }

    private static byte[] key(long id) {
        return new Encoder().i64(-1).i64(id).toBytes();
    }
}
