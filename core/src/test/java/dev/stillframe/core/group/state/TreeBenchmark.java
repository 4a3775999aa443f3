package dev.stillframe.core.group.state;

import static dev.stillframe.core.group.state.RandomRows.key;

import dev.stillframe.core.base.wire.Encoder;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import java.util.random.RandomGenerator;

/** Prints the tree's costs, as CPU time of one thread. The argument is the number of rows, spread over four tables. */
public final class TreeBenchmark {
    private static final int TABLES = 4;
    private static final int LOAD_BATCH = 5_000;
    private static final int READ_BATCH = 8;
    private static final int WRITES_PER_COMMIT = 20;

    private final RandomGenerator random = new SplittableRandom(1);
    private final Encoder out = new Encoder();
    private final int rows;
    private Snapshot state = Snapshot.EMPTY;
    private long copiedBytes;
    private byte[] proof = {};

    private TreeBenchmark(int rows) {
        this.rows = rows;
    }

    public static void main(String[] args) {
        new TreeBenchmark(Integer.parseInt(args[0])).run();
    }

    private void run() {
        print("random load, ns a row", nanos(rows / LOAD_BATCH, _ -> load(_ -> random.nextLong())) / LOAD_BATCH);
        print("random load, bytes a row", (double) state.bytes() / rows);
        state = Snapshot.EMPTY;
        print(
                "ascending load, ns a row",
                nanos(rows / LOAD_BATCH, batch -> load(i -> (long) batch * LOAD_BATCH + i)) / LOAD_BATCH);
        print("ascending load, bytes a row", (double) state.bytes() / rows);
        System.gc();
        print(
                "heap in use, bytes a row",
                (double) ManagementFactory.getMemoryMXBean()
                                .getHeapMemoryUsage()
                                .getUsed()
                        / rows);

        print("read singly, ns a row", medianNanos(50_000, _ -> read(false)) / READ_BATCH);
        print("read in step, ns a row", medianNanos(50_000, _ -> read(true)) / READ_BATCH);
        print("write, ns", medianNanos(2_000, _ -> write()) / WRITES_PER_COMMIT);
        print("write, bytes retained", (double) copiedBytes / WRITES_PER_COMMIT);
        print("proof of one row, ns to make", medianNanos(5_000, _ -> prove()));
        print("proof of one row, ns to check", medianNanos(5_000, _ -> ProvenRows.parse(proof)));
        print("proof of one row, bytes", proof.length);
    }

    private void load(IntToLongFunction ids) {
        Draft draft = state.edit();
        for (int i = 0; i < LOAD_BATCH; i++) {
            draft.put(keyOf(ids.applyAsLong(i)), value());
        }
        state = draft.commit();
    }

    private void read(boolean inStep) {
        byte[][] keys = new byte[READ_BATCH][];
        Arrays.setAll(keys, _ -> keyOf(random.nextInt(rows)));
        out.truncate(0);
        if (inStep) {
            RowBatch batch = new RowBatch();
            for (byte[] key : keys) {
                batch.add(state, key);
            }
            for (int i = 0; i < keys.length; i++) {
                batch.copyValue(i, out);
            }
        } else {
            for (byte[] key : keys) {
                out.optionalBytes(state.get(key));
            }
        }
    }

    private void write() {
        Draft draft = state.edit();
        for (int i = 0; i < WRITES_PER_COMMIT; i++) {
            draft.put(keyOf(random.nextInt(rows)), value());
        }
        state = draft.commit();
        copiedBytes = draft.copiedBytes();
    }

    private void prove() {
        Witness witness = new Witness(state);
        witness.get(keyOf(random.nextInt(rows)));
        proof = witness.toBytes();
    }

    private static byte[] keyOf(long id) {
        return key((id % TABLES) * 0x9E3779B97F4A7C15L, id / TABLES);
    }

    /** 50 bytes on average. */
    private byte[] value() {
        return new byte[random.nextInt(5, 96)];
    }

    private static double medianNanos(int repeats, IntConsumer action) {
        double[] rounds = new double[7];
        Arrays.setAll(rounds, _ -> nanos(repeats, action));
        Arrays.sort(rounds);
        return rounds[rounds.length / 2];
    }

    private static double nanos(int repeats, IntConsumer action) {
        long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        for (int i = 0; i < repeats; i++) {
            action.accept(i);
        }
        return (double) (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start) / repeats;
    }

    private static void print(String what, double figure) {
        System.out.printf(Locale.ROOT, "%-32s %,10.0f%n", what, figure);
    }
}
