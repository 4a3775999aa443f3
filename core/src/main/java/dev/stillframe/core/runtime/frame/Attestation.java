package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * A group's <em>attestation</em>: the frames from {@code low} to {@code high} are in order with those of every other attestation of the era.
 * It stays true for ever, whoever passes it on. {@code high} was sealed and stored, and a majority of the group confirmed its
 * leader after that store.
 *
 * <p>Suppose that a frame f holds B's update u2, and that A acknowledged u1 before u2 was sent. By B's attestation, some round that began
 * after u2 arrived returned less than f, so f was stored only after u1's reply. A's attestation is later still, so it covers u1: either
 * u1 is at or below its low, or it was stored before that round began. Either way f holds it. No clock has a part in this.
 *
 * @param era {@link Era#ALONE} if it vouches for no order, and only tells how far the group has come
 * @param groups the group numbers that its leader knew of are below this
 * @param until if the attestation {@link #isRipe}, the end of its group's {@link Pledge} to the era. Before that, it tells the group's next
 *     leader how far pledges to other eras may reach
 * @param earlier the last that this node has of the group's previous spell. It does not travel
 */
record Attestation(
        long era,
        long low,
        long high,
        int groups,
        long until,
        @Nullable Attestation earlier) {
    static final Attestation NONE = new Attestation(Era.ALONE, 0, 0, 0, 0, null);

    Attestation {
        if (low > high || high > until) {
            throw new IllegalArgumentException("a word runs from " + low + " to " + high + ", and pledges " + until);
        }
    }

    /** Stamps travel as their distance below a later one, and the era only if it is not the {@code usual} one. */
    static Attestation read(Decoder in, long later, long usual) {
        long high = later - in.varint();
        long low = high - in.varint();
        if (low < 0 || low > high) {
            throw new MalformedException("a word runs from " + low + " to " + high);
        }
        long era = in.bool() ? usual : in.i64();
        int groups = in.below(Topology.MOST_GROUPS + 1);
        return new Attestation(era, low, high, groups, Math.max(high, high + in.varint()), null);
    }

    void write(Encoder out, long later, long usual) {
        out.varint(later - high).varint(high - low).bool(era == usual);
        if (era != usual) {
            out.i64(era);
        }
        out.varint(groups).varint(until - high);
    }

    boolean isRipe() {
        return era != Era.ALONE && high - low >= Pledge.RIPE_MICROS;
    }

    /** All of its group's work that is stamped up to this follows a round of the era. */
    long pledged() {
        return isRipe() ? until : high;
    }

    boolean isAfter(Attestation other) {
        return high != other.high ? high > other.high : low > other.low;
    }

    /** The same attestation, with the two spells before it as far as {@code known} has them. */
    Attestation following(Attestation known) {
        if (known.era == era && known.low == low) {
            return known.earlier == null ? this : after(known.earlier);
        }
        return after(known.after(known.earlier == null ? null : known.earlier.after(null)));
    }

    /** The attestation of the spell that a frame lies in or beyond. */
    Attestation at(long frame) {
        return low <= frame ? this : earlier == null ? NONE : earlier.at(frame);
    }

    private Attestation after(@Nullable Attestation previous) {
        return new Attestation(era, low, high, groups, until, previous);
    }
}
