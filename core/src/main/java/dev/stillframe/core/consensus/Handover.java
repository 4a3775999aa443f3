package dev.stillframe.core.consensus;

import dev.stillframe.core.consensus.Message.TakeOver;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides when a leader should pass on the lead, and does it: stop proposing, let all commit, then tell the heir. */
final class Handover {
    private static final int MAX_DOUBLINGS = 5;

    private final RaftMember member;
    private final List<Progress> followers;

    private boolean underWay;
    private int wanted = RaftMember.NOBODY;
    private long deadlineMicros;
    private long tellMicros;
    private int failures;
    private boolean givenUp;

    /** Since when the preferred replica has kept up, and no handover has failed. */
    private long steadySinceMicros;

    Handover(RaftMember member, List<Progress> followers) {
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
                && (replica != RaftMember.NOBODY || member.abstaining || best() != null)) {
            underWay = true;
            wanted = replica;
            deadlineMicros = member.nowMicros() + Timing.HANDOVER_MICROS;
        }
    }

    void turn() {
        long now = member.nowMicros();
        if (underWay && now >= deadlineMicros) {
            underWay = false;
            givenUp = member.abstaining;
            failures++;
            steadySinceMicros = now;
        }
        Progress preferred = find(member.preferred);
        if (preferred == null || preferred.readiness() != Readiness.WILLING) {
            steadySinceMicros = now;
        }
        long backOffMicros = Timing.HAND_BACK_MICROS << Math.min(failures, MAX_DOUBLINGS);
        if (member.abstaining || (isOutrunByFollowers() && (failures == 0 || now - deadlineMicros >= backOffMicros))) {
            begin(RaftMember.NOBODY);
        } else if (now - steadySinceMicros >= backOffMicros) {
            begin(member.preferred);
        }
        if (underWay && now >= tellMicros) {
            tellHeir();
        }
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
                .max(Comparator.comparing(Progress::readiness)
                        .thenComparingLong(Progress::matchIndex)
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
