package dev.stillframe.core.across.message;

import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.PageMiss;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The messages from one shard to another, numbered from 1. It knows the rows that keep them in order at both ends.
 *
 * <p>Either end may go back to an earlier state without knowing. So whatever passes between them goes by {@link MessageName}: a
 * receiver runs no name twice, a sender forgets a message only if it keeps the very one that was acknowledged, and a callback runs
 * only for a name that its shard has posted and has no outcome of.
 */
public record Channel(String from, String to) {
    private static final int PAGE_BYTES = 64 << 10;

    /**
     * The sender's row.
     *
     * @param sent the last message's number
     * @param pruned the last that is known to be delivered, and so no longer kept
     * @param bytes the size of those that are kept
     * @param answered the last whose callback has been called
     */
    public record Backlog(int group, long sent, long pruned, long bytes, NameSet posted, long answered) {
        public static final Backlog NONE = new Backlog(0, 0, 0, 0, NameSet.EMPTY, 0);

        public long count() {
            return sent - pruned;
        }

        private boolean awaitsOutcomeOf(MessageName request) {
            return posted.has(request) && request.sequence() > answered;
        }

        private Backlog keeping(long newSent, long newPruned, long newBytes) {
            return new Backlog(group, newSent, newPruned, newBytes, posted, answered);
        }

        byte[] toBytes() {
            Encoder out = new Encoder(posted.bytes() + 24)
                    .varint(group)
                    .varint(sent)
                    .varint(pruned)
                    .varint(bytes);
            return (posted.hasRuns() || answered > 0 ? posted.write(out.varint(answered)) : out).toBytes();
        }

        static Backlog read(byte[] row) {
            Decoder in = new Decoder(row);
            int group = in.below(Integer.MAX_VALUE);
            long sent = in.varint();
            long pruned = in.varint();
            long bytes = in.varint();
            long answered = in.remaining() > 0 ? in.varint() : 0;
            return new Backlog(group, sent, pruned, bytes, NameSet.read(in, sent), answered);
        }
    }

    /** What the messages that one block posts have in common. */
    public record Origin(int group, long stamp, long run) {}

    public static Channel read(Decoder in) {
        return new Channel(in.string(), in.string());
    }

    /** The channels that keep messages. It reads nothing of the others, of which there may be one for each pair of shards. */
    public static List<Channel> queued(Rows state) {
        return queuedUnder(state, PlatformRow.OUTGOING.key().toBytes());
    }

    /** Those of them from one shard. */
    static List<Channel> queuedFrom(Rows state, String shard) {
        return queuedUnder(state, PlatformRow.OUTGOING.key().string(shard).toBytes());
    }

    private static List<Channel> queuedUnder(Rows state, byte[] prefix) {
        List<Channel> found = new ArrayList<>();
        byte[] end = StateKeys.after(prefix);
        for (byte[] key = state.firstKey(prefix, end);
                key != null;
                key = state.firstKey(StateKeys.after(found.getLast().key(PlatformRow.OUTGOING)), end)) {
            found.add(inKey(PlatformRow.OUTGOING, key));
        }
        return found;
    }

    /** The first channels on which this group has ever sent, in the order of their keys. */
    public static List<Channel> firstUsed(Rows state, int limit) {
        return StateKeys.under(state, PlatformRow.CHANNELS.key().toBytes(), limit).stream()
                .map(row -> inKey(PlatformRow.CHANNELS, row.key()))
                .toList();
    }

    /** The channel that a row's key names first. */
    static Channel inKey(PlatformRow kind, byte[] key) {
        int start = kind.key().size();
        return read(new Decoder(key, start, key.length - start));
    }

    public Encoder write(Encoder out) {
        return out.string(from).string(to);
    }

    public Backlog backlog(Rows state) {
        byte[] row = state.get(key(PlatformRow.CHANNELS));
        return row == null ? Backlog.NONE : Backlog.read(row);
    }

    /** Adds a letter to the sender's state, and returns its number. {@code request} is the message that it answers. */
    public long post(WritableRows state, Letter letter, @Nullable MessageName request, int toGroup, Origin origin) {
        Backlog before = backlog(state);
        MessageName previous = before.posted().last();
        MessageName name = previous.next(before.sent() + 1, origin, letter);
        Encoder message = new Encoder(256);
        new Message(this, name, previous, request, origin.group(), origin.stamp(), letter).write(message);
        state.put(outgoingKey(name.sequence()), message.toBytes());
        store(
                state,
                new Backlog(
                        toGroup,
                        name.sequence(),
                        before.pruned(),
                        before.bytes() + message.size(),
                        before.posted().with(name),
                        before.answered()));
        return name.sequence();
    }

    /** Whether the sender keeps this very message, and not only one with its number. */
    public boolean keeps(Rows state, MessageName name) {
        byte[] row = state.get(outgoingKey(name.sequence()));
        return row != null && Message.nameOf(row).equals(name);
    }

    /** Whether the sender remembers posting a message, and has yet to hear its outcome. Outcomes come in order. */
    public boolean awaitsOutcomeOf(Rows state, MessageName request) {
        return backlog(state).awaitsOutcomeOf(request);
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
            store(state, backlog.keeping(backlog.pruned(), backlog.pruned(), 0));
        }
    }

    /** Makes a kept request ask for no outcome. It keeps its name. */
    public void dropCallback(WritableRows state, Message message) {
        Encoder row = new Encoder();
        message.with(message.letter().withoutCallback()).write(row);
        byte[] key = outgoingKey(message.sequence());
        int freedBytes = Objects.requireNonNull(state.get(key)).length - row.size();
        state.put(key, row.toBytes());
        Backlog before = backlog(state);
        store(state, before.keeping(before.sent(), before.pruned(), before.bytes() - freedBytes));
    }

    /** The first few kept messages after one number and up to another. */
    public List<Message> page(Rows state, long after, long upTo) {
        return outgoing(state, after, upTo, PAGE_BYTES).stream()
                .map(row -> Message.read(new Decoder(row.value())))
                .toList();
    }

    /** How many messages a {@link #prune} forgets at most, and at least 1. It never misses a page. */
    public long mostKeptUpTo(Rows state, long upTo) {
        try {
            return Math.max(1, upTo - backlog(state).pruned());
        } catch (PageMiss _) {
            return upTo;
        }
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
        store(state, before.keeping(before.sent(), Math.max(before.pruned(), upTo), bytes));
    }

    /** The messages that the receiver has handled. */
    public NameSet received(Rows state) {
        byte[] row = state.get(key(PlatformRow.RECEIVED));
        return row == null ? NameSet.EMPTY : readReceived(row);
    }

    static NameSet readReceived(byte[] row) {
        Decoder in = new Decoder(row);
        return NameSet.read(in, in.varint());
    }

    public void markReceived(WritableRows state, Message message, boolean ran) {
        NameSet before = received(state);
        if (ran && before.has(message.name())) {
            throw new IllegalStateException("message " + message.sequence() + " of " + this + " may have run twice");
        }
        Encoder row = new Encoder(before.bytes() + 24).varint(message.sequence());
        state.put(
                key(PlatformRow.RECEIVED),
                before.with(message.name()).write(row).toBytes());
        MessageName request = message.request();
        Backlog asked = request == null ? Backlog.NONE : reversed().backlog(state);
        if (request != null && asked.awaitsOutcomeOf(request)) {
            reversed()
                    .store(
                            state,
                            new Backlog(
                                    asked.group(),
                                    asked.sent(),
                                    asked.pruned(),
                                    asked.bytes(),
                                    asked.posted(),
                                    request.sequence()));
        }
    }

    public Channel reversed() {
        return new Channel(to, from);
    }

    @Override
    public String toString() {
        return from + ":" + to;
    }

    private void store(WritableRows state, Backlog backlog) {
        state.put(key(PlatformRow.CHANNELS), backlog.toBytes());
    }

    byte[] key(PlatformRow kind) {
        return write(kind.key()).toBytes();
    }

    private byte[] outgoingKey(long sequence) {
        return write(PlatformRow.OUTGOING.key()).i64(sequence).toBytes();
    }
}
