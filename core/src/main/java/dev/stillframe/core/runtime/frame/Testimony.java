package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.time.ClusterClock;
import java.util.List;

/**
 * What a group's leader says, in a certified block, of the times in which the group was down.
 *
 * @param stamp that of the block
 * @param epoch the leader's, which fixes the set of groups
 * @param outages newest first
 * @param names its history's last names, newest first, each with the last stamp that it has had
 */
public record Testimony(long stamp, long epoch, List<Outage> outages, List<NamedSeal> names) {
    /** More than so many names are not told. */
    public static final int MOST_NAMES = 64;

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
        return new Testimony(
                in.i64(),
                in.varint(),
                in.list(Outage::read),
                in.remaining() == 0 ? List.of() : in.list(NamedSeal::read));
    }

    public byte[] toBytes() {
        return new Encoder()
                .i64(stamp)
                .varint(epoch)
                .list(outages, Outage::write)
                .list(names, NamedSeal::write)
                .toBytes();
    }

    /**
     * Whether it leaves a token's name in no doubt, or will never tell. It does not once the name is too old, or after a loss that
     * the cluster has noticed, whose tokens only the group that lost them refuses. The stamps have then leapt since the name was
     * heard, though perhaps not since the token's frame, as groups that lose updates together leap only once.
     */
    boolean allows(TokenName name) {
        return names.isEmpty()
                || stamp - name.since() > ClusterClock.HISTORY_MICROS / 2
                || (names.size() >= MOST_NAMES
                        && name.since() <= names.getLast().stamp())
                || names.stream()
                        .anyMatch(each -> TokenName.bitsOf(each.name()) == name.bits() && name.since() <= each.stamp());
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
