package dev.stillframe.core.group.ledger;

import org.jspecify.annotations.Nullable;

/**
 * What a shard owns beside its tables. A move takes all of it along, and a restore keeps all of it. A resharding and a drop each say
 * what becomes of every kind, in a switch with no default, so a new kind does not compile until they do.
 */
public enum ShardState {
    IDEMPOTENCY_KEYS,
    QUEUES,
    FAILED_MESSAGES,
    TIMERS,
    BACKFILL_PLACES;

    /** Null for a space that is its group's. */
    public static @Nullable ShardState in(StateKeys.Space space) {
        return switch (space) {
            case KEYED_BUNDLES -> IDEMPOTENCY_KEYS;
            case CHANNELS, OUTGOING, RECEIVED, MERGED_QUEUES -> QUEUES;
            case FAILED, FAILED_TOTALS -> FAILED_MESSAGES;
            case TIMERS, TIMER_IDS -> TIMERS;
            case BACKFILLS -> BACKFILL_PLACES;
            // An attempt's receipt stays in the group that ran it. The other three are older forms of receipts.
            case ATTEMPT_BUNDLES, ATTEMPT_RECEIPTS, KEYED_RECEIPTS, KEY_EXPIRIES -> null;
            // These are about rows, but a shard waits for them to end before it moves or is resharded.
            case SHARED_LOANS, BORROWERS, SWEEP -> null;
            case DEPLOYMENT,
                    JARS,
                    PAST_RELEASES,
                    LEAPS,
                    LEFTOVERS,
                    MOVES,
                    RETIRED,
                    RESHARDS,
                    SKEW,
                    RESERVATION,
                    SETBACK,
                    DISCARDS -> null;
        };
    }
}
