package dev.stillframe.core.group.consensus;

import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.thread.Owner;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.log.Entries;
import dev.stillframe.core.group.log.Log;
import dev.stillframe.core.group.log.LogWriter;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.Host;
import java.io.IOException;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part in its group's consensus. Peers are numbered within the group. The replica's thread owns it, and
 * must call {@link #turn} after any other input, the end of a job on the log's worker included.
 */
public final class Raft {
    /** What consensus asks of its replica. */
    public interface Events {
        /** The message must be copied before this returns. */
        void send(int replica, Encoder message);

        /** The entries from this index on were replaced. None of them was committed. */
        void truncated(long firstRemovedIndex);

        /** The log alone cannot catch up: fetch a checkpoint and call {@link Raft#restore}. Repeats until then. */
        void needsCheckpoint(long atLeastIndex);

        /** The term or the known leader changed. */
        void leaderChanged();

        /** Whether other groups have confirmed that this log lacks nothing that they know of. */
        boolean isVouchedFor();

        /** Whether its peers can be told how far all have held the log, by which they know an old disk. */
        boolean judgesOwnDisks();

        /** Whether most of the group finds a replica's links far slower than its own now. No quorum depends on this. */
        boolean isIll(int replica);

        /** Whether it does, or did of late. */
        boolean isDoubted(int replica);
    }

    public static final int EVERY_FOLLOWER = -1;

    /** For {@link #putFirst}. */
    public static final int AS_PREFERRED = RaftMember.NOBODY;

    /** An election that may lose committed entries leaps this far, over the terms that the lost replicas may have used. */
    public static final long TERMS_IN_ERA = 1_000_000;

    private final Owner owner = Owner.current();
    private final RaftMember member;
    private final Entries entries;
    private final Election election;
    private final Runnable written = this::commitOwnWrite;
    private int knownVoting;

    /** What a checkpoint covers and the log still keeps for a laggard, or 0. */
    private long deferredIndex;

    private Raft(RaftMember member) {
        this.member = member;
        this.entries = member.entries;
        this.election = new Election(member);
        this.knownVoting = member.voting();
    }

    /** Writes the empty log of a new group. A disk that lacks one is blank. */
    public static void format(Disk disk, LogPosition base) throws IOException {
        Log.format(disk, base.index(), base.term());
    }

    /** Recovers the log that follows the newest valid checkpoint, or {@link LogPosition#ORIGIN}. Blocks. */
    public static Log.Opened recover(Settings settings, Host host, LogPosition base) throws IOException {
        long salt = host.random().nextLong();
        return Log.recover(host.disk(), LogWriter.of(host), base.index(), base.term(), salt, settings.isSoleVoter());
    }

    /** Goes on from the log that was recovered for that base. */
    public static Raft open(Settings settings, Host host, LogPosition base, Log.Opened log, Events events) {
        Budget budget = new Budget(settings);
        RaftMember member = new RaftMember(settings, host, log.own(budget.segmentBytes()), budget, events);
        member.commitIndex = base.index();
        return new Raft(member);
    }

    /** Takes exactly one message from {@code message}. Returns false if it calls for no turn, as most acknowledgements do. */
    public boolean receive(int replica, Decoder message) {
        owner.check();
        if (replica == member.self || replica < 0 || replica >= member.replicas()) {
            throw new MalformedException("a consensus message from " + replica + ", which is no peer");
        }
        member.readClock();
        Message taken = Message.read(message);
        long committed = member.commitIndex;
        if (taken instanceof Message.FromProcess wrapped) {
            member.batons.overhear(replica, wrapped);
        }
        if (!member.batons.isDeparting()) {
            election.receive(replica, taken);
        }
        Invariant.check(member.commitIndex >= committed, "no message undoes a commit");
        Message inner = taken instanceof Message.FromProcess wrapped ? wrapped.message() : taken;
        return !(inner instanceof Message.Ack
                && member.commitIndex == committed
                && election.role() instanceof Leadership leadership
                && leadership.owesNothingTo(replica));
    }

    /** A hint that a peer may have died, which spares the wait for a dead leader's silence. */
    public void linkDown(int replica) {
        member.readClock();
        if (election.role() instanceof Following following && following.leader() == replica) {
            following.suspectLeader();
        } else if (election.role() instanceof Leadership leadership
                && replica != member.self
                && replica < member.replicas()) {
            leadership.follower(replica).linkDown();
        }
    }

    /** A hint that its leader's process is silent, and that another group has replaced it. */
    public void giveUpLeader() {
        member.readClock();
        if (election.role() instanceof Following following) {
            following.giveUpLeader();
        }
    }

    /** A hint that a peer lives, though a batch of its own is taking long to arrive. It calls for a turn. */
    public void arriving(int replica) {
        member.readClock();
        if (election.role() instanceof Following following && following.leader() == replica) {
            following.hearBytes();
        } else if (election.role() instanceof Leadership leadership
                && replica != member.self
                && replica < member.replicas()) {
            leadership.follower(replica).hearBytes();
        }
    }

    /** Runs timers, sends what is due and starts a write. Returns the microseconds until it next needs a turn. */
    public long turn() {
        owner.check();
        member.readClock();
        long nextMicros = member.batons.turn();
        if (!member.batons.isDeparting()) {
            nextMicros = Math.min(nextMicros, election.turn());
        }
        Invariant.check(
                entries.startIndex() <= member.commitIndex && member.commitIndex <= entries.lastIndex(),
                "the log drops only what is committed, and holds all of that");
        Invariant.check(entries.lastTerm() <= term(), "no entry is from a later term than the replica's");
        if (deferredIndex > 0 && laggard() == null) {
            compact(deferredIndex);
        }
        member.flush(written);
        long sleepMicros = Math.clamp(nextMicros - member.nowMicros(), 0, Timing.MAX_SLEEP_MICROS);
        member.expectTurnIn(sleepMicros);
        return sleepMicros;
    }

    /** Appends an entry to the leader's log and returns its index. The payload must never change afterwards. */
    public long propose(byte[] payload) {
        owner.check();
        if (!isLeader()) {
            throw new IllegalStateException("only the leader proposes");
        }
        if (payload.length == 0) {
            throw new IllegalArgumentException("empty entries are reserved for consensus");
        }
        return member.log.append(term(), payload);
    }

    public boolean isLeader() {
        return election.role() instanceof Leadership;
    }

    /** The leader as far as this replica knows, or -1. */
    public int leader() {
        return election.role().leader();
    }

    public long term() {
        return member.term();
    }

    /**
     * Whether this replica has held all that its group had committed when it started, and its disk has lost any mark of damage.
     * Only then can the group spare another disk.
     */
    public boolean joined() {
        return member.standing() == Standing.JOINED && !member.log.isBlankOnDisk();
    }

    /** Whether it leads, is not handing over, and has room in its uncommitted tail. */
    public boolean acceptsProposals() {
        return election.role() instanceof Leadership leadership && leadership.acceptsProposals();
    }

    public long firstIndex() {
        return entries.startIndex() + 1;
    }

    /** Includes entries that are not yet synced. */
    public long lastIndex() {
        return entries.lastIndex();
    }

    /** What the entries that it holds in memory take of the heap. */
    public long logBytes() {
        return entries.heapBytes();
    }

    public long commitIndex() {
        return member.commitIndex;
    }

    /** For an index from {@code firstIndex() - 1} to {@code lastIndex()}. */
    public long termAt(long index) {
        return entries.termAt(index);
    }

    /** Empty for the entries that open a term or let a replica join. Must not be changed. */
    public byte[] payload(long index) {
        return entries.payload(index);
    }

    /**
     * Goes on from a durable checkpoint, keeping the log if it matches there. A checkpoint from before {@code
     * firstIndex() - 1} costs the replica its log, and so makes it blank.
     */
    public void restore(LogPosition checkpoint) {
        member.readClock();
        deferredIndex = 0;
        if (entries.holds(checkpoint.index(), checkpoint.term())) {
            member.commitIndex = Math.max(member.commitIndex, checkpoint.index());
            compact(checkpoint.index());
            return;
        }
        boolean losesCommitted = checkpoint.index() <= member.commitIndex;
        member.log.reset(checkpoint.index(), checkpoint.term());
        member.commitIndex = checkpoint.index();
        if (losesCommitted) {
            member.becomeBlank();
        }
        if (losesCommitted || !(election.role() instanceof Following)) {
            election.standBy();
        }
        election.observeTerm(checkpoint.term());
    }

    /** A durable checkpoint covers {@code index}: drops the entries up to it, but for a tail for slow followers, and what a {@link #laggard} needs. */
    public void compact(long index) {
        long droppable = election.role() instanceof Leadership leadership ? leadership.droppableIndex() : index;
        deferredIndex = droppable < index ? index : 0;
        member.log.compact(Math.min(Math.min(index, droppable), member.commitIndex), member.budget.tailBytes());
    }

    /** The follower for which this leader has kept its log the longest, if there is one. */
    public @Nullable Laggard laggard() {
        return election.role() instanceof Leadership leadership ? leadership.laggard() : null;
    }

    /**
     * Names the followers, with a bit for each, that this leader sends each entry at once. It adds as many as a quorum needs, and
     * sends the others several entries at a time.
     */
    public void insistOn(int followers) {
        if (election.role() instanceof Leadership leadership) {
            leadership.insistOn(followers);
        }
    }

    /** Those of some followers, with a bit for each, that have a vote, answer this leader and keep up with its log. */
    public int fitAmong(int followers) {
        int fit = 0;
        if (followers != 0 && election.role() instanceof Leadership leadership) {
            for (int replica = 0; replica < member.voting(); replica++) {
                if ((followers & 1 << replica) != 0
                        && replica != member.self
                        && leadership.follower(replica).readiness() != Readiness.UNAVAILABLE) {
                    fit |= 1 << replica;
                }
            }
        }
        return fit;
    }

    /** Says whether entries should follow one another closely. If so, a silent leader is replaced sooner. */
    public void expectEntries(boolean busy) {
        member.busy = busy;
    }

    /** Puts a replica at the head of the line to lead. The line orders elections and handovers, and no quorum depends on it. */
    public void putFirst(int replica) {
        member.head = replica;
    }

    /** The voter that is next in line, or after the last the first. */
    public int after(int replica) {
        return member.after(replica);
    }

    /** The replicas that come before this one in line, with a bit for each. */
    public int ahead() {
        int ahead = 0;
        for (int replica = 0; replica < member.voting(); replica++) {
            ahead |= member.rank(replica) < member.rank(member.self) ? 1 << replica : 0;
        }
        return ahead;
    }

    /** While on, it does not hand the lead back to the usual replica, which may be too cold for it, or late to reach the timekeepers. */
    public void keepLead(boolean on) {
        member.keepsLead = on;
    }

    /** While on, it takes no entries. To its leader that is as if they were lost on the way. */
    public void ignoreEntries(boolean on) {
        member.full = on;
    }

    /** While on, it hands the lead to any replica that can take it, and is not handed it. */
    public void noteHungDisk(boolean on) {
        member.hung = on;
    }

    /** For a while, declines to be handed the lead, unless no other replica can take it. A shared node's leaders see for themselves whether it has room. */
    public void decline() {
        member.becomeReluctant(
                member.isHeld()
                        ? Timing.BRIEF_RELUCTANCE_MICROS
                        : isLeader() ? Timing.LEADERS_RELUCTANCE_MICROS : Timing.RELUCTANCE_MICROS);
    }

    /** The same, for a caller that says so again for as long as its reason lasts. */
    public void declineBriefly() {
        member.becomeReluctant(Timing.BRIEF_RELUCTANCE_MICROS);
    }

    /** Begins to hand the lead to a follower that has time for it. Returns false if it does not lead, or there is none. */
    public boolean shedLead(IntPredicate hasTime) {
        member.readClock();
        return election.role() instanceof Leadership leadership && leadership.shed(hasTime);
    }

    /** Begins to hand the lead to any follower that is willing, though that may be busy or a reader. */
    public void passLeadOn() {
        member.readClock();
        if (election.role() instanceof Leadership leadership) {
            leadership.passOn();
        }
    }

    /** While on, it gives up the lead and campaigns only to pass on entries that others lack, but still votes and acknowledges. */
    public void abstain(boolean on) {
        member.abstain(on);
    }

    /** The last step of a clean stop. It takes no more part in its group, and {@linkplain Batons leaves its vote} to its next start. */
    public void depart() {
        member.readClock();
        member.batons.depart();
        if (member.batons.isDeparting()) {
            election.standBy();
        }
    }

    /** After {@link #depart}: whether its baton is with a peer, or will not be. */
    public boolean mayExit() {
        return member.batons.mayExit();
    }

    /**
     * An operator's override for a group without a leader: lets any majority elect one, joined or not. It loses
     * acknowledged entries if only the absent replicas hold them. A leader only takes it as {@linkplain #hasConsent consent}.
     */
    public void forceElection() {
        member.readClock();
        election.force();
    }

    /** Whether an operator has just agreed to the loss of whatever the group has forgotten. */
    public boolean hasConsent() {
        return election.waiver.hasConsent();
    }

    /** The group serves, and a later loss needs another consent. */
    public void endConsent() {
        election.waiver.endConsent();
    }

    /** Whether all voters back its campaign, but so many have restarted that it must be {@linkplain Events#isVouchedFor vouched for}. */
    public boolean needsWitnesses() {
        return election.role() instanceof Campaign campaign && campaign.isUnanimous() && campaign.needsWitnesses();
    }

    /** Whether a majority whose disks look whole backs its campaign, which after a restart is not enough to elect it. */
    public boolean isBackedByWholeDisks() {
        return election.role() instanceof Campaign campaign && campaign.isBackedByWholeDisks();
    }

    /** Whether all voters back its campaign, but too many of their disks are empty or damaged. */
    public boolean lacksDisks() {
        return election.role() instanceof Campaign campaign && campaign.lacksDisks();
    }

    /**
     * As the leader, asks for the next term at once. It does nothing while too few replicas have joined to elect it.
     *
     * @param leaps whether to ask for one of the next era, as an election that may lose entries does
     */
    public void standAgain(boolean leaps) {
        member.readClock();
        election.standAgain(leaps);
    }

    /** Hears that a running peer has answered. It sent its epoch first, so a sole replica need listen for no other. */
    public void confirmEpoch() {
        election.stopListening();
    }

    /** Hears that some node is introducing itself, which a sole replica that is still listening must wait for. */
    public void expectCaller() {
        member.readClock();
        election.listenOn();
    }

    /** Hears of a term from outside the group. After a forced election, no replica may remember that it was used. */
    public void hearOfTerm(long term) {
        if (term > term() && (isLeader() || leader() < 0) && !member.batons.isDeparting()) {
            member.readClock();
            election.hearOfLeader(term);
        }
    }

    /** Hears that the settings have a new topology. */
    public void regroup() {
        member.readClock();
        if (knownVoting > 1 && member.replicas() == 1 && member.standing() != Standing.JOINED) {
            // The others left only after it had led alone. Its disk has forgotten that, and they may be back by now.
            member.becomeBlank();
        }
        knownVoting = member.voting();
        if (election.role() instanceof Leadership leadership) {
            leadership.regroup();
        } else if (leader() >= member.replicas()) {
            election.standBy();
        }
    }

    /** The epoch under which it has committed an entry, if it leads, or else -1. */
    public long settledEpoch() {
        return election.role() instanceof Leadership leadership ? leadership.settledEpoch() : -1;
    }

    /** Whether its disk was found empty or damaged, and it has not joined since. */
    public boolean isBlank() {
        return member.standing() == Standing.BLANK;
    }

    /** As the leader: the last committed entry that a majority has synced, not counting some replicas, with a bit for each. */
    public long commitIndexWithout(int replicas) {
        return election.role() instanceof Leadership leadership ? leadership.commitIndexWithout(replicas) : 0;
    }

    /** The last entry that its own disk has synced. */
    public long durableIndex() {
        return member.log.durableIndex();
    }

    /** Whether its disk was empty at its start, and it has had no entry since. */
    public boolean isEmpty() {
        return isBlank() && entries.lastIndex() == 0;
    }

    /** Why there is no leader, or why this replica has not joined. Null if all is well. */
    public @Nullable String waitingFor() {
        Role role = election.role();
        boolean diverged = role instanceof Following following && following.hasDiverged();
        return joined() && role.leader() != RaftMember.NOBODY && !diverged ? null : role.waitingFor();
    }

    private void commitOwnWrite() {
        if (election.role() instanceof Leadership leadership) {
            leadership.commit();
        }
    }
}
