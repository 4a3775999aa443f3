package dev.stillframe.core.across.message;

import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.List;
import java.util.stream.Stream;

/** The messages from one shard to another, numbered from 1. It knows the rows that keep them in order at both ends. */
public record Channel(String from, String to) {
    private static final int PAGE_BYTES = 64 << 10;

    /**
     * The sender's row.
     *
     * @param sent the last message's number
     * @param pruned the last that is known to be delivered, and so no longer kept
     * @param bytes the size of those that are kept
     */
    public record Backlog(int group, long sent, long pruned, long bytes) {
        public long count() {
            return sent - pruned;
        }

        byte[] toBytes() {
            return new Encoder()
                    .varint(group)
                    .varint(sent)
                    .varint(pruned)
                    .varint(bytes)
                    .toBytes();
        }

        static Backlog read(byte[] row) {
            Decoder in = new Decoder(row);
            return new Backlog(in.below(Integer.MAX_VALUE), in.varint(), in.varint(), in.varint());
        }
    }

    public static Channel read(Decoder in) {
        return new Channel(in.string(), in.string());
    }

    /** Every channel on which this group has ever sent. */
    public static List<Channel> all(Rows state) {
        return listed(StateKeys.Space.CHANNELS, state);
    }

    /** Every channel on which this group has ever received. */
    public static List<Channel> allIncoming(Rows state) {
        return listed(StateKeys.Space.RECEIVED, state);
    }

    private static List<Channel> listed(StateKeys.Space space, Rows state) {
        byte[] prefix = space.key().toBytes();
        return StateKeys.under(state, prefix, Integer.MAX_VALUE).stream()
                .map(row -> read(new Decoder(row.key(), prefix.length, row.key().length - prefix.length)))
                .toList();
    }

    public Encoder write(Encoder out) {
        return out.string(from).string(to);
    }

    public Backlog backlog(Rows state) {
        byte[] row = state.get(key(StateKeys.Space.CHANNELS));
        return row == null ? new Backlog(0, 0, 0, 0) : Backlog.read(row);
    }

    /** Adds a letter to the sender's state, and returns its number. */
    public long post(WritableRows state, Letter letter, int toGroup, int fromGroup, long stamp) {
        Backlog before = backlog(state);
        Encoder message = new Encoder();
        new Message(this, before.sent() + 1, fromGroup, stamp, letter).write(message);
        state.put(outgoingKey(before.sent() + 1), message.toBytes());
        store(state, new Backlog(toGroup, before.sent() + 1, before.pruned(), before.bytes() + message.size()));
        return before.sent() + 1;
    }

    /** The kept messages after one number and up to another, as they are stored. */
    public List<Entry> outgoing(Rows state, long after, long upTo, long maxBytes) {
        return after >= upTo
                ? List.of()
                : state.scan(outgoingKey(after + 1), outgoingKey(upTo + 1), Integer.MAX_VALUE, maxBytes, false);
    }

    /** The letters of all its kept messages, a page at a time. */
    public Stream<Letter> waiting(Rows state) {
        Backlog backlog = backlog(state);
        return Stream.iterate(
                        page(state, backlog.pruned(), backlog.sent()),
                        page -> !page.isEmpty(),
                        page -> page(state, page.getLast().sequence(), backlog.sent()))
                .flatMap(List::stream)
                .map(Message::letter);
    }

    /** Takes the first message out again. The receiver must have none of those that are kept, and never get any. */
    public void takeBack(WritableRows state, long sequence) {
        Backlog backlog = backlog(state);
        state.delete(outgoingKey(sequence));
        if (sequence == backlog.sent()) {
            store(state, new Backlog(backlog.group(), backlog.pruned(), backlog.pruned(), 0));
        }
    }

    /** The first few kept messages after one number and up to another. */
    public List<Message> page(Rows state, long after, long upTo) {
        return outgoing(state, after, upTo, PAGE_BYTES).stream()
                .map(row -> Message.read(new Decoder(row.value())))
                .toList();
    }

    /** An acknowledgement may come when the sender is being handed over, or has gone. */
    public boolean mayPrune(Rows state, long upTo) {
        return backlog(state).sent() >= upTo && !Move.isPaused(state, from);
    }

    /** Forgets the messages that the receiver has. */
    public void prune(WritableRows state, long upTo) {
        Backlog before = backlog(state);
        long bytes = before.bytes();
        for (Entry row : outgoing(state, before.pruned(), upTo, Long.MAX_VALUE)) {
            state.delete(row.key());
            bytes -= row.value().length;
        }
        store(state, new Backlog(before.group(), before.sent(), Math.max(before.pruned(), upTo), bytes));
    }

    /** The sender's row once the messages up to a number count as sent and delivered. Those that it kept are deleted. */
    byte[] skip(WritableRows state, Backlog before, long upTo) {
        outgoing(state, before.pruned(), before.sent(), Long.MAX_VALUE).forEach(row -> state.delete(row.key()));
        return new Backlog(before.group(), upTo, upTo, 0).toBytes();
    }

    /** The number of the last message that the receiver has handled. */
    public long received(Rows state) {
        byte[] row = state.get(key(StateKeys.Space.RECEIVED));
        return row == null ? 0 : new Decoder(row).varint();
    }

    public void markReceived(WritableRows state, long sequence) {
        state.put(key(StateKeys.Space.RECEIVED), new Encoder().varint(sequence).toBytes());
    }

    public Channel reversed() {
        return new Channel(to, from);
    }

    @Override
    public String toString() {
        return from + ":" + to;
    }

    private void store(WritableRows state, Backlog backlog) {
        state.put(key(StateKeys.Space.CHANNELS), backlog.toBytes());
    }

    byte[] key(StateKeys.Space space) {
        return write(space.key()).toBytes();
    }

    private byte[] outgoingKey(long sequence) {
        return write(StateKeys.Space.OUTGOING.key()).i64(sequence).toBytes();
    }
}
