package dev.stillframe.core.reads.read;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link Relay}. With no outcome, it says that the work goes on, and which groups an update's reads may be waiting for. */
public record Relayed(long id, @Nullable Outcome outcome, List<Integer> awaited) implements LinkMessage {
    public static Relayed read(Decoder in) {
        return new Relayed(in.i64(), in.bool() ? Outcome.read(in) : null, Outcome.readGroups(in));
    }

    @Override
    public Tag tag() {
        return Tag.RELAYED;
    }

    @Override
    public void write(Encoder out) {
        out.i64(id).bool(outcome != null);
        if (outcome != null) {
            Outcome.write(outcome, out);
        }
        Outcome.writeGroups(awaited, out);
    }
}
