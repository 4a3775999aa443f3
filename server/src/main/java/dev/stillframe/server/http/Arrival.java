package dev.stillframe.server.http;

import dev.stillframe.core.runtime.call.Code;

/** Tells whether something that has begun to arrive is too slow to. */
final class Arrival {
    private static final int GRACE_S = 10;

    /** The slowest link that the clients allow for. */
    private static final int MIN_BYTES_PER_S = 8_000;

    /** A client that sends nothing for this long has probably gone, so the room that it holds earns it less time. */
    private static final int SILENCE_S = 15;

    private static final int SILENT_BYTES_PER_S = 64 << 10;

    static final Reply TOO_SLOW = Reply.failure(
            408,
            Code.BAD_REQUEST,
            "the request came too slowly: it may take " + GRACE_S + " s, and 1 s more for each 8 KB");

    private long bytes;
    private int seconds;
    private int silentSeconds;

    void heard(int moreBytes) {
        bytes += moreBytes;
        silentSeconds = 0;
    }

    /** Hears that it has all come. The next begins from nothing. */
    void ended() {
        bytes = 0;
        seconds = 0;
        silentSeconds = 0;
    }

    long bytes() {
        return bytes;
    }

    /** Counts one more second of waiting for the client, and returns whether that was one too many. */
    boolean waitedTooLong() {
        int rate = ++silentSeconds > SILENCE_S ? SILENT_BYTES_PER_S : MIN_BYTES_PER_S;
        return ++seconds > GRACE_S + bytes / rate;
    }
}
