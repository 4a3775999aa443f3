package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Heights;

/**
 * A frame that has been judged once for all reads, so that each need only compare a few numbers. Nothing in it ever changes.
 *
 * @param groups those that are in order at the frame
 * @param gapless they include every number below this
 * @param vouchedAt the frame has all that they had acknowledged by this time
 * @param tokensUpTo it has all that the holder of a token up to this can know of, in whichever group
 */
record Vantage(long frame, Heights groups, int gapless, long vouchedAt, long tokensUpTo) {
    static final Vantage NONE = new Vantage(0, new Heights(0), 0, Long.MIN_VALUE, 0);

    /** Takes the era of the first group that has one at the frame. */
    static Vantage of(long frame, Cover cover, Anchors anchors) {
        Heights all = cover.all();
        long tokensUpTo = cover.completeFrom() <= frame ? cover.completeUpTo() : 0;
        if (all.onlyGroup() != Topology.NO_GROUP) {
            return new Vantage(frame, all, 0, anchors.dateInGroup(frame, all.onlyGroup()), tokensUpTo);
        }

        Heights groups = new Heights(cover.attestations().length);
        long era = Era.ALONE;
        int gapless = 0;
        for (int group = all.next(0); group >= 0; group = all.next(group + 1)) {
            Attestation attestation = cover.attestations()[group].at(frame);
            if (attestation.high() >= frame
                    && attestation.era() != Era.ALONE
                    && (era == Era.ALONE || attestation.era() == era)) {
                era = attestation.era();
                groups.add(group, 0);
                gapless += group == gapless ? 1 : 0;
            }
        }
        if (tokensUpTo < frame && era != Era.ALONE) {
            tokensUpTo = Math.max(tokensUpTo, pledged(frame, era, cover));
        }
        return new Vantage(frame, groups, gapless, anchors.dateOf(frame, era), tokensUpTo);
    }

    /** The stamp up to which every group's work, heard of or not, follows a round of the era that returned less than the frame. */
    private static long pledged(long frame, long era, Cover cover) {
        long least = frame;
        for (int group = cover.all().next(0); group >= 0; group = cover.all().next(group + 1)) {
            Attestation attestation = cover.attestations()[group].at(frame);
            least = attestation.era() == era && attestation.groups() == cover.attestations().length
                    ? Math.min(least, attestation.pledged())
                    : 0;
        }
        return least;
    }

    /** Whether a read would meet every rule of its {@link Choice} here, as long as it keeps to the groups. */
    boolean suits(long token, long sinceMicros, long arrivedAt) {
        return frame > 0 && token <= frame && vouchedAt >= (token <= tokensUpTo ? sinceMicros : arrivedAt);
    }

    boolean includes(Heights touched) {
        int group = touched.next(gapless);
        while (group >= 0 && groups.has(group)) {
            group = touched.next(group + 1);
        }
        return group < 0;
    }
}
