package dev.stillframe.core.runtime.call;

import java.util.Locale;

/** What was full when a call was refused as {@link Code#OVERLOADED}. Each has a counter, and its order is part of a stored failure. */
public enum Overload {
    MEMORY("The heap that calls share", "Raise `-Xmx`, or send fewer large calls at once"),
    HTTP_BUFFERS("The clients' buffers", "Raise `-Xmx`, or send fewer large calls at once"),
    READ_QUEUE("A node's time for reads", "Add a reader"),
    UPDATE_QUEUE("A leader's time for updates, or the whole cluster's cores", "Move or split shards, or add cores"),
    WAITING_CALLS(
            "Places for calls that wait for a frame, a slow group, a busy row or a paused shard",
            "Look for a slow group in `status`"),
    LONG_CALLS("Places for calls that run long or are stuck", "Make the named method cheaper"),
    FETCHES("A node's time for fetching rows that it lacks", "Add a reader"),
    PROOFS("Places for proofs", "Retry later"),
    FOLLOWERS("Places for followers of tables", "Retry later"),
    OPERATORS("Places for backups and reports", "Retry later"),
    REPAIR("The log that is kept while a replica copies the state", "Wait for the copy"),
    IDEMPOTENCY_KEYS("The room for idempotency keys", "Raise `-Xmx`, or shorten `idempotency_ms`"),
    MESSAGE_QUEUE("A queue between two shards", "Run `stillframe messages list`"),
    DISK(
            "The room for a group's data, or the disk's speed",
            "Delete rows, move shards or add disk. If the disk is too slow, retry later"),
    TABLE_LIMIT("A table's declared limit", "Delete rows, or deploy a higher limit"),
    USER_RATE("One end user's calls a second", "Pause, or raise the key's limit"),
    USER_WATCHES("One end user's watches, or their memory", "Close some, or raise the key's limit"),
    TOKEN_CHECKS(
            "The quarter of a lane's time that may check end users' new tokens", "Add readers, or sign with RS256"),
    WATCHES("A node's memory or time for watches", "Add a reader, or raise `-Xmx`");

    private final String meaning;
    private final String advice;

    Overload(String meaning, String advice) {
        this.meaning = meaning;
        this.advice = advice;
    }

    /** What is full. */
    public String meaning() {
        return meaning;
    }

    /** What the manual says to do about it. */
    public String advice() {
        return advice;
    }

    /** The name that clients and operators see. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    public Failure failure(String message) {
        return new Failure(Code.OVERLOADED, message, null, this, "");
    }

    public Refusal refusal(String message) {
        return new Refusal(failure(message));
    }
}
