package dev.stillframe.core.reads.chain;

import dev.stillframe.core.runtime.metrics.Counter;

/** Why compiled code leaves a read to the general engine. */
enum Fallback {
    MISSING_ROWS(Counter.GENERAL_READS_MISSING_ROWS),
    OTHER_RELEASE(Counter.GENERAL_READS_OTHER_RELEASE),
    LIMIT(Counter.GENERAL_READS_LIMIT),
    EXCEPTION(Counter.GENERAL_READS_EXCEPTION),
    FEATURE(Counter.GENERAL_READS_FEATURE),
    LENT_ROWS(Counter.GENERAL_READS_LENT_ROWS),
    PAUSED(Counter.GENERAL_READS_PAUSED);

    final Counter counter;

    Fallback(Counter counter) {
        this.counter = counter;
    }
}
