package dev.stillframe.history.check;

/** Each way in which a run can break a promise. */
public enum Rule {
    ACKNOWLEDGED_IS_LOGGED("P1", "an acknowledged update is in the log, where and as its answer said"),
    LOGGED_WAS_SENT("P1", "a logged update was sent by a client, who was not told that it failed"),
    KEY_RUNS_ONCE("P1", "an idempotency key runs once"),
    ROWS_FOLLOW_THEIR_KEY("P1", "through any resharding, each acknowledged row is in its key's shard, and only there"),
    BACKFILL_VISITS_ONCE("P1", "a backfill visits each row once, through any fault, move and resharding"),
    IDS_ARE_UNIQUE("P1", "no id is given twice, by a cluster or by any that is restored from it"),
    MESSAGES_IN_ORDER("P1", "messages are handled once each, in the order of their sending"),
    NO_FIELD_IS_LOST(
            "P1",
            "through any deployment and rollback, each stored field keeps its acknowledged value, unless it is erased"),
    ERASED_STAYS_ERASED("P2", "a field that `deploy --erase` has given up never shows an old value again"),
    ROWS_STAY_READABLE("P1", "the version that runs can read every row that was accepted"),
    NOTHING_IS_LEFT_BEHIND("P1", "across a final backup and its restore, each update and its messages run once"),
    ROWS_EXPIRE_ON_TIME("P1", "a row that expires stays for its whole lifetime, and is deleted soon after"),
    TABLE_KEEPS_ITS_LIMIT("P1", "a table with a limit stays within it, and loses no row"),
    CERTIFICATE_OF_ONE_EPOCH(
            "P2", "a proof's certificate is signed by a majority of the voters of the epoch that it names"),
    LOG_IS_WHOLE("P2", "heights have no gaps, and stamps rise with them"),
    HEIGHTS_MATCH_FRAME("P2", "an answer names its frame's height in each group that it touched"),
    READ_MATCHES_FRAME("P2", "a read's result is what the code computes in its frame"),
    INDEX_MATCHES_TABLE("P2", "a scan of an index gives the rows of its table, and no two rows share a unique key"),
    USERS_STAY_APART("P2", "an end user reaches only methods for users, and gets no answer, receipt or bar of another"),
    CAUSE_BEFORE_EFFECT("P3", "a block is later than the tokens, messages and frames that it depends on"),
    REAL_TIME_ORDER("P3", "nobody sees an update without those acknowledged before it was sent"),
    NO_LOST_CONFLICT("P3", "what a chained update read in its own cell is unchanged since its frame"),
    TOKEN_IS_HONOURED("P4", "a read is no older than its token, and a forged token is refused"),
    FRESH_IS_FRESH("P4", "a fresh read sees every update acknowledged before it was sent"),
    STALENESS_LIMIT("P4", "a read sees every update acknowledged longer ago than the staleness limit"),
    UPDATE_MATCHES_CODE("P6", "an update's outcome is what the code computes"),
    REPLICAS_AGREE("P6", "replicas agree on every height"),
    REFUSED_WHOLE("P7", "a call is refused if it has earned it, and gets no lasting refusal otherwise"),
    DEADLINE_IS_KEPT("P7", "every call ends by its deadline"),
    CALM_GROUPS_SERVE("P8", "groups that keep their majorities serve the calls that stay inside them"),
    MESSAGE_RUNS("P10", "a message or timer that was accepted, and not cancelled, runs"),
    MESSAGE_RUNS_ONCE("P10", "a message or timer runs only once, for the key that it was sent to"),
    KEY_KEEPS_ORDER(
            "P10", "from one key to another, messages run in the order of sending, and timers in that of their times"),
    TIMER_IS_NOT_EARLY("P10", "a timer's handler sees a time that is no earlier than the timer's"),
    CANCEL_IS_EXACT("P10", "a timer that is not due can be cancelled, and then never runs"),
    ATOMIC_UPDATES_ARE_SERIAL(
            "P12",
            "atomic and plain updates see what they would if they ran one at a time, in the order of their stamps"),
    FRAMES_ARE_WHOLE(
            "P12",
            "a read, a followed table and a backup show all of each atomic update up to their frame, and nothing of a later one"),
    WATCH_MISSES_NOTHING(
            "P13", "after each event, all that a watcher has is what the code computes in that event's frame"),
    WATCH_IS_FRESH("P13", "a watcher's frame stays within the staleness limit for as long as its event said"),
    WATCH_GOES_ON("P13", "a stream answers all of its watches, never goes back, and ends only for a passing reason"),
    RECOVERS("P8", "once the faults end, every replica catches up and every message is delivered"),
    ZONES_ARE_SPARED("P14", "no change gives one zone half of a group's votes, or all readers"),
    REPAIRS_KEEP_COPIES("P14", "a repair shuts a disk out only once a majority of the others holds all that it did"),
    CALL_FOLLOWS_ITS_COMMIT("P16", "an outside call is sent only once its update is certified"),
    CALL_HAS_ONE_KEY("P16", "all tries of an outside call have one idempotency key, which no other call has"),
    CALLBACK_RUNS_ONCE("P16", "an outside call's callback runs exactly once"),
    CALL_OUTCOME_IS_TRUE("P16", "an outside call is tried until it ends, and its callback is told what became of it"),
    RESTORE_PAUSES_CALLS("P16", "a restored cluster sends no outside call until an operator resumes it"),
    ENDED_KEYS_STAY_ENDED(
            "Security", "every change of a client key counts, and no old file or disk gives back what one took away"),
    NO_CRASH("P8", "a replica stops only when a fault stops it"),
    RIGHT_TIME("P10", "no minority's clocks put the time of services and timers ahead"),
    RESTORE_KEEPS_ITS_TIME(
            "P15", "a restore has all that was acknowledged 3 s before its time, and nothing sent after"),
    COPY_IS_EXACT(
            "P9", "a follower's copy is the table at the frame that it was told, and no deployed table is denied");

    private final String promise;
    private final String text;

    Rule(String promise, String text) {
        this.promise = promise;
        this.text = text;
    }

    public String statement() {
        return promise + ": " + text;
    }
}
