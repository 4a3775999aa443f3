package dev.stillframe.core.base.cluster;

import java.util.Locale;

/** Each limit of the cluster file, with its default. Its key there is its name in lower case. */
public enum Limit {
    CALL_DEPTH(16, "calls on one path, the first included"),
    SUB_READS(10_000, "sub-reads in one request"),
    READ_DEADLINE_MS(1_000, "time for a read whose caller names none"),
    UPDATE_DEADLINE_MS(5_000, "time for an update whose caller names none"),
    MAX_DEADLINE_MS(5_000, "the most time that a caller may ask for"),
    STALENESS_MS(2_000, "the age of the oldest frame that a read may use"),
    HOLD_MS(500, "how long a group or the timekeepers may be silent"),
    CLOCK_MARGIN_MS(100, "a starting node takes the time from a peer that answers within half of this"),
    SNAPSHOT_WINDOW_MS(10_000, "how long a snapshot is kept"),
    SNAPSHOT_HEAP_PERCENT(10, "the share of the heap for old snapshots"),
    LOG_HEAP_PERCENT(4, "the share of the heap for the recent blocks that the log command can show"),
    STATE_HEAP_PERCENT(50, "the share of the heap for the rows that a replica keeps in memory"),
    PAGE_CACHE_KIB(1 << 30, "the most heap for the rows that a replica keeps in memory, if less than their share"),
    DATA_MIB(Integer.MAX_VALUE, "the most data for a group, which never gets over a third of its disk"),
    VALUE_BYTES(2 << 20, "the argument or result of one call, or one stored row"),
    IDEMPOTENCY_MS(600_000, "how long an idempotency key is kept"),
    IDEMPOTENCY_HEAP_PERCENT(30, "the share of the heap for idempotency keys"),
    STEPS(20_000_000, "counted steps of service code in one request"),
    ALLOCATION_BYTES(64 << 20, "counted allocation of service code in one request"),
    UPDATE_CPU_MS(1_000, "processor time for one run of an update"),
    /**
     * At 0 every follower checks every block, so one that computes differently is found at the first block that shows it. That
     * is off because it took 31% more CPU in groups of 7, and each block has one checker anyway. Set it while you suspect a
     * host's memory or JDK, as the drill does. See "One follower, or all" in journal/outcomes.md.
     */
    REPRODUCE_ALL_MS(500, "how often every follower reproduces a block, and not just one; 0 for every block"),
    WRITES(100_000, "puts, deletes and messages of one update"),
    WRITE_HEAP_PERCENT(5, "the share of the heap that one update may write, if that is more than two values"),
    QUEUED_MESSAGES(10_000, "undelivered messages from one service to another"),
    QUEUED_MESSAGE_BYTES(16 << 20, "the size of the undelivered messages from one service to another"),
    FAILED_MESSAGE_HEAP_PERCENT(5, "the share of the heap for failed messages that wait for an operator"),
    BLOCK_INTERVAL_MS(5, "the least time between a group's blocks"),
    CROWDED_UPDATES(120, "overlapping updates a second, in the whole cluster, that make a crowd"),
    CROWDED_BLOCK_INTERVAL_MS(
            20, "the least time between blocks while there is a crowd that does not wait for its answers"),

    CHECKPOINT_BYTES(32 << 20, "what is logged between checkpoints, and so replayed at a start"),
    REPAIR_AFTER_MS(300_000, "how long a node may be silent before a spare takes its place");

    private final long defaultValue;
    private final String meaning;

    Limit(long defaultValue, String meaning) {
        this.defaultValue = defaultValue;
        this.meaning = meaning;
    }

    public String key() {
        return name().toLowerCase(Locale.ROOT);
    }

    public long defaultValue() {
        return defaultValue;
    }

    public String meaning() {
        return meaning;
    }
}
