package dev.stillframe.simulator;

import java.util.random.RandomGenerator;

/**
 * The links of one process as TCP shows a poor network: no batch is lost or overtaken, but a link stalls until a lost packet has been
 * sent again, for twice as long after each try, and batches queue for what little bandwidth there is.
 */
public final class PoorLinks {
    private static final long UNLIMITED = Long.MAX_VALUE;
    private static final int PACKET_BYTES = 1_448;
    private static final int HEADER_BYTES = 66;

    /** Later packets show most losses within this time. The others wait for a timeout. */
    private static final long QUICK_REPAIR_MICROS = 10_000;

    private static final double QUICK_REPAIR_CHANCE = 0.75;
    private static final long TIMEOUT_MICROS = 200_000;

    /** A real link is dialled again after about this long. */
    private static final long LONGEST_STALL_MICROS = 3_000_000;

    final int process;
    private final double packetLoss;
    private final long bytesPerSecond;

    /** Until when its way out, and its way in, are taken. */
    private final long[] busyUntilMicros = new long[2];

    private PoorLinks(int process, double packetLoss, long bytesPerSecond) {
        this.process = process;
        this.packetLoss = packetLoss;
        this.bytesPerSecond = bytesPerSecond;
    }

    /** They lose this share of their packets, each way. */
    public static PoorLinks lossy(int process, double packetLoss) {
        return new PoorLinks(process, packetLoss, UNLIMITED);
    }

    /** Together they carry this much, each way. */
    public static PoorLinks crawling(int process, long kilobitsPerSecond) {
        return new PoorLinks(process, 0, kilobitsPerSecond * 1000 / 8);
    }

    boolean liesBetween(int sender, int receiver) {
        return sender != receiver && (sender == process || receiver == process);
    }

    /** When a batch that is sent now arrives, if the last on its link does at {@code lastMicros}. */
    long arrivalMicros(int sender, int bytes, long nowMicros, long lastMicros, RandomGenerator random) {
        int packets = Math.ceilDiv(bytes, PACKET_BYTES);
        if (bytesPerSecond != UNLIMITED) {
            int way = sender == process ? 0 : 1;
            long micros = (bytes + (long) packets * HEADER_BYTES) * 1_000_000 / bytesPerSecond;
            busyUntilMicros[way] = Math.max(busyUntilMicros[way], nowMicros) + micros;
            return busyUntilMicros[way];
        }
        // What a stall has held back fills whole packets, so each of those batches is less likely to lose one.
        double exposure = lastMicros > nowMicros + QUICK_REPAIR_MICROS ? (double) bytes / PACKET_BYTES / 16 : packets;
        if (random.nextDouble() < Math.pow(1 - packetLoss, exposure)) {
            return nowMicros;
        }
        long stallMicros =
                random.nextDouble() < QUICK_REPAIR_CHANCE ? random.nextLong(QUICK_REPAIR_MICROS) : TIMEOUT_MICROS;
        for (long timeoutMicros = TIMEOUT_MICROS; random.nextDouble() < packetLoss; timeoutMicros *= 2) {
            stallMicros = Math.min(stallMicros + timeoutMicros, LONGEST_STALL_MICROS);
        }
        return nowMicros + stallMicros;
    }

    @Override
    public String toString() {
        return "the links of " + process
                + (bytesPerSecond == UNLIMITED
                        ? " lose " + packetLoss + " of their packets"
                        : " carry " + bytesPerSecond + " bytes a second");
    }
}
