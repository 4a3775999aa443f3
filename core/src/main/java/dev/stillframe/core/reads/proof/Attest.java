package dev.stillframe.core.reads.proof;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import java.util.Arrays;
import java.util.List;

/**
 * Asks a replica to sign what a proof shows of its group at a frame.
 *
 * @param withRows whether the replica is to send the {@link Extract} as well
 * @param leftMicros until the proof's deadline
 */
public record Attest(long id, long frame, List<Range> ranges, boolean withRows, int leftMicros) implements LinkMessage {
    /** How many ranges a node asks for at once, or works on. That is two of the widest proofs, and a fraction of a second. */
    static final int MOST_RANGES_UNDER_WAY = 20_480;

    /** Up to this many add little to the wait, and wider requests must not keep them out. */
    static final int NARROW_RANGES = 80;

    private static final int MOST_LEFT_MICROS = 1_000_000_000;
    private static final int RANGE_OVERHEAD_BYTES = 8;
    private static final int USUAL_RANGE_BYTES = 256;

    public static Attest read(Decoder in) {
        return new Attest(in.i64(), in.i64(), in.list(Attest::readRange), in.bool(), in.below(MOST_LEFT_MICROS + 1));
    }

    static Attest of(long id, long frame, List<Range> ranges) {
        return new Attest(id, frame, ranges, true, MOST_LEFT_MICROS);
    }

    Attest within(long micros) {
        return new Attest(id, frame, ranges, withRows, Math.clamp(micros, 0, MOST_LEFT_MICROS));
    }

    Attest signatureOnly() {
        return new Attest(id, frame, ranges, false, leftMicros);
    }

    /** The most that it takes on a link. */
    long bytes() {
        return bytesOf(ranges) - ranges.stream().mapToLong(Attest::sharedBytes).sum();
    }

    private static int sharedBytes(Range range) {
        return Math.max(0, Arrays.mismatch(range.from(), range.to()));
    }

    /** As how many ranges these count. Long keys count as several, since each signer is sent them. */
    static int widthOf(List<Range> ranges) {
        return (int) Math.max(ranges.size(), bytesOf(ranges) / USUAL_RANGE_BYTES);
    }

    private static long bytesOf(List<Range> ranges) {
        return ranges.stream()
                .mapToLong(range -> range.from().length + range.to().length + RANGE_OVERHEAD_BYTES)
                .sum();
    }

    @Override
    public Tag tag() {
        return Tag.ATTEST;
    }

    @Override
    public void write(Encoder out) {
        out.i64(id).i64(frame).list(ranges, Attest::writeRange).bool(withRows).varint(leftMicros);
    }

    /** Most ranges are one key, whose end repeats their start. */
    private static void writeRange(Range range, Encoder out) {
        KeyDelta.write(range.from(), range.to(), out.bytes(range.from()));
        out.varint(range.limit()).bool(range.backward());
    }

    private static Range readRange(Decoder in) {
        byte[] from = in.bytes();
        return new Range(from, KeyDelta.read(from, in), in.below(Integer.MAX_VALUE), in.bool());
    }
}
