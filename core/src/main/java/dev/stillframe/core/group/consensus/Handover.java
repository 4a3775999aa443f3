package dev.stillframe.core.group.consensus;

import dev.stillframe.core.group.consensus.Message.TakeOver;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Decides when a leader should pass on the lead, and does it: stop proposing, let all commit, then tell the heir. */
final class Handover {
    private static final int MAX_DOUBLINGS = 5;

    /** A follower that acknowledges this much later than another is the last choice for the lead. */
    private static final long FAR_MICROS = 50_000;

    private final RaftMember member;
    private final List<Progress> followers;

    private boolean underWay;
    private int wanted = RaftMember.NOBODY;
    private long deadlineMicros;
    private long tellMicros;
    private int failures;
    private boolean givenUp;

    /** Since when a better leader has kept up, and no handover has failed. */
    private long steadySinceMicros;

    /** Until when a winner that was not next in line passes the lead straight on. */
    private final long outOfTurnUntilMicros;

    // In the line as it was at the election. The winner is soon put at its head.
    private final int first;
    private final int second;

    /** @param chosen whether the last leader handed it the lead */
    Handover(RaftMember member, List<Progress> followers, boolean chosen) {
        boolean outOfTurn = !chosen && member.head != RaftMember.NOBODY && member.rank(member.self) > 1;
        this.outOfTurnUntilMicros = outOfTurn ? member.nowMicros() + Timing.FRESH_MICROS : Long.MIN_VALUE;
        this.first = member.preferred();
        this.second = member.after(first);
        this.member = member;
        this.followers = followers;
        this.steadySinceMicros = member.nowMicros();
    }

    boolean isUnderWay() {
        return underWay;
    }

    /** Whether an abstaining leader found no heir, and should just step down. */
    boolean hasGivenUp() {
        return givenUp;
    }

    /** Hands over to a replica, or for {@link RaftMember#NOBODY} to the best, if there is one that can lead. */
    private void begin(int replica) {
        if (!underWay
                && replica != member.self
                && (replica != RaftMember.NOBODY || member.isAbstaining() || best() != null)) {
            underWay = true;
            wanted = replica;
            deadlineMicros = member.nowMicros() + Timing.HANDOVER_MICROS + member.allowanceMicros();
        }
    }

    /** Hands over to the first in line that is willing, has time and is no reader, if there is one. */
    boolean shed(IntPredicate hasTime) {
        followers.stream()
                .filter(follower ->
                        isFit(follower) && !member.isReader(follower.replica) && hasTime.test(follower.replica))
                .min(Comparator.comparingInt(follower -> member.rank(follower.replica)))
                .ifPresent(heir -> begin(heir.replica));
        return underWay;
    }

    /** Hands over to the best, if any is willing. */
    void passOn() {
        if (followers.stream().anyMatch(this::isFit) && hasBackedOff()) {
            begin(RaftMember.NOBODY);
        }
    }

    private boolean hasBackedOff() {
        return failures == 0 || member.nowMicros() - deadlineMicros >= backOffMicros();
    }

    private long backOffMicros() {
        return Timing.HAND_BACK_MICROS << Math.min(failures, MAX_DOUBLINGS);
    }

    void turn() {
        long now = member.nowMicros();
        if (underWay && now >= deadlineMicros) {
            underWay = false;
            givenUp = member.isAbstaining();
            failures++;
            steadySinceMicros = now;
        }
        Progress better = member.keepsLead && !member.isReader(member.self) ? null : better();
        if (better == null) {
            steadySinceMicros = now;
        }
        if (member.isAbstaining()
                || ((member.hung || (member.isDoubted(member.self) && hasFitHeir()) || isOutrunByFollowers())
                        && hasBackedOff())) {
            begin(RaftMember.NOBODY);
        } else if (better != null
                && now - steadySinceMicros >= backOffMicros() + member.placeOnNode() * Timing.HAND_BACK_GAP_MICROS) {
            begin(better.replica);
        } else if (now < outOfTurnUntilMicros) {
            // It has won by a longer log, and its code is cold.
            var _ = shed(replica -> replica == first || replica == second);
        }
        if (underWay && now >= tellMicros) {
            tellHeir();
        }
    }

    /**
     * The preferred replica if it is willing, or else, in a reader's place, any willing one that is no reader. On shared nodes it
     * is the first in line that is willing, so that the leads which elections have scattered gather on one node again.
     */
    private @Nullable Progress better() {
        Progress found = null;
        for (Progress follower : followers) {
            boolean suits = member.isReader(member.self)
                    ? !member.isReader(follower.replica)
                    : follower.replica == member.preferred()
                            || (member.isHeld() && member.rank(follower.replica) < member.rank(member.self));
            if (suits
                    && isFit(follower)
                    && (found == null || member.rank(follower.replica) < member.rank(found.replica))) {
                found = follower;
            }
        }
        return found;
    }

    private boolean isFit(Progress follower) {
        return follower.readiness() == Readiness.WILLING && isNear(follower);
    }

    private boolean hasFitHeir() {
        return followers.stream().anyMatch(follower -> isFit(follower) && !member.isReader(follower.replica));
    }

    /** A replica whose links are slow would only have to hand over again. */
    private boolean isNear(Progress follower) {
        if (member.isDoubted(follower.replica)) {
            return false;
        }
        for (Progress other : followers) {
            if (follower.tripMicros() > other.tripMicros() + FAR_MICROS && other.readiness() != Readiness.UNAVAILABLE) {
                return false;
            }
        }
        return true;
    }

    /** A stall that all the disks share is no reason to move. */
    private boolean isOutrunByFollowers() {
        return member.isDiskStalled()
                && member.commitIndex > member.log.durableIndex()
                && followers.stream().anyMatch(follower -> follower.readiness() == Readiness.WILLING);
    }

    private void tellHeir() {
        Progress heir = wanted == RaftMember.NOBODY ? best() : find(wanted);
        long lastIndex = member.entries.lastIndex();
        if (heir != null && heir.matchIndex() == lastIndex && member.commitIndex == lastIndex) {
            member.send(heir.replica, new TakeOver(member.term()));
            tellMicros = member.nowMicros() + Timing.CAMPAIGN_MICROS;
        }
    }

    private @Nullable Progress best() {
        return followers.stream()
                .filter(follower -> follower.readiness() != Readiness.UNAVAILABLE)
                .max(Comparator.comparing(this::isNear)
                        .thenComparing(Progress::readiness)
                        .thenComparing(follower -> !member.isReader(follower.replica))
                        .thenComparingInt(follower -> -member.rank(follower.replica)))
                .orElse(null);
    }

    private @Nullable Progress find(int replica) {
        for (Progress follower : followers) {
            if (follower.replica == replica) {
                return follower;
            }
        }
        return null;
    }
}
