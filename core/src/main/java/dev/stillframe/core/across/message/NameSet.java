package dev.stillframe.core.across.message;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * The names of the messages that one end of a channel has posted, or has handled. Each run's come in order, so its last
 * stands for all.
 *
 * <p>Of older runs only a bound is kept. That is exact while no history is lost, for a new message then has a higher number
 * than any before it. After a loss the set may have a name wrongly, so it never makes a sender forget a message.
 */
public final class NameSet {
    public static final NameSet EMPTY = new NameSet(new byte[0], 0, 0, 0, MessageName.NONE, MessageName.NONE);

    static final int MOST_RUNS = 16;

    // The last name of each recent run, with the one that was added last at the end. Each message has several of these
    // sets read, so the names stay as their row has them.
    private final byte[] bytes;
    private final int offset;
    private final int length;
    private final int runs;

    /** The highest run and the highest number among the runs that are no longer listed. */
    private final MessageName older;

    private final MessageName last;

    private NameSet(byte[] bytes, int offset, int length, int runs, MessageName older, MessageName last) {
        this.bytes = bytes;
        this.offset = offset;
        this.length = length;
        this.runs = runs;
        this.older = older;
        this.last = last;
    }

    /** Reads the end of a row, whose array it keeps. One that ends here has so many messages, all without a run. */
    static NameSet read(Decoder in, long count) {
        if (in.remaining() == 0) {
            return count == 0 ? EMPTY : EMPTY.with(MessageName.withoutRun(count));
        }
        int runs = in.count();
        int offset = in.position();
        for (int i = 0; i < runs; i++) {
            var _ = MessageName.readRun(in);
        }
        return new NameSet(
                in.buffer(), offset, in.position() - offset, runs, MessageName.read(in), MessageName.read(in));
    }

    /** The name that came last. */
    public MessageName last() {
        return last;
    }

    int runs() {
        return runs;
    }

    /** About what {@link #write} writes. */
    int bytes() {
        return length + 3 * MessageName.MOST_BYTES;
    }

    /** Writes nothing if the row's count says all. */
    Encoder write(Encoder out) {
        return hasRuns() ? last.write(older.write(out.varint(runs).raw(bytes, offset, length))) : out;
    }

    boolean hasRuns() {
        return last.run() != MessageName.NO_RUN || runs > 1 || (runs == 1 && !last.equals(endOf(last.run())));
    }

    /** True of every name that was added. */
    public boolean has(MessageName name) {
        MessageName end = endOf(name.run());
        return end != null
                ? name.sequence() <= end.sequence()
                : name.run() <= older.run() && name.sequence() <= older.sequence();
    }

    /** The highest name of a run, if that is listed. */
    @Nullable
    MessageName endOf(long run) {
        var in = new Decoder(bytes, offset, length);
        while (in.remaining() > 0) {
            int start = in.position();
            if (MessageName.readRun(in) == run) {
                return MessageName.read(new Decoder(bytes, start, in.position() - start));
            }
        }
        return null;
    }

    NameSet with(MessageName name) {
        if (has(name)) {
            return new NameSet(bytes, offset, length, runs, older, name);
        }
        var in = new Decoder(bytes, offset, length);
        MessageName bound = older;
        if (runs >= MOST_RUNS && endOf(name.run()) == null) {
            MessageName oldest = MessageName.read(in);
            bound = new MessageName(
                    Math.max(older.run(), oldest.run()), Math.max(older.sequence(), oldest.sequence()), 0);
        }
        var kept = new Encoder(length + MessageName.MOST_BYTES);
        int count = 1;
        while (in.remaining() > 0) {
            int start = in.position();
            if (MessageName.readRun(in) != name.run()) {
                kept.raw(bytes, start, in.position() - start);
                count++;
            }
        }
        name.write(kept);
        return new NameSet(kept.buffer(), 0, kept.size(), count, bound, name);
    }
}
