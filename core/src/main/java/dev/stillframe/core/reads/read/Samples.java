package dev.stillframe.core.reads.read;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import java.util.ArrayList;
import java.util.List;

/**
 * Some reads that a busy node has had lately, for a rehearsal. With none, it asks for them.
 *
 * @param inquiries a few of the reads of updates, which take other branches in every method
 * @param perSecond how many that node was getting
 */
public record Samples(List<Request> reads, List<Inquiry> inquiries, long perSecond) implements LinkMessage {
    static final int MOST = 2048;
    static final Samples NONE = new Samples(List.of(), List.of(), 0);

    public static Samples read(Decoder in) {
        List<Request> reads = new ArrayList<>();
        for (int left = in.below(MOST + 1); left > 0; left--) {
            reads.add(Request.parse(in));
        }
        return new Samples(reads, in.list(Inquiry::read), in.below(Integer.MAX_VALUE));
    }

    boolean isEmpty() {
        return reads.isEmpty();
    }

    @Override
    public Tag tag() {
        return Tag.SAMPLES;
    }

    @Override
    public void write(Encoder out) {
        out.varint(reads.size());
        reads.forEach(read -> read.write(out));
        out.list(inquiries, Inquiry::write).varint(perSecond);
    }
}
