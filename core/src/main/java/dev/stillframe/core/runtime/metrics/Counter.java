package dev.stillframe.core.runtime.metrics;

/** Each count that a replica keeps since its start. */
public enum Counter implements Metric {
    READS("reads answered"),
    UPDATES("updates answered"),
    SUB_READS("calls that answered reads made, the first included"),

    PROOFS("reads answered with a proof"),
    READS_REHEARSED("reads that it ran only to warm its code"),
    UPDATE_READS_TAKEN_BACK(
            "rounds of updates' reads that their leader ran because the readers had failed",
            "Look for readers that are down or cut off"),
    READS_RELAYED("reads passed whole to another node", "If it rises, clients are not calling the readers"),
    FALLBACKS_REFUSED(
            "reads turned away because too many others were fetching rows, or waiting for a frame",
            "Check that every reader is ready"),
    LONG_READS("reads that ran so long that they began again on a slow lane", "Run `stillframe top` if it rises fast"),
    READS_COMPILED("reads, also those of updates, that ran to their end as compiled code"),
    GENERAL_READS_MISSING_ROWS(
            "reads left to the general engine because a row or a group's frame was not at hand",
            "Add memory if a reader's rises as fast as `reads_compiled_total`"),
    GENERAL_READS_OTHER_RELEASE(
            "reads left to the general engine because groups differed on code or on a shard's place"),
    GENERAL_READS_LIMIT("reads left to the general engine because they came near a limit, or broke a rule"),
    GENERAL_READS_EXCEPTION("reads left to the general engine because a method threw anything but Rejected"),
    GENERAL_READS_FEATURE(
            "reads left to the general engine for a trace, a proof, a log line, consensus, a moved call or an update's own shard"),
    GENERAL_READS_LENT_ROWS(
            "reads left to the general engine because an atomic update of another group was using a row"),
    GENERAL_READS_PAUSED("reads left to the general engine because others of their method had just been"),
    CALLS_MOVED("calls moved to the group whose rows they kept waiting for"),
    CALLS_REUSED("calls that did not have to run, because their result or a caller's had been kept"),
    WATCH_RUNS("runs of watched reads", "Far above `watch_answers_total`, some watched read is polled"),
    WATCH_ANSWERS("answers given to watchers, which leaves out heartbeats"),
    RESULTS_KEPT("results of calls that were kept for reuse"),
    RESULTS_OUTDATED("kept results that were not reused, because their rows may have changed"),
    ROWS_READ("rows and ranges that calls asked for"),
    ROWS_REUSED("rows and ranges that were at hand in this node's store"),
    ROWS_FETCHED("rows and ranges asked of other nodes", "Above 1% of `rows_read_total`, add memory"),

    ROWS_FORESEEN("rows that were fetched before a call had asked for them"),
    ROWS_READIED("rows that were sought in the store all at once, ahead of the calls that were likely to read them"),
    ROWS_COPIED("rows that came as part of a whole table"),
    ROWS_SERVED("rows and ranges sent to other nodes"),
    STORE_SAVED_BYTES("bytes of rows that this reader wrote to its disk, to have them after a restart"),
    STORE_RESTORED_BYTES("bytes of rows that this reader took from its disk at its start"),
    STORE_DISK_READS("reads of rows from this reader's disk", "Add memory or readers as it nears what the disk can do"),
    STORE_DISK_ROUNDS("times that a read waited for this reader's disk"),
    STORE_DISK_WRITES("writes of rows to this reader's disk"),
    STORE_DISK_BYPASSES(
            "times that a read went without this reader's disk, because that was too busy or too slow",
            "Add memory or readers, or use a faster disk"),
    STORE_DISK_FAILURES(
            "tables that this reader dropped because its disk had lost or damaged their rows",
            "Free some space, or replace the disk"),

    FETCHES_RETRIED("fetches sent again to another replica"),
    FETCHES_SHED(
            "other nodes' fetches that were turned away, or dropped at their deadline, for want of time",
            "Add readers, or give them memory"),
    FEED_BLOCKS("blocks that were applied to the store"),
    FEED_BYTES_SENT("bytes of blocks sent to nodes that follow this group"),
    FEED_MOVES("times that a group's blocks came to be taken from another replica"),
    FEED_RESTARTS(
            "times that a group's rows were given up, because its blocks could not be followed without a gap",
            "Look for a slow machine or link"),
    FEED_REJECTIONS(
            "blocks and pieces of tables that did not match their group's digests",
            "Suspect the memory of the replica that the log names"),
    BATCHES_SENT("batches sent to other nodes"),
    BYTES_SENT("bytes sent to other nodes"),
    BLOCKS_CERTIFIED("blocks certified"),
    MESSAGES_HANDLED("messages that this leader ran or failed"),
    MESSAGES_FAILED("those of them that failed, and had no callback to tell"),
    SHARDS_TAKEN_OVER("shards that moved to this leader's group"),
    TIMERS_FIRED("messages that this leader sent because their time had come"),
    OUTSIDE_TRIES("tries of outside calls that this leader sent"),
    OUTSIDE_CALLS_SUCCEEDED("outside calls that this leader ended with a success"),
    OUTSIDE_CALLS_FAILED(
            "outside calls that this leader ended with a refusal or an unknown outcome, or gave up",
            "Check the endpoint"),
    ROWS_AWAITED("rows and ranges that this leader had to load from its disk before it could go on"),
    ROWS_EXPIRED("rows that this leader deleted because their time had come"),
    CONFLICTS("chained updates tried again at a new frame"),
    ATOMIC_UPDATES("atomic updates whose writes this leader put into a block"),
    LOANS_GRANTED("rows and ranges that this leader lent to other groups, for their atomic updates"),
    LOANS_RECALLED("those of them that another update had to wait for"),
    RUNS_GIVEN_UP("runs of updates that passed the limit on processor time", "Fix the method that the log names"),
    BLOCKS_REPRODUCED("blocks whose updates this follower ran, to check its leader"),
    CROWDED_BLOCKS("blocks that this leader cut at the longer interval"),
    DISPUTES("blocks of this leader's that a follower computed differently", "Suspect a host's memory or JDK"),
    BLOCKS_DISCARDED("blocks that this leader had to make again"),
    ELECTIONS_WON("elections and hand-overs that made this replica the leader", "It should not keep rising"),
    REPAIRS("silent nodes whose place this replica, as the controller, has given to a spare", "Add a new spare"),
    STATE_TRANSFERS("times that this replica took its state from a peer"),
    REBUILDS("times that this replica's digest differed from a certificate", "Suspect this host's memory or JDK"),
    FRAMES_AWAITED("times that a read waited for a frame, or for evidence that its frame would do"),
    CLOCK_JUMPS(
            "jumps of the wall clock or the cluster clock, after which this node distrusted what it had heard",
            "If it keeps rising, the machine is being suspended"),
    HELD_MICROS("time that certified updates' replies waited for the timekeepers"),
    HOLDS_BY_CLOCK("replies released without the timekeepers", "Check the links if it keeps rising");

    private final String meaning;
    private final String advice;

    Counter(String meaning) {
        this(meaning, "");
    }

    Counter(String meaning, String advice) {
        this.meaning = meaning;
        this.advice = advice;
    }

    @Override
    public String meaning() {
        return meaning;
    }

    @Override
    public String advice() {
        return advice;
    }
}
