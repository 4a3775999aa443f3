package dev.stillframe.core.updates.propose;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.runtime.frame.Horizon;
import dev.stillframe.core.runtime.node.Node;

/**
 * Tells when a leader's updates are worth fewer and fuller blocks. A block costs every group far more than an update does, so
 * that is whenever many overlap. But clients that wait for each answer before they send again would only be slowed. They give
 * themselves away by arriving more slowly at once, and are then left alone for a while.
 */
final class Crowding {
    private static final long WINDOW_MICROS = 500_000;
    private static final long LEFT_ALONE_MICROS = 15_000_000;

    /** A group takes the others to be as busy as itself, but no more than this many. */
    private static final int MOST_ALIKE = 12;

    /** A crowd asks for seals ahead, so all its updates seem to overlap other groups'. That counts for only so long. */
    private static final long HEARSAY_MICROS = 10_000_000;

    private static final int SLOWED_PERCENT = 60;

    private enum State {
        CALM,
        /** It has asked for fewer blocks, and this window will show what that does to the arrivals. */
        TRYING,
        CROWDED
    }

    private final Node node;
    private final Horizon horizon;
    private State state = State.CALM;
    private long windowEndsAt;
    private boolean beganCrowded;
    private int arrivals;
    private int overlapping;
    private int overlappingHere;
    private long crowdedSince;
    private int arrivalsBefore;
    private long aloneUntil;

    Crowding(Node node, Horizon horizon) {
        this.node = node;
        this.horizon = horizon;
    }

    /** Hears of an update, and whether another is under way in this group, or in any. */
    void arrived(boolean overlapsHere, boolean overlapsAnywhere) {
        if (node.now() >= windowEndsAt) {
            state = node.now() < windowEndsAt + WINDOW_MICROS ? next() : State.CALM;
            if (state != State.CALM) {
                horizon.crowd(WINDOW_MICROS + WINDOW_MICROS / 4);
            }
            windowEndsAt = node.now() + WINDOW_MICROS;
            beganCrowded = horizon.isCrowded();
            arrivalsBefore = arrivals;
            arrivals = 0;
            overlapping = 0;
            overlappingHere = 0;
        }
        arrivals++;
        overlapping += overlapsHere || overlapsAnywhere ? 1 : 0;
        overlappingHere += overlapsHere ? 1 : 0;
    }

    private State next() {
        long alike = Math.min(MOST_ALIKE, node.topology().groupNumbers().size());
        if (state == State.TRYING && wereSlowed()) {
            return leaveAlone();
        }
        crowdedSince = state == State.CROWDED ? crowdedSince : node.now();
        int counted = node.now() - crowdedSince < HEARSAY_MICROS ? overlapping : overlappingHere;
        if (counted * alike * 1_000_000 / WINDOW_MICROS < node.limits().get(Limit.CROWDED_UPDATES)) {
            return State.CALM;
        }
        return switch (state) {
            // While another group's crowd lasts, there is nothing to compare with, and no need.
            case CALM -> beganCrowded || horizon.isCrowded() || node.now() < aloneUntil ? State.CALM : State.TRYING;
            case TRYING, CROWDED -> State.CROWDED;
        };
    }

    private boolean wereSlowed() {
        return 100L * arrivals < (long) SLOWED_PERCENT * arrivalsBefore;
    }

    private State leaveAlone() {
        aloneUntil = node.now() + LEFT_ALONE_MICROS;
        return State.CALM;
    }
}
