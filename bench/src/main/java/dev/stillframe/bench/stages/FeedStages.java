package dev.stillframe.bench.stages;

import dev.stillframe.bench.market.Layout;
import dev.stillframe.bench.market.Market;
import dev.stillframe.bench.workload.Workload;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.reads.store.Cursor;
import dev.stillframe.core.reads.store.GroupRows;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Checks and applies blocks of scattered changes to a full store, as a reader's feed does, and reads each change back. */
public final class FeedStages {
    /** By the blocks' stamps, which decide how many old versions the store keeps. */
    private static final int MOST_ROWS_PER_SECOND = 300_000;

    private static final int ROUNDS_PER_SECOND = 50;
    private static final int NEW_ROWS_PERCENT = 30;
    private static final long WINDOW_MICROS = Limits.DEFAULTS.micros(Limit.SNAPSHOT_WINDOW_MS);
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private record Block(int group, Changes changes, byte[] hash) {}

    private final FilledMarket filled;
    private final int rowsPerSecond;
    private final Cursor cursor;
    private final SplittableRandom random = new SplittableRandom(1);
    private long stamp = FilledMarket.FRAME;

    private FeedStages(FilledMarket filled, int rowsPerSecond) {
        this.rowsPerSecond = rowsPerSecond;
        this.filled = filled;
        this.cursor = filled.store.cursor();
    }

    /** Fills the window of old versions, and then times so many seconds' worth of blocks. */
    public static void run(Path quillmarket, Workload workload, int spread, int seconds, PrintWriter out)
            throws IOException, InvalidApplication {
        var market = new Market(workload.seed(), workload.data(), new Layout(12 * spread, spread));
        int rowsPerSecond =
                Math.min(MOST_ROWS_PER_SECOND, spread * market.data().products());
        new FeedStages(new FilledMarket(Files.readAllBytes(quillmarket), market), rowsPerSecond).report(seconds, out);
    }

    private void report(int seconds, PrintWriter out) {
        second();
        filled.store.hashIndexes().buildAll();
        for (long end = stamp + WINDOW_MICROS; stamp < end; ) {
            second();
        }
        double[] nanos =
                IntStream.range(0, seconds).mapToDouble(_ -> second()).sorted().toArray();
        out.printf(
                Locale.ROOT,
                "The store takes %,d MiB: %,d for hash indexes, and %,d for old versions.%n"
                        + "A changed row takes %.2f us of CPU (%.2f to %.2f), so one thread can apply %,.0f a second.%n",
                filled.store.usedBytes() >> 20,
                filled.store.hashIndexes().sizeBytes() >> 20,
                filled.store.versionBytes() >> 20,
                nanos[seconds / 2] / 1e3,
                nanos[0] / 1e3,
                nanos[seconds - 1] / 1e3,
                1e9 / nanos[seconds / 2]);
    }

    /** Returns the processor time for each row. */
    private double second() {
        long nanos = 0;
        long rows = 0;
        for (int round = 0; round < ROUNDS_PER_SECOND; round++) {
            stamp += 1_000_000 / ROUNDS_PER_SECOND;
            List<Block> blocks =
                    filled.someRows.keySet().stream().map(this::draw).toList();
            long began = THREADS.getCurrentThreadCpuTime();
            blocks.forEach(this::apply);
            nanos += THREADS.getCurrentThreadCpuTime() - began;
            rows += blocks.stream().mapToLong(this::readBack).sum();
        }
        return (double) nanos / rows;
    }

    private Block draw(int group) {
        List<Entry> some = filled.someRows.getOrDefault(group, List.of());
        var rows = new TreeMap<byte[], byte[]>(Arrays::compareUnsigned);
        for (int left = rowsPerSecond / ROUNDS_PER_SECOND / filled.someRows.size(); left > 0; left--) {
            Entry row = some.get(random.nextInt(some.size()));
            byte[] key = row.key();
            if (random.nextInt(100) < NEW_ROWS_PERCENT) {
                key = Arrays.copyOf(key, key.length + 1);
                key[key.length - 1] = (byte) random.nextInt();
            }
            byte[] value = new byte[row.value().length];
            random.nextBytes(value);
            rows.put(key, value);
        }
        var builder = new Changes.Builder();
        rows.forEach(builder::put);
        Changes changes = builder.build();
        return new Block(group, changes, changes.hash());
    }

    private void apply(Block block) {
        if (!Arrays.equals(block.hash(), block.changes().hash())) {
            throw new ClusterException("a block has changed in memory");
        }
        GroupRows rows = filled.store.group(block.group());
        rows.apply(stamp, block.changes());
        rows.forgetBefore(stamp - WINDOW_MICROS);
    }

    private long readBack(Block block) {
        long rows = 0;
        for (Changes.Cursor row = block.changes().cursor(); row.next(); rows++) {
            boolean same = switch (cursor.find(block.group(), row.key(), row.keyLength(), stamp)) {
                case FOUND ->
                    Arrays.equals(
                            row.value(),
                            Arrays.copyOfRange(cursor.buffer(), cursor.offset(), cursor.offset() + cursor.length()));
                case ABSENT, UNKNOWN -> false;
            };
            if (!same) {
                throw new ClusterException("the store does not hold a row as its block has left it");
            }
        }
        return rows;
    }
}
