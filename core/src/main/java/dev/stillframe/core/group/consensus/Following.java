package dev.stillframe.core.group.consensus;

import dev.stillframe.core.group.consensus.Message.Ack;
import dev.stillframe.core.group.consensus.Message.Append;
import dev.stillframe.core.group.consensus.Message.Rejection;
import dev.stillframe.core.group.log.Entries;
import dev.stillframe.core.group.log.Slice;

/** Copies one leader's log, or waits to hear of a leader. */
final class Following implements Role {
    private static final long NEVER = Long.MAX_VALUE;

    private final RaftMember member;
    private final Entries entries;
    private final int leader;

    private long expiresMicros;
    private long loyalUntilMicros;
    private long suspectUntilMicros;

    /** When the leader's last append came, unless it has campaigned since. */
    private long heardMicros = NEVER;

    /** When the leader's next append is due, and the replica's grace as it was at the last. */
    private long dueMicros = NEVER;

    private long graceMicros;

    private long round;

    /** The log is known to be the leader's up to here, though perhaps not yet synced. */
    private long matchIndex;

    private long ackedIndex;
    private long ackDueMicros = NEVER;
    private boolean needsCheckpoint;
    private boolean diverged;
    private boolean shunned;

    Following(RaftMember member, int leader, long waitMicros) {
        this.member = member;
        this.entries = member.entries;
        this.leader = leader;
        this.graceMicros = member.graceMicros();
        postpone(waitMicros);
    }

    @Override
    public int leader() {
        return leader;
    }

    @Override
    public boolean isLoyal() {
        return loyalUntilMicros != 0 && member.nowMicros() < loyalUntilMicros + addedGraceMicros();
    }

    @Override
    public boolean hasExpired() {
        return member.nowMicros() >= expiresMicros + addedGraceMicros();
    }

    /** A replica that has just woken late may have been stalled together with its leader. */
    private long addedGraceMicros() {
        return Math.max(0, member.graceMicros() - graceMicros);
    }

    /** Hears that the wait for the leader's next append is over, whether or not that has come. */
    void endWait() {
        member.notePeerWasLate(Math.min(member.nowMicros() - dueMicros, graceMicros));
    }

    /** Puts off campaigning for at least {@code waitMicros}, and then until this replica's place in the line. A doubted one comes last. */
    void postpone(long waitMicros) {
        int rank = member.rank(member.self);
        int ahead = leader != RaftMember.NOBODY && member.rank(leader) < rank ? rank - 1 : rank;
        ahead += member.isDoubted(member.self) ? member.voting() : 0;
        expiresMicros = Math.max(
                expiresMicros,
                member.nowMicros() + waitMicros + ahead * (Timing.STAGGER_MICROS + member.shortAllowanceMicros()));
    }

    /** The link to the leader broke, or it has stopped leading. If the leader lives, the other followers stay loyal and nothing comes of this. */
    void suspectLeader() {
        if (isLoyal()) {
            campaignSoon();
            // What a dead leader sent may still be arriving.
            suspectUntilMicros = member.nowMicros() + Timing.HEARTBEAT_MICROS / 2;
        }
    }

    /** The leader is ill, and is treated as if its link had broken. */
    void shunLeader() {
        dueMicros = NEVER;
        heardMicros = NEVER;
        member.forgetPeersLateness();
        if (!shunned) {
            shunned = true;
            giveUpLeader();
        }
    }

    /** Campaigns in its turn, however late its own turns have been. */
    void giveUpLeader() {
        graceMicros = member.graceMicros();
        campaignSoon();
    }

    private void campaignSoon() {
        loyalUntilMicros = 0;
        expiresMicros = 0;
        postpone(Timing.STAGGER_MICROS / 3);
    }

    void renewLoyalty(Append append) {
        long now = member.nowMicros();
        if (now >= suspectUntilMicros) {
            endWait();
            shunned = false;
            long gapMicros =
                    append.patienceMicros() + (append.brisk() ? Timing.HEARTBEAT_MICROS : Timing.IDLE_HEARTBEAT_MICROS);
            dueMicros = now + gapMicros;
            graceMicros = member.graceMicros();
            long waitMicros = gapMicros
                    + (append.brisk() || member.busy ? graceMicros : Math.max(graceMicros, Timing.CALM_GRACE_MICROS));
            loyalUntilMicros = now + waitMicros - Timing.DOUBT_MICROS;
            expiresMicros = 0;
            postpone(waitMicros);
        }
    }

    /** The leader's heartbeats are behind a batch that is still arriving. It hears in turn that this replica lives. */
    void hearBytes() {
        long now = member.nowMicros();
        if (heardMicros != NEVER && now >= suspectUntilMicros && member.forbearance.admit(heardMicros, now)) {
            long waitMicros = Timing.ELECTION_MICROS + Timing.ARRIVAL_MICROS + member.allowanceMicros();
            loyalUntilMicros = Math.max(loyalUntilMicros, now + waitMicros - Timing.DOUBT_MICROS);
            postpone(waitMicros);
            // Votes would wait on a shared link too, so its delays count. One group's large batch says nothing of the
            // next.
            dueMicros = member.isHeld() ? dueMicros : NEVER;
            ackDueMicros = now;
        }
    }

    /** A replica that campaigns does not lead, whatever else it is sending. */
    void hearCandidate(int candidate) {
        if (candidate == leader) {
            heardMicros = NEVER;
            suspectLeader();
        }
    }

    void receive(Append append) {
        heardMicros = member.nowMicros();
        if (member.full) {
            return;
        }
        round = Math.max(round, append.round());
        Slice slice = append.slice();
        if (entries.holds(slice.previousIndex(), slice.previousTerm())) {
            accept(append);
        } else if (mayHaveDropped(slice.previousIndex(), slice.previousTerm())) {
            reject(append, member.commitIndex, member.term());
        } else if (slice.previousIndex() <= member.commitIndex) {
            diverged = true;
        } else {
            long index = Math.max(member.commitIndex, entries.lastAtMost(slice.previousIndex(), slice.previousTerm()));
            reject(append, index, entries.termAt(index));
            if (append.compacted()) {
                needsCheckpoint = true;
                member.events.needsCheckpoint(slice.previousIndex());
            }
        }
    }

    /** Terms never fall along a log. So an entry before its start, but of a later term, is of another history. */
    private boolean mayHaveDropped(long index, long term) {
        return index < entries.startIndex() && term <= entries.termAt(entries.startIndex());
    }

    private void accept(Append append) {
        Slice slice = append.slice();
        int known = 0;
        while (known < slice.size() && entries.holds(slice.previousIndex() + known + 1, slice.terms()[known])) {
            known++;
        }
        long firstNew = slice.previousIndex() + known + 1;
        boolean replaces = known < slice.size() && firstNew <= entries.lastIndex();
        if (replaces && firstNew <= Math.max(member.commitIndex, matchIndex)) {
            diverged = true;
            return;
        }
        if (replaces) {
            Invariant.check(firstNew > member.commitIndex, "no committed entry is replaced");
            member.log.dropAfter(firstNew - 1);
        }
        for (int i = known; i < slice.size(); i++) {
            member.log.append(slice.terms()[i], slice.payloads()[i]);
        }
        needsCheckpoint = false;
        diverged = false;
        matchIndex = Math.max(matchIndex, slice.lastIndex());
        member.commitIndex = Math.max(member.commitIndex, Math.min(append.commitIndex(), matchIndex));
        if (append.welcome() == member.nonce()) {
            member.join();
        }
        // New entries are answered by their sync. If that is slow, the leader still hears that this replica lives.
        long delayMicros = known < slice.size() ? Timing.HEARTBEAT_MICROS : 0;
        ackDueMicros = Math.min(ackDueMicros, member.nowMicros() + delayMicros);
        if (replaces) {
            member.events.truncated(firstNew);
        }
    }

    private void reject(Append append, long maxIndex, long maxTerm) {
        member.send(leader, new Rejection(member.term(), member.receipt(append.round()), maxIndex, maxTerm));
    }

    @Override
    public long turn() {
        long index = Math.min(matchIndex, member.log.durableIndex());
        if (index > ackedIndex || member.nowMicros() >= ackDueMicros) {
            Invariant.check(index <= entries.lastIndex(), "only entries that the log holds are acknowledged");
            member.send(leader, new Ack(member.term(), member.receipt(round), index));
            ackedIndex = index;
            ackDueMicros = NEVER;
        }
        return Math.min(expiresMicros + addedGraceMicros(), ackDueMicros);
    }

    boolean hasDiverged() {
        return diverged;
    }

    @Override
    public String waitingFor() {
        if (leader == RaftMember.NOBODY) {
            return member.isAbstaining()
                    ? "it is waiting for another replica to lead"
                    : "it is waiting for an election";
        }
        if (diverged) {
            return "it holds committed entries that the leader " + member.name(leader)
                    + " lacks, as after a forced election; move its data folder away and start it again";
        }
        return needsCheckpoint
                ? "it is catching up from a checkpoint, since the log of " + member.name(leader)
                        + " does not reach back far enough"
                : "it is catching up with " + member.name(leader)
                        + (member.standing().remembers() ? "" : ", and counts toward no majority until then");
    }
}
