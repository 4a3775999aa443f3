package dev.stillframe.core.updates.mail;

import dev.stillframe.core.across.message.Message;
import dev.stillframe.core.base.cluster.MemoryPool;
import dev.stillframe.core.base.wire.HeapBytes;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The messages that have arrived on one channel and wait, by their numbers, within its fair part of the leader's pool. */
final class Inbox {
    private static final int MOST_MESSAGES = 2048;

    /** About what a message's own objects take. */
    private static final int MESSAGE_BYTES = 512;

    private final MemoryPool room;
    private final TreeMap<Long, Message> messages = new TreeMap<>();
    private long bytes;

    Inbox(MemoryPool room) {
        this.room = room;
    }

    @Nullable
    Message get(long sequence) {
        return messages.get(sequence);
    }

    /** Keeps a message if there is room. One that is {@code needed} is the next to be handled or tried. */
    void offer(Message message, boolean needed) {
        if (!messages.containsKey(message.sequence()) && !admits(bytesOf(message), needed)) {
            return;
        }
        put(message);
        if (messages.size() > MOST_MESSAGES) {
            remove(messages.lastKey());
        }
    }

    /** For one that has had its room. */
    void put(Message message) {
        resize(bytesOf(message) - bytesOf(messages.put(message.sequence(), message)));
    }

    void remove(long sequence) {
        resize(-bytesOf(messages.remove(sequence)));
    }

    void removeBefore(long sequence) {
        while (!messages.isEmpty() && messages.firstKey() < sequence) {
            remove(messages.firstKey());
        }
    }

    void clear() {
        removeBefore(Long.MAX_VALUE);
    }

    /** Gives up the last messages after this one, until it holds no more than its part. */
    void trimAfter(long sequence) {
        while (!messages.isEmpty() && messages.lastKey() > sequence && bytes > room.fairPartBytes()) {
            remove(messages.lastKey());
        }
    }

    /** Whether it may keep other inboxes from getting their next message. */
    boolean crowdsOthers() {
        return room.bytes() > room.shareBytes() / 2 * 3 && bytes > room.fairPartBytes();
    }

    /** A message that is needed has a second share, which those that merely wait cannot take. */
    private boolean admits(long moreBytes, boolean needed) {
        return needed
                ? room.bytes() < 2 * room.shareBytes()
                : room.bytes() + moreBytes <= room.shareBytes() && bytes + moreBytes <= room.fairPartBytes();
    }

    private void resize(long moreBytes) {
        room.resizePart(bytes, bytes + moreBytes);
        bytes += moreBytes;
    }

    private static long bytesOf(@Nullable Message message) {
        return message == null
                ? 0
                : MESSAGE_BYTES + HeapBytes.of(message.letter().bytes());
    }
}
