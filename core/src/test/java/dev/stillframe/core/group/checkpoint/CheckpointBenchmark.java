package dev.stillframe.core.group.checkpoint;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.state.Draft;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.runtime.host.DiskFile;
import dev.stillframe.core.runtime.host.MemoryDisk;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Prints the wall time to save, read and transfer a state. The argument is its number of rows. */
public final class CheckpointBenchmark {
    private static final long TURN_NANOS = 1_500_000;

    private CheckpointBenchmark() {}

    public static void main(String[] args) throws IOException {
        Checkpoint checkpoint = new Checkpoint(1, new byte[0], load(Integer.parseInt(args[0])));
        Path path = Files.createTempFile("checkpoint", null);
        try (DiskFile file = new RealFile(new RandomAccessFile(path.toFile(), "rw"))) {
            long start = System.nanoTime();
            CheckpointFile.write(checkpoint, file);
            print("save", start);
            System.out.println(
                    "heap " + (checkpoint.state().bytes() >> 20) + " MiB, file " + (file.size() >> 20) + " MiB");
            start = System.nanoTime();
            CheckpointFile.read(file);
            print("read and verify", start);
        } finally {
            Files.delete(path);
        }
        System.gc();
        transfer(checkpoint);
    }

    private static Snapshot load(int rows) {
        var random = new SplittableRandom(1);
        Draft draft = Snapshot.EMPTY.edit();
        for (int id = 0; id < rows; id++) {
            draft.put(new Encoder().i64(1).i64(id).toBytes(), new byte[random.nextInt(5, 96)]);
        }
        return draft.commit();
    }

    /** Each side has a worker thread, and a turn every 1.5 ms. What one sends waits for the other's next turn. */
    private static void transfer(Checkpoint checkpoint) {
        Side[] sides = new Side[2];
        try (ExecutorService first = Executors.newSingleThreadExecutor();
                ExecutorService second = Executors.newSingleThreadExecutor()) {
            sides[0] = new Side(sides, 0, first, checkpoint);
            sides[1] = new Side(sides, 1, second, checkpoint);
            long start = System.nanoTime();
            sides[0].transfer.fetch(1, -1);
            for (int turn = 0; sides[0].transfer.isFetching(); turn++) {
                sides[turn % 2].turn();
                LockSupport.parkNanos(TURN_NANOS / 2);
            }
            print("transfer", start);
        }
    }

    private static void print(String what, long startNanos) {
        System.out.printf(Locale.ROOT, "%s %.1f s%n", what, (System.nanoTime() - startNanos) / 1e9);
    }

    private static final class Side extends ManualHost implements Transfer.Events {
        private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();
        private final Side[] sides;
        private final ExecutorService worker;
        private final Checkpoint checkpoint;
        private final Transfer transfer;

        Side(Side[] sides, int index, ExecutorService worker, Checkpoint checkpoint) {
            super(new MemoryDisk(), index);
            this.sides = sides;
            this.worker = worker;
            this.checkpoint = checkpoint;
            transfer = new Transfer(settings(2, index), this, this);
        }

        void turn() {
            nowMicros = System.nanoTime() / 1_000;
            for (int left = inbox.size(); left > 0; left--) {
                inbox.remove().run();
            }
            transfer.turn();
        }

        @Override
        public <T> void submit(Job<T> job, Consumer<T> done) {
            worker.execute(() -> {
                T result = run(job);
                inbox.add(() -> done.accept(result));
            });
        }

        @Override
        public void send(int replica, Encoder message) {
            Decoder copy = new Decoder(message.toBytes());
            sides[replica].inbox.add(() -> sides[replica].transfer.receive(1 - replica, copy));
        }

        @Override
        public PinnedState offer() {
            return checkpoint == null ? null : new PinnedState(checkpoint, () -> 0);
        }

        @Override
        public void received(Checkpoint received) {}
    }

    private record RealFile(RandomAccessFile file) implements DiskFile {
        @Override
        public long size() throws IOException {
            return file.length();
        }

        @Override
        public void read(long position, byte[] into, int offset, int length) throws IOException {
            file.seek(position);
            file.readFully(into, offset, length);
        }

        @Override
        public void write(long position, byte[] from, int offset, int length) throws IOException {
            file.seek(position);
            file.write(from, offset, length);
        }

        @Override
        public void truncate(long size) throws IOException {
            file.setLength(size);
        }

        @Override
        public void sync() throws IOException {
            file.getFD().sync();
        }

        @Override
        public void close() throws IOException {
            file.close();
        }
    }
}
