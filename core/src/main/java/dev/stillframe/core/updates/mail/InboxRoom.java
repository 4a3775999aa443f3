package dev.stillframe.core.updates.mail;

import dev.stillframe.core.base.cluster.HeapShare;
import dev.stillframe.core.base.cluster.Settings;

/**
 * Shares the memory for messages that have arrived among a leader's inboxes. A sender repeats whatever finds no room. It
 * belongs to whoever has the jobs.
 */
final class InboxRoom {

    private final long shareBytes;
    private long bytes;
    private int holders;

    InboxRoom(Settings settings) {
        this.shareBytes = HeapShare.INBOXES.of(settings.heapBytes());
    }

    long shareBytes() {
        return shareBytes;
    }

    /** Hears that an inbox has gone from one size to another. */
    void resize(long fromBytes, long toBytes) {
        bytes += toBytes - fromBytes;
        holders += Long.signum(toBytes) - Long.signum(fromBytes);
    }

    /** A message that an inbox {@code needs} to get on has a second share, which those that merely wait cannot take. */
    boolean admits(long ownBytes, long moreBytes, boolean needs) {
        return needs ? bytes < 2 * shareBytes : bytes + moreBytes <= shareBytes && !isOverItsPart(ownBytes + moreBytes);
    }

    boolean isOverItsPart(long ownBytes) {
        return ownBytes > shareBytes / Math.max(1, holders);
    }

    /** Whether even the messages that are needed may soon find no room. */
    boolean isCrowded() {
        return bytes > shareBytes + shareBytes / 2;
    }
}
