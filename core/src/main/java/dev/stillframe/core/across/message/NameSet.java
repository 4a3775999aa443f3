package dev.stillframe.core.across.message;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The names of the messages that one end of a channel has posted, or has handled. Each run's come in order, so its last
 * stands for all.
 *
 * <p>Of older runs only a bound is kept. That is exact while no history is lost, for a new message then has a higher number
 * than any before it. After a loss the set may have a name wrongly, so it never makes a sender forget a message.
 *
 * @param latest the last name of each recent run, with the one that was added last at the end
 * @param older the highest run and the highest number among the runs that are no longer listed
 * @param last the name that came last
 */
public record NameSet(List<MessageName> latest, MessageName older, MessageName last) {
    public static final NameSet EMPTY = new NameSet(List.of(), MessageName.NONE, MessageName.NONE);

    static final int MOST_RUNS = 16;

    /** Reads the end of a row. One that ends here has so many messages, all without a run. */
    static NameSet read(Decoder in, long count) {
        if (in.remaining() > 0) {
            return new NameSet(in.list(MessageName::read), MessageName.read(in), MessageName.read(in));
        }
        return count == 0 ? EMPTY : EMPTY.with(MessageName.withoutRun(count));
    }

    /** Writes nothing if the row's count says all. */
    Encoder write(Encoder out) {
        return hasRuns() ? last.write(older.write(out.list(latest, MessageName::write))) : out;
    }

    boolean hasRuns() {
        return last.run() != MessageName.NO_RUN || !latest.stream().allMatch(last::equals);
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
        for (MessageName end : latest.reversed()) {
            if (end.run() == run) {
                return end;
            }
        }
        return null;
    }

    NameSet with(MessageName name) {
        if (has(name)) {
            return new NameSet(latest, older, name);
        }
        List<MessageName> kept = new ArrayList<>(latest);
        kept.removeIf(end -> end.run() == name.run());
        kept.add(name);
        if (kept.size() <= MOST_RUNS) {
            return new NameSet(kept, older, name);
        }
        MessageName oldest = kept.removeFirst();
        return new NameSet(
                kept,
                new MessageName(Math.max(older.run(), oldest.run()), Math.max(older.sequence(), oldest.sequence()), 0),
                name);
    }
}
