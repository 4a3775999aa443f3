package dev.stillframe.core.runtime.metrics;

import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Each size or state that a node reads off when it is asked for its status. A node gives those that its roles have. */
public enum Gauge implements Metric {
    QUEUED_READS("reads that wait for a lane", "Add a reader if overloads rise with it"),
    LANES("threads that run reads"),
    LANES_IN_USE("lanes that the load needs", "Add a reader if it stays at `lanes`"),
    LANES_GATHERING("lanes that gather reads of HTTP/2, to run them together"),
    OPEN_READS("reads under way"),
    OPEN_LONG_READS("reads under way on a slow lane"),
    SLOW_READS("reads that kept their thread so long that another took over their lane"),
    READS_AWAITING_FRAMES("reads that wait for a frame"),
    OPEN_RELAYS("reads that were passed to another node, and wait for it"),
    OPEN_FETCHES("fetches of rows that wait for another node"),
    WAITING_FETCHES("other nodes' fetches that wait at this replica"),
    OPEN_UPDATES("clients' updates under way"),
    OPEN_WATCHES("watches that this node serves"),
    WATCH_BYTES("memory that watches take", "Add a reader as it nears `watch_limit_bytes`"),
    WATCH_LIMIT_BYTES("the most memory that watches may take"),
    STUCK_THREADS("threads that are stuck in service code", "Fix the method that the log names"),
    STALLS("threads that have been stuck since the node's start"),
    QUARANTINED_CALLS("calls that are kept out because they got stuck"),

    JOBS("updates and other jobs that this leader has not finished"),
    UNLOGGED_BLOCKS("blocks that this leader has made, and not yet logged"),
    HELD_REPLIES("replies that wait for the timekeepers"),
    LOANS("rows and ranges that this leader has lent to atomic updates"),
    UPDATES_AWAITING_LOANS("updates that wait for a lent row"),
    MOVING_SHARDS("shards that this leader is moving"),
    SHARD_MOVES("how often the shards that are now in this node's group have moved"),
    FILLING_INDEXES(
            "indexes being filled or checked, once for each of this leader's shards",
            "If it does not fall, `status` names the row"),
    WAITING_MESSAGES("messages that this leader has yet to deliver"),
    BUSY_CHANNELS("queues between two shards that hold messages"),
    OLDEST_MESSAGE_MS("the age of the oldest waiting message", "Run `stillframe messages list` if it stays high"),
    STALLED_QUEUES("queues whose messages have stopped moving"),
    STALLED_INBOXES("warnings about messages that this leader has received, and cannot run"),
    FAILED_MESSAGES("failed messages that wait for an operator", "Retry or drop them"),
    FAILED_MESSAGE_BYTES("the size of the failed messages"),
    DISCARDED_MESSAGES("failed messages for which release 0.2.0 had no room"),
    WAITING_TIMERS("timers that wait, and outside calls that wait or have failed"),
    NEXT_EXPIRY_MS("the time of day at which this leader next looks for expired rows"),
    OUTSIDE_TRIES_UNDER_WAY("tries of outside calls that wait for a response"),

    BUSY_PERCENT("the load of the consensus thread", "Move shards if it stays above 85"),
    AWAITS_WITNESSES("1 while the group waits for other groups to confirm its disks", "Follow `status` if it stays 1"),
    AWAITS_CONSENT("1 while the group waits for its disks or an operator's consent", "Follow `status` if it stays 1"),
    LAST_LOSS_UNIX_SECONDS(
            "when the group last went on without some of its disks, or 0", "A change may mean lost updates"),
    CANNOT_COMMIT("1 while this leader's log has stopped committing"),
    APART("1 while this leader's group is rejoining the others"),
    STOPPED("1 once the group has stopped for a final backup"),
    REFUSES_FOR_ROOM("1 if this leader has lately refused an update for lack of room"),
    SLOW_NODES("nodes of this node's groups that lost their roles for slow links", "The log names them"),
    ERA("the number of the present choice of timekeepers", "It should be steady, and equal among leaders"),
    TIMEKEEPER("1 if this node is a timekeeper"),
    TIME_MS("the time of day that this leader's services see"),
    TIME_DOUBT_MS(
            "how far the clocks of a majority of this leader's group disagree", "Set the clocks if it passes 1,000"),
    WALL_CLOCK_ERROR_MS("the error of the worst clock in this leader's group", "Set that clock if it passes 1,000"),
    SPARES("spares that answer the first group's leader"),
    UNREPAIRED_NODES("silent nodes that are due for a repair", "Run `status` if it stays above 0"),
    REPAIRS_HELD("1 during a maintenance hold"),
    GROUP_ROOM("how many groups the cluster may have had before this node must be restarted"),
    SEAT_ROOM("the same for replicas and nodes together"),
    ZONE_BREACHES("how many groups, or the readers, depend on one zone", "It should be 0"),
    CHANGE_WAITING_MS("for how long a change of nodes has taken no step", "Run `status` if it keeps rising"),
    ARCHIVE_LAG_MS(
            "the age of the archive's newest restorable moment, or 0 if no archive asks this replica",
            "The least figure above 0 should be under 5,000"),
    ARCHIVE_FAILED_BASES("the archive's failures to take a base since its last one", "It should return to 0"),
    AMID_ROTATION("1 while the node accepts both the old and the new keys of a rotation"),
    ROTATION_STEP("how far a rotation of keys has come"),
    KEYS_FINGERPRINT("which keys the node has"),
    CERTIFIED_GENERATION("how many machines held this node's place before it"),

    DATA_BYTES("the size of the group's data", "Add disk or move shards as it nears `data_limit_bytes`"),
    DATA_LIMIT_BYTES("the most data that the group may hold"),
    STATE_BYTES("the size of the group's data, queued messages and kept replies"),
    QUEUE_LIMIT_BYTES("the most that queued messages and kept replies may take"),
    QUEUED_MESSAGE_BYTES("the size of the queued messages"),
    TIMER_BYTES("the size of the waiting timers"),
    IDEMPOTENCY_BYTES("the size of the idempotency keys", "Raise `-Xmx` as it nears its share"),
    SNAPSHOTS("recent snapshots that this replica keeps"),
    SNAPSHOT_BYTES("the heap that the snapshots take"),
    CHANGE_LOG_BYTES("changes that are kept for followers of tables"),
    UNAPPLIED_BYTES("the size of the blocks that this replica has yet to apply"),
    LOG_ENTRIES("entries in this replica's log"),
    LAST_LOGGED_STAMP("the stamp of the last block in the log, which may not be committed yet"),
    LAST_LOGGED_HEIGHT("the last height that this replica's disk has synced, which may not be committed yet"),
    LAST_UPDATE_HEIGHT("a height after which no block has held an update"),
    LOADED_RELEASES("versions of applications that are loaded"),
    LOADED_RELEASE_BYTES("the heap that the loaded applications take"),
    CALL_BYTES("the heap that running calls hold"),
    CALL_ROOM_BYTES("the heap that is left for calls after data, snapshots, the log and the store's index"),
    PAGE_CACHE_BYTES("the heap that the cache of the group's state takes"),
    PAGE_FILE_BYTES("the size of the files that hold the group's state"),
    LIVE_PAGE_BYTES("the part of those files that is in use"),
    PAGE_LOADS("reads of the group's state from disk", "Raise `-Xmx` as they near what the disk can do"),
    PAGE_MISSES("times that a call ran again because its rows were on disk"),
    PAGE_REPAIRS("times that this replica copied damaged state from a peer", "Check the disk"),

    FEED_LAG_MS("how far this reader trails its slowest group", "Above 300, look for a group with no leader"),
    FEED_UNAPPLIED_BYTES(
            "blocks that wait to be applied to the store", "If high, the reader lacks CPU, or a bulk load runs"),
    FEED_GROUPS("groups whose blocks this node follows"),
    FEED_RELAYED("a relay's groups times the readers that take them", "If 0 on every reader, a relay may be down"),
    FEED_SUBSCRIBERS("nodes that take blocks from this replica"),
    ACTING_READER("1 while this node follows the groups as a reader does"),
    STORE_BYTES("the memory that the store takes, which stops at 92 to 96% of its capacity"),
    STORE_CAPACITY_BYTES("the most memory that the store may take"),
    STORE_DISK_BYTES("the size of the store's rows on disk"),
    STORE_HASH_BYTES("the part of the store that is hash indexes, which give way to rows"),
    STORE_RESULT_BYTES("reusable results, which share the store's capacity and give way to rows"),
    STORE_HOT_BYTES("the store's copies of often read rows"),
    STORE_VERSION_BYTES("old versions of rows that the store keeps for recent frames"),
    STORE_HEAP_BYTES(
            "the heap that the store's search trees take", "Raise `-Xmx` at 13% on a voter, or half elsewhere"),
    STORE_UNFILLED_BYTES("rows that this reader has still to copy, which should fall to 0"),
    STORE_UNSAVED_GROUPS(
            "groups whose rows a restart would have to copy", "If it stays above 0, see the log or free some disk"),
    STORE_WHOLE_TABLES("tables that this reader holds whole, in memory or on disk"),
    STORE_OTHER_TABLES("tables that this reader does not hold whole", "Add disk or memory if they are read"),

    HTTP_CONNECTIONS("clients' open connections"),
    HTTP_CONNECTIONS_SHARED("clients' open connections of HTTP/2"),
    HTTP_CONNECTIONS_MOVED("times that a connection moved to another lane"),
    HTTP_CONNECTIONS_SHED("connections that were closed to make room"),
    HTTP_BUFFERED_BYTES("the size of the clients' buffers"),
    LINKS("open links to other nodes"),
    LINKS_REFUSED("links from other nodes that were refused"),
    LINKS_TO_RENEW("links that still use the keys from before a rotation"),
    LINK_BACKLOG_BYTES("what waits to be sent to other nodes"),
    LINK_ARRIVING_BYTES("the size of the large batches that are arriving"),
    LINK_BATCHES_DROPPED("batches that were dropped for lack of room");

    private final String meaning;
    private final String advice;

    Gauge(String meaning) {
        this(meaning, "");
    }

    Gauge(String meaning, String advice) {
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

    public static Gauge labelled(String label) {
        return valueOf(label.toUpperCase(Locale.ROOT));
    }

    public static Map<String, Long> byLabel(Map<Gauge, Long> values) {
        var labelled = new TreeMap<String, Long>();
        values.forEach((gauge, value) -> labelled.put(gauge.label(), value));
        return labelled;
    }
}
