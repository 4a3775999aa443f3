package dev.stillframe.server.http;

/** Which of the servers in use a numbered connection belongs to. A change of their count moves few connections. */
final class Seating {
    /** So few connections would be spread unevenly by chance, and cost little to move. */
    static final int DEALT_IN_TURN = 256;

    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
    private static final long MULTIPLIER = 2862933555777941757L;

    private Seating() {}

    static int serverOf(int connection, int servers) {
        return connection < DEALT_IN_TURN ? connection % servers : jump(connection * GOLDEN_RATIO, servers);
    }

    /** A jump consistent hash: one more server takes an equal share from each of the others, and nothing else moves. */
    private static int jump(long key, int servers) {
        int server = 0;
        for (long next = 0; next < servers; ) {
            server = (int) next;
            key = key * MULTIPLIER + 1;
            next = ((server + 1L) << 31) / ((key >>> 33) + 1);
        }
        return server;
    }
}
