package dev.stillframe.core.reads.proof;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import java.util.List;

/** Asks a replica to sign the height that seals a frame, and for an {@link Excerpt} of these ranges if there are any. */
public record Attest(long id, long frame, List<Range> ranges) implements LinkMessage {
    /** How many ranges a node asks for at once, or works on. That is two of the widest proofs, and a fraction of a second. */
    static final int MOST_RANGES_UNDER_WAY = 20_480;

    /** Up to this many add little to the wait, and wider requests must not keep them out. */
    static final int NARROW_RANGES = 80;

    public static Attest read(Decoder in) {
        return new Attest(in.i64(), in.i64(), in.list(Range::read));
    }

    @Override
    public Tag tag() {
        return Tag.ATTEST;
    }

    @Override
    public void write(Encoder out) {
        out.i64(id).i64(frame).list(ranges, Range::write);
    }
}
