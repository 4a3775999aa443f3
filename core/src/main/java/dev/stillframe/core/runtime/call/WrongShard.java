package dev.stillframe.core.runtime.call;

import org.jspecify.annotations.Nullable;

/**
 * The failure of a call that uses rows which are not its own. Its message first says what to mend, by names from the code
 * alone, and any caller may see that much. The detail that follows can quote a row's key.
 */
public enum WrongShard {
    GET("looks for a row of another shard in", "Call a method whose @ShardKey is that of the row, or use askAll"),
    SCAN(
            "scans rows of other shards in",
            "Call a method whose @ShardKey is that of the rows, and scan only that key's: write cx.scanPrefix(table, limit,"
                    + " shardKey), or give both bounds that shard key. To scan across shard keys, use askAll with a method"
                    + " that has no shard key"),
    WRITE(
            "writes a row that is not its own in",
            "Send the row to an update of its own shard key, or load many with the client's load");

    /** Whatever a service throws comes after that service's name, which has no space. So none can begin a message so. */
    private static final String OPENING = "wrong shard: ";

    private static final String DETAIL = " In detail, at ";

    private final String mistake;
    private final String remedy;

    WrongShard(String mistake, String remedy) {
        this.mistake = mistake;
        this.remedy = remedy;
    }

    /** {@code path} has the calls that led to the method. */
    public Failure of(String method, String table, String path, String detail) {
        return new Failure(
                Code.SERVICE_ERROR,
                OPENING + method + " " + mistake + " " + table + ". " + remedy + "." + DETAIL + path + ": " + detail);
    }

    /** The part of such a failure's message that quotes no data. Null for any other failure. */
    public static @Nullable String summaryOf(Failure failure) {
        int end = failure.message().indexOf(DETAIL);
        return end >= 0 && failure.message().startsWith(OPENING)
                ? failure.message().substring(0, end)
                : null;
    }
}
