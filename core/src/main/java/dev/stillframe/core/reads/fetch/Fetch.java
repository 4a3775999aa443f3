package dev.stillframe.core.reads.fetch;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import java.util.List;

/**
 * Asks for rows and ranges at a frame. The answer has the tag {@code FETCHED}: the id, the group's height, and then as
 * many of the values and scans, in order, as fit in one message.
 *
 * @param allowedMicros how much longer anyone waits for the answer
 */
public record Fetch(long id, long frame, long allowedMicros, List<byte[]> keys, List<Scan> scans)
        implements LinkMessage {
    /** The most that one scan may carry over a link. */
    public static final int MOST_SCAN_BYTES = 16 << 20;

    /** A range, and the size after which its scan stops. */
    public record Scan(Range range, int maxBytes) {}

    public static Fetch read(Decoder in) {
        return new Fetch(
                in.i64(),
                in.i64(),
                in.varint(),
                in.list(Decoder::bytes),
                in.list(scan -> new Scan(Range.read(scan), scan.below(MOST_SCAN_BYTES + 1))));
    }

    @Override
    public Tag tag() {
        return Tag.FETCH;
    }

    @Override
    public void write(Encoder out) {
        out.i64(id).i64(frame).varint(allowedMicros).varint(keys.size());
        for (byte[] key : keys) {
            out.bytes(key);
        }
        out.list(scans, (scan, to) -> {
            scan.range().write(to);
            to.varint(scan.maxBytes());
        });
    }
}
