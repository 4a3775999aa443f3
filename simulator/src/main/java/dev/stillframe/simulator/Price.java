package dev.stillframe.simulator;

import dev.stillframe.core.runtime.metrics.Counter;
import org.jspecify.annotations.Nullable;

/**
 * The processor time of each piece of work, in microseconds, once its code is compiled. A simulated read has ten calls
 * and rows, and stands for a page of about seventy, so those two have seven times their price. See
 * {@code journal/scale.md} for the sources.
 */
enum Price {
    TURN(30, Code.KEEPING_UP, null),
    /** Each end of a TLS handshake, before the first batch between two processes. */
    LINK(1_500, Code.LINKING, null),
    BATCH_RECEIVED(25, Code.KEEPING_UP, null),
    /** It is parsed, hashed and mostly applied. */
    BYTE_RECEIVED(0.01, Code.KEEPING_UP, null),
    BATCH_SENT(25, Code.KEEPING_UP, Counter.BATCHES_SENT),
    BYTE_SENT(0.002, Code.KEEPING_UP, Counter.BYTES_SENT),
    BLOCK_CERTIFIED(100, Code.KEEPING_UP, Counter.BLOCKS_CERTIFIED),
    BLOCK_FOLLOWED(5, Code.KEEPING_UP, Counter.FEED_BLOCKS),
    ROW_COPIED(1, Code.KEEPING_UP, Counter.ROWS_COPIED),

    /** A read's request and response, even if it is refused. */
    REQUEST(10, Code.READING, null),
    STEP(20, Code.READING, null),
    SUB_READ(7, Code.READING, Counter.SUB_READS),
    FRAME_AWAITED(5, Code.READING, Counter.FRAMES_AWAITED),
    READ_RELAYED(10, Code.READING, Counter.READS_RELAYED),
    ROW_FETCHED(14, Code.READING, Counter.ROWS_FETCHED),
    ROW_SERVED(14, Code.READING, Counter.ROWS_SERVED);

    /** Code that is compiled together, because it runs together. */
    enum Code {
        KEEPING_UP,
        LINKING,
        READING
    }

    final double micros;
    final Code code;

    /** What counts this work, unless the simulator sees it happen. */
    final @Nullable Counter counter;

    Price(double micros, Code code, @Nullable Counter counter) {
        this.micros = micros;
        this.code = code;
        this.counter = counter;
    }
}
