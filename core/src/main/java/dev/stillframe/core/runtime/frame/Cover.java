package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Heights;

/**
 * What a table's attestations come to, taken together. Nothing in it ever changes.
 *
 * <p>The frames from {@code completeFrom} to {@code completeUpTo} are the newest that are known to be in order for every group.
 * Only they can answer for a token by attestations alone. A token does not say whose updates its holder has seen, since a client keeps
 * just the highest of many, and a group that has given no attestation may be stamping its updates alone.
 *
 * @param steadyFrom from this seal up to {@code newest}, this node has heard of blocks with no silence between them
 * @param threshold a group whose attestation is older than this is left out of the stable frame
 * @param live the other groups
 * @param covered the newest frame that their attestations cover
 */
record Cover(
        Attestation[] attestations,
        Heights all,
        long newest,
        long steadyFrom,
        long threshold,
        Heights live,
        long covered,
        long completeFrom,
        long completeUpTo) {

    static final Cover NONE = new Cover(new Attestation[0], new Heights(0), 0, 0, 1, new Heights(0), 0, 0, 0);

    Cover next(Topology topology, SealTable table, long silentMicros) {
        Attestation[] newAttestations = table.copyOfAttestations();
        long newBar = Math.max(1, table.newest() - silentMicros);
        Heights newAll = new Heights(newAttestations.length);
        Heights newLive = new Heights(newAttestations.length);
        long least = table.newest();
        for (int group : topology.groupNumbers()) {
            newAll.add(group, 0);
            if (newAttestations[group].high() >= newBar) {
                newLive.add(group, 0);
                least = Math.min(least, newAttestations[group].high());
            }
        }

        long upTo = latestInOrder(newAttestations, newAll, least);
        long from = 0;
        boolean complete = true;
        for (int group : topology.groupNumbers()) {
            Attestation attestation = newAttestations[group].at(upTo);
            from = Math.max(from, attestation.low());
            complete &= attestation.high() >= upTo && attestation.groups() == newAttestations.length;
        }

        if (!complete) {
            from = completeFrom;
            upTo = newAttestations.length == attestations.length ? completeUpTo : 0;
        }
        return new Cover(
                newAttestations,
                newAll,
                table.newest(),
                table.steadyFrom(),
                newBar,
                newLive,
                upTo >= newBar ? upTo : least,
                from,
                upTo);
    }

    Attestation attestationOf(int group) {
        return attestationOf(attestations, group);
    }

    /** Whether a group's attestation is well behind the newest seal, or joins it with no other group. */
    boolean isLate(int group) {
        Attestation attestation = attestationOf(group);
        return all.count() > 1
                && all.has(group)
                && (attestation.high() < newest - SealTable.LAG_MICROS || attestation.era() == Era.ALONE);
    }

    /**
     * Whether some group surely ran at a frame. A frame that is no block's stamp may be given out only then, or its token would later
     * look like one of a {@linkplain TokenCheck lost history}.
     */
    boolean isSteadyAt(long frame) {
        return steadyFrom <= frame && frame <= newest;
    }

    /** The newest frame that the attestations of all these groups have reached. */
    long reachedBy(Heights groups) {
        long least = newest;
        for (int group = groups.next(0); group >= 0; group = groups.next(group + 1)) {
            least = Math.min(least, attestationOf(group).high());
        }
        return least;
    }

    /** The newest frame up to {@code most} at which these groups' updates are known to be in their true order, or 0. */
    long latestInOrder(Heights groups, long most) {
        return latestInOrder(attestations, groups, most);
    }

    /** The frame from which these groups will be in order as their attestations advance, or 0 if they are not in one era. */
    long earliestInOrder(Heights groups) {
        long era = attestationOf(groups.next(0)).era();
        long earliest = 0;
        for (int group = groups.next(0); group >= 0; group = groups.next(group + 1)) {
            if (era == Era.ALONE || attestationOf(group).era() != era) {
                return 0;
            }
            earliest = Math.max(earliest, attestationOf(group).low());
        }
        return earliest;
    }

    private static Attestation attestationOf(Attestation[] attestations, int group) {
        return group < attestations.length ? attestations[group] : Attestation.NONE;
    }

    private static long latestInOrder(Attestation[] attestations, Heights groups, long most) {
        int first = groups.next(0);
        if (first < 0 || groups.next(first + 1) < 0) {
            // One group's log is in order by itself.
            return most;
        }

        long frame = most;
        while (frame > 0) {
            long era = attestationOf(attestations, first).at(frame).era();
            boolean oneEra = era != Era.ALONE;
            long high = frame;
            long low = 0;
            for (int group = first; group >= 0; group = groups.next(group + 1)) {
                Attestation attestation = attestationOf(attestations, group).at(frame);
                oneEra &= attestation.era() == era;
                high = Math.min(high, attestation.high());
                low = Math.max(low, attestation.low());
            }

            if (high == frame && oneEra) {
                return frame;
            }
            frame = high < frame ? high : low - 1;
        }
        return 0;
    }
}
