package dev.stillframe.core.group.consensus;

import dev.stillframe.core.group.log.Entries;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Leads for one term: replicates, commits, and lets returning replicas join. */
final class Leadership implements Role {
    private static final byte[] EMPTY = {};

    private final Handover handover;
    private final EagerFollowers thrift;
    private final RaftMember member;
    private final Entries entries;
    private final List<Progress> followers = new ArrayList<>();
    private final long firstIndex;
    private final long electedMicros;

    /** Elected by an operator's override, and not yet backed by a real quorum. */
    private boolean waived;

    /** Elected by replicas that had restarted, with the witnesses' word or an operator's. That covers no later restarts. */
    private boolean vouchedFor;

    /** The first entry that this leader made under an epoch. */
    private long markIndex;

    private long markedEpoch;

    Leadership(RaftMember member, boolean waived, boolean vouchedFor, boolean chosen) {
        this.member = member;
        this.entries = member.entries;
        this.waived = waived;
        this.vouchedFor = vouchedFor;
        this.electedMicros = member.nowMicros();
        regroup();
        this.thrift = new EagerFollowers(member, followers);
        this.handover = new Handover(member, followers, chosen);
        this.firstIndex = member.log.append(member.term(), EMPTY);
        this.markedEpoch = member.epoch();
        this.markIndex = firstIndex;
        member.expectJoin(member.self, member.standing(), firstIndex);
    }

    /** Takes on the replicas that the group has gained, and lets go of those that it has lost. */
    void regroup() {
        followers.removeIf(follower -> follower.replica >= member.replicas());
        for (int replica = 0; replica < member.replicas(); replica++) {
            if (replica != member.self && placeOf(replica) == followers.size()) {
                followers.add(new Progress(member, replica));
            }
        }
    }

    /** A majority of that epoch knows of it and holds all that earlier ones committed, so the next may begin. */
    long settledEpoch() {
        return member.commitIndex >= markIndex && !waived ? markedEpoch : -1;
    }

    private int placeOf(int replica) {
        return replica < member.self ? replica : replica - 1;
    }

    Progress follower(int replica) {
        return followers.get(placeOf(replica));
    }

    @Override
    public int leader() {
        return member.self;
    }

    @Override
    public boolean isLoyal() {
        return true;
    }

    @Override
    public boolean hasExpired() {
        return handover.hasGivenUp()
                || (member.nowMicros() - electedMicros >= Timing.QUORUM_MICROS && !suffices(alive()));
    }

    boolean isAmplyBacked() {
        return alive().isAmple();
    }

    private Quorum alive() {
        Quorum alive = new Quorum(member.voting());
        alive.add(member.self, member.standing());
        for (Progress follower : followers) {
            if (follower.isAlive()) {
                alive.add(follower.replica, follower.standing());
            }
        }
        return alive;
    }

    /** Whether a turn now would do nothing for a follower that has just acknowledged, which a later one would not. */
    boolean owesNothingTo(int replica) {
        return !handover.isUnderWay() && follower(replica).isContent(thrift.isPrompt(replica));
    }

    /** Of the followers for which the log is being kept, the one that has waited longest. */
    @Nullable
    Laggard laggard() {
        Laggard first = null;
        for (Progress follower : followers) {
            Laggard next = follower.asLaggard();
            first = first == null || (next != null && next.sinceMicros() < first.sinceMicros()) ? next : first;
        }
        return first;
    }

    /** The last entry that the log may drop, as far as its laggards go. */
    long droppableIndex() {
        return followers.stream()
                .filter(follower -> follower.asLaggard() != null)
                .mapToLong(Progress::matchIndex)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    boolean shed(IntPredicate hasTime) {
        return handover.shed(hasTime);
    }

    void passOn() {
        handover.passOn();
    }

    void insistOn(int named) {
        thrift.insistOn(named);
    }

    boolean acceptsProposals() {
        return !handover.isUnderWay()
                && !member.isAbstaining()
                && entries.bytesBetween(member.commitIndex, entries.lastIndex()) < member.budget.uncommittedBytes();
    }

    /** Commits what a quorum holds, which need not include this replica: its own disk holds nobody up. */
    void commit() {
        commitIfHeld(member.log.durableIndex());
        for (Progress follower : followers) {
            commitIfHeld(follower.matchIndex());
        }
        if (member.standing() != Standing.JOINED
                && Math.min(member.commitIndex, member.log.durableIndex()) >= firstIndex) {
            member.expectJoin(member.self, member.standing(), firstIndex);
            member.join();
        }
    }

    private void commitIfHeld(long index) {
        if (index < firstIndex || index <= member.commitIndex) {
            return;
        }
        Quorum holders = holdersOf(index, 0);
        if (suffices(holders)) {
            Invariant.check(entries.termAt(index) == member.term(), "a leader commits only by entries of its own term");
            member.commitIndex = index;
            waived &= !holders.isReached();
        }
    }

    /** The last committed entry that a majority has synced, not counting some replicas, with a bit for each. */
    long commitIndexWithout(int replicas) {
        long last = 0;
        for (int replica = 0; replica < member.voting(); replica++) {
            long index = replica == member.self
                    ? member.log.durableIndex()
                    : follower(replica).matchIndex();
            last = index > last && holdersOf(index, replicas).isAmple() ? index : last;
        }
        return Math.min(last, member.commitIndex);
    }

    private Quorum holdersOf(long index, int without) {
        Quorum holders = new Quorum(member.voting());
        if (member.log.durableIndex() >= index && (without & 1 << member.self) == 0) {
            holders.add(member.self, member.standing());
        }
        for (Progress follower : followers) {
            if (follower.matchIndex() >= index && (without & 1 << follower.replica) == 0) {
                holders.add(follower.replica, follower.standing());
            }
        }
        return holders;
    }

    private boolean suffices(Quorum quorum) {
        return (quorum.isReached() && (vouchedFor || !quorum.mayHaveGoneBack())) || (waived && quorum.isMajority());
    }

    @Override
    public long turn() {
        commit();
        vouchedFor = vouchedFor && !isAmplyBacked();
        handover.turn();
        if (markedEpoch != member.epoch() && !handover.isUnderWay()) {
            markedEpoch = member.epoch();
            markIndex = member.log.append(member.term(), EMPTY);
        }
        long heldByAll = Math.min(member.commitIndex, member.log.durableIndex());
        for (Progress follower : followers) {
            heldByAll = Math.min(heldByAll, follower.matchIndex());
        }
        member.log.noteHeldByAll(heldByAll);
        boolean heartbeatsDue = false;
        for (Progress follower : followers) {
            heartbeatsDue |= follower.isHeartbeatDue();
            if (follower.joinIndex() > entries.lastIndex() && !handover.isUnderWay()) {
                member.log.append(member.term(), EMPTY);
            }
        }
        long nextMicros = thrift.turn();
        for (Progress follower : followers) {
            nextMicros = Math.min(
                    nextMicros,
                    follower.turn(
                            heartbeatsDue,
                            handover.isUnderWay() || thrift.isPrompt(follower.replica),
                            member.busy && thrift.isChosen(follower.replica)));
        }
        return nextMicros;
    }

    @Override
    public String waitingFor() {
        return "it leads, but cannot commit until more replicas have its first entry; missing: "
                + member.names(replica -> (replica == member.self
                                ? member.log.durableIndex()
                                : follower(replica).matchIndex())
                        < firstIndex);
    }
}
