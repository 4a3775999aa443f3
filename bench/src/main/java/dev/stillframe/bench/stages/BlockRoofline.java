package dev.stillframe.bench.stages;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;

/**
 * The processor time that this machine takes for the two things that a block cannot do without, each after a sleep.
 *
 * @param batchNanos for either end of a batch, without its encryption
 */
record BlockRoofline(double batchNanos, double syncNanos) {
    private static final int BLOCK_BYTES = 4 << 10;
    private static final int WARM_ROUNDS = 20_000;
    private static final int ROUNDS = 200;
    private static final long SLEEP_NANOS = 5_000_000;

    private interface Step {
        void run() throws IOException;
    }

    /** It syncs a file of its own in the folder. */
    static BlockRoofline measure(Path folder) throws IOException {
        return new BlockRoofline(batchNanos(ByteBuffer.allocateDirect(BLOCK_BYTES / 4)), syncNanos(folder));
    }

    /** One thread plays both ends, and its sleep stands for the receiver's. */
    private static double batchNanos(ByteBuffer batch) throws IOException {
        try (var listener =
                        ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
                var sender = SocketChannel.open(listener.getLocalAddress());
                var receiver = listener.accept()) {
            Step pass = () -> {
                sender.write(batch.clear());
                for (batch.flip(); batch.hasRemaining(); ) {
                    receiver.read(batch);
                }
            };
            for (int round = 0; round < WARM_ROUNDS; round++) {
                pass.run();
            }
            return cpuNanos(pass) / 2;
        }
    }

    private static double syncNanos(Path folder) throws IOException {
        try (var file = FileChannel.open(Files.createTempFile(folder, "stages", ".tmp"), WRITE, DELETE_ON_CLOSE)) {
            var block = ByteBuffer.allocateDirect(BLOCK_BYTES);
            for (int round = 0; round < ROUNDS; round++) {
                file.write(block.clear());
            }
            file.position(0).force(true);
            return cpuNanos(() -> {
                file.write(block.clear());
                file.force(false);
            });
        }
    }

    private static double cpuNanos(Step step) throws IOException {
        long began = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        for (int round = 0; round < ROUNDS; round++) {
            LockSupport.parkNanos(SLEEP_NANOS);
            step.run();
        }
        return (double) (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - began) / ROUNDS;
    }
}
