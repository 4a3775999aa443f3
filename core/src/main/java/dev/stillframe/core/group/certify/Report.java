package dev.stillframe.core.group.certify;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;

/**
 * A follower's word to its leader, which rides on its acknowledgements.
 *
 * @param start tells this run of the follower from earlier ones, whose monotonic clocks had other origins
 * @param askedAt the follower's monotonic clock, for the leader to echo
 * @param echo the leader's monotonic clock in its newest {@link Pulse}, or 0
 * @param heldMicros how long ago that pulse arrived
 * @param eager whether it wants each certificate at once
 * @param busyPercent how busy its shared node is, or 0 if it is separate or has only lent the lead
 * @param release its {@link dev.stillframe.core.base.cluster.Software#mark}
 */
public record Report(
        long term,
        Mark tip,
        long start,
        long askedAt,
        long echo,
        long heldMicros,
        boolean eager,
        int busyPercent,
        int release)
        implements LinkMessage {
    public static Report read(Decoder in) {
        return new Report(
                in.varint(),
                Mark.read(in),
                in.i64(),
                in.varint(),
                in.varint(),
                in.varint(),
                in.bool(),
                in.u8(),
                in.i32());
    }

    @Override
    public Tag tag() {
        return Tag.REPORT;
    }

    @Override
    public void write(Encoder out) {
        tip.write(out.varint(term));
        out.i64(start)
                .varint(askedAt)
                .varint(echo)
                .varint(heldMicros)
                .bool(eager)
                .u8(busyPercent)
                .i32(release);
    }
}
