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

    /** Null for a kind that is its group's. */
    public static @Nullable ShardState in(PlatformRow kind) {
        return switch (kind) {
            case KEYED_BUNDLES -> IDEMPOTENCY_KEYS;
            case CHANNELS, OUTGOING, RECEIVED, MERGED_QUEUES -> QUEUES;
            case FAILED, FAILED_TOTALS -> FAILED_MESSAGES;
            case TIMERS, TIMER_IDS, CALL_QUEUES -> TIMERS;
            case BACKFILLS -> BACKFILL_PLACES;
            // An attempt's receipt stays in the group that ran it. The other three are older forms of receipts.
            case ATTEMPT_BUNDLES, ATTEMPT_RECEIPTS, KEYED_RECEIPTS, KEY_EXPIRIES -> null;
            // These are about rows, but a shard waits for them to end before it moves or is resharded.
            case SHARED_LOANS, BORROWERS, SWEEP -> null;
            case DEPLOYMENT,
                    ENDPOINTS,
                    JAR_LIST,
                    JAR,
                    PAST_RELEASES,
                    OFFERS,
                    ERASURES,
                    PAST_SERVICES,
                    CANDIDATES,
                    RIVAL_RELEASES,
                    PAST_TYPES,
                    LEAPS,
                    LEFTOVERS,
                    LEFT_KEYS,
                    LEFT_EXPIRY,
                    LEFT_VERSION,
                    CONDEMNED,
                    MOVES,
                    RETIREMENT,
                    CHANGE,
                    REPAIR_HOLD,
                    EVICTIONS,
                    AGREED_EPOCH,
                    WRITTEN_OFF,
                    FINAL_STOP,
                    COPIED_TOMBSTONES,
                    RESHARD,
                    TIMER_SORTING,
                    SORTING_KEYS,
                    SKEW,
                    RESERVATION,
                    POSSIBLE_HOMES,
                    HISTORY_LOSS,
                    LOST_RELEASES,
                    OWN_LOSSES,
                    RETURNED_ROWS,
                    POSSIBLE_KEEPERS,
                    LATE_RETURNS,
                    LINEAGE,
                    STAMP_GAPS,
                    OUTAGES,
                    LOST_MESSAGES,
                    WITNESSED_SEALS,
                    DISCARDS -> null;
        };
    }
}
