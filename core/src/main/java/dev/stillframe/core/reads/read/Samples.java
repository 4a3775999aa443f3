package dev.stillframe.core.reads.read;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import java.util.ArrayList;
import java.util.List;

/** Some reads that a busy node has answered lately, for a {@link Rehearsal}. With none, it asks for them. */
public record Samples(List<Request> reads) implements LinkMessage {
    static final int MOST = 512;

    public static Samples read(Decoder in) {
        List<Request> reads = new ArrayList<>();
        for (int left = in.below(MOST + 1); left > 0; left--) {
            reads.add(Request.parse(in));
        }
        return new Samples(reads);
    }

    @Override
    public Tag tag() {
        return Tag.SAMPLES;
    }

    @Override
    public void write(Encoder out) {
        out.varint(reads.size());
        reads.forEach(read -> read.write(out));
    }
}
