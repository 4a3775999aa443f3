package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.List;

/**
 * What a group's leader says, in a certified block, of the times in which the group was down.
 *
 * @param stamp that of the block
 * @param epoch the leader's, which fixes the set of groups
 * @param outages newest first
 */
public record Testimony(long stamp, long epoch, List<Outage> outages) {
    /** The group made no block between these two stamps. */
    public record Outage(long after, long before) {
        static final Outage NONE = new Outage(0, 0);
        static final Outage ALWAYS = new Outage(0, Long.MAX_VALUE);

        public static Outage read(Decoder in) {
            return new Outage(in.i64(), in.i64());
        }

        public void write(Encoder out) {
            out.i64(after).i64(before);
        }

        /** A true frame may lie between two blocks that are closer than this. */
        public boolean isLong() {
            return before - after > FormerSeals.SILENCE_MICROS;
        }

        public Outage sharedWith(Outage other) {
            return new Outage(Math.max(after, other.after), Math.min(before, other.before));
        }
    }

    static Testimony parse(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        return new Testimony(in.i64(), in.varint(), in.list(Outage::read));
    }

    public byte[] toBytes() {
        return new Encoder()
                .i64(stamp)
                .varint(epoch)
                .list(outages, Outage::write)
                .toBytes();
    }

    /** The time around a frame in which the group had made no block when it said this. */
    Outage around(long frame) {
        if (frame > stamp) {
            return new Outage(stamp, Long.MAX_VALUE);
        }
        for (Outage outage : outages) {
            if (outage.after < frame) {
                return frame < outage.before ? outage : Outage.NONE;
            }
        }
        return Outage.NONE;
    }
}
