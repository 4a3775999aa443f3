package dev.stillframe.core.across.message;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * The names of the messages that one end of a channel has posted, or has handled. Each run's come in order, so its last
 * stands for all.
 *
 * <p>Of older runs only a bound is kept. That is exact while no history is lost, for a new message then has a higher number
 * than any before it. After a loss it has a higher run instead, unless the cluster clock has gone back past all runs that are listed.
 *
 * @param latest the last name of each recent run, with the one that was added last at the end
 * @param older the highest run and the highest number among the runs that are no longer listed
 */
public record NameSet(List<MessageName> latest, MessageName older) {
    public static final NameSet EMPTY = new NameSet(List.of(), MessageName.NONE);

    static final int MOST_RUNS = 16;

    /** Reads the end of a row. One that ends here has so many messages, all without a run. */
    static NameSet read(Decoder in, long count) {
        if (in.remaining() > 0) {
            return new NameSet(in.list(MessageName::read), MessageName.read(in));
        }
        return count == 0 ? EMPTY : EMPTY.with(new MessageName(MessageName.NO_RUN, count));
    }

    /** Writes nothing if the row's count says all. */
    Encoder write(Encoder out) {
        return hasRuns() ? older.write(out.list(latest, MessageName::write)) : out;
    }

    boolean hasRuns() {
        return latest.size() > 1 || last().run() != MessageName.NO_RUN;
    }

    public MessageName last() {
        return latest.isEmpty() ? MessageName.NONE : latest.getLast();
    }

    public boolean has(MessageName name) {
        for (MessageName last : latest.reversed()) {
            if (last.run() == name.run()) {
                return name.sequence() <= last.sequence();
            }
        }
        return name.run() <= older.run() && name.sequence() <= older.sequence();
    }

    /** With a name as the last of its run. */
    NameSet with(MessageName name) {
        List<MessageName> kept = new ArrayList<>(latest);
        kept.removeIf(last -> last.run() == name.run());
        kept.add(name);
        if (kept.size() <= MOST_RUNS) {
            return new NameSet(kept, older);
        }
        MessageName oldest = kept.removeFirst();
        return new NameSet(
                kept,
                new MessageName(Math.max(older.run(), oldest.run()), Math.max(older.sequence(), oldest.sequence())));
    }
}
