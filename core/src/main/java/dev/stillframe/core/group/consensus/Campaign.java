package dev.stillframe.core.group.consensus;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.consensus.Message.Ballot;
import dev.stillframe.core.group.consensus.Message.VoteRequest;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gathers votes, or pre-votes, which change nobody's term and so can go on for as long as it takes. */
final class Campaign implements Role {
    private final RaftMember member;
    private final Waiver waiver;
    private final boolean preVote;
    private final long nonce;
    private final long startedMicros;
    private final long expiresMicros;
    private final @Nullable Ballot[] ballots;
    private long askMicros;
    private boolean hasLeapt;

    private Campaign(RaftMember member, Waiver waiver, boolean preVote, long expiresMicros) {
        this.member = member;
        this.waiver = waiver;
        this.preVote = preVote;
        this.nonce = member.drawNonce();
        this.startedMicros = member.nowMicros();
        this.expiresMicros = expiresMicros;
        this.ballots = new Ballot[Topology.MOST_REPLICAS];
    }

    static Campaign forPreVotes(RaftMember member, Waiver waiver) {
        return new Campaign(member, waiver, true, Long.MAX_VALUE);
    }

    /** Enters the next term, and votes for itself. Only a campaign that leaps may win at the price of committed entries. */
    static Campaign forVotes(RaftMember member, Waiver waiver, boolean leaps, long waitMicros) {
        Campaign campaign = new Campaign(member, waiver, false, member.nowMicros() + waitMicros);
        campaign.hasLeapt = leaps;
        long term = member.term() + (leaps ? Raft.TERMS_IN_ERA : 1);
        member.log.setVote(member.log.vote().atLeast(term).castFor(campaign.nonce));
        return campaign;
    }

    boolean isPreVote() {
        return preVote;
    }

    @Override
    public int leader() {
        return RaftMember.NOBODY;
    }

    @Override
    public boolean isLoyal() {
        return false;
    }

    @Override
    public boolean hasExpired() {
        // While its own vote is being written, the others are likely still writing theirs.
        return member.nowMicros() >= expiresMicros && member.log.isVoteDurable() && !isWon();
    }

    void receive(int replica, Ballot ballot) {
        if (ballot.campaign() == nonce) {
            ballots[replica] = ballot;
        }
    }

    /** Its ballot may be from a process that has a successor. It is asked again. */
    void forget(int replica) {
        ballots[replica] = null;
    }

    /** Whether the voters that back it may lack a committed entry. Empty disks that found a group have lost none. */
    boolean mayLoseEntries() {
        Quorum backers = backers();
        boolean founds = member.entries.lastIndex() == 0 && backers.isEveryone() && backers.isAllBlank();
        return !founds && !isSound();
    }

    /** Whether its backers hold every committed entry, unless most of their disks are old copies. */
    boolean isSound() {
        Quorum quorum = backers();
        return quorum.isAmple() || (quorum.isReached() && !mayBeOutdated() && isBackedBeyondTheVoters());
    }

    /** Whether only another group could tell that its backers have forgotten something. */
    boolean needsWitnesses() {
        return backers().mayHaveGoneBack();
    }

    /** Whether every voter backs it, so that no replica has a better log. */
    boolean isUnanimous() {
        return backers().isEveryone();
    }

    /** Whether it would have won, had not a majority lost its disks. */
    boolean lacksDisks() {
        return isUnanimous() && backers().mayHaveForgotten();
    }

    /** Whether it is still asking for pre-votes, though its log has all that a majority of whole disks have. */
    boolean isBackedByWholeDisks() {
        return preVote && !backers().mayHaveForgotten();
    }

    private Quorum backers() {
        Quorum quorum = new Quorum(member.voting());
        quorum.add(member.self, member.standing());
        for (int replica = 0; replica < member.voting(); replica++) {
            Ballot ballot = ballots[replica];
            if (ballot != null && ballot.granted()) {
                quorum.add(replica, ballot.standing());
            }
        }
        return quorum;
    }

    boolean isWon() {
        Quorum quorum = backers();
        boolean refused = hasRefused(member.firstWithoutVote());
        for (int replica = 0; replica < member.voting(); replica++) {
            refused |= hasRefused(replica);
        }
        // An override may lose entries, so it first gives any replica with a better log the time to object.
        boolean unopposed = !preVote
                || (!refused && (quorum.isEveryone() || member.nowMicros() - startedMicros >= Timing.ELECTION_MICROS));
        // Empty disks found a group only if there is no other disk, as at a first start.
        boolean founded = member.entries.lastIndex() > 0 || quorum.isEveryone();
        return (preVote || (member.log.isVoteDurable() && (hasLeapt || !mayLoseEntries())))
                && ((isSound() && (!needsWitnesses() || waiver.isActive() || member.events.isVouchedFor()))
                        || (waiver.isActive() && quorum.isMajority() && unopposed && founded));
    }

    /**
     * When an odd number of votes has become even, half of those that are left may lack a committed entry, and the other half
     * may have lost their disks. Only the replica whose vote was taken still has it then.
     */
    private boolean isBackedBeyondTheVoters() {
        int next = member.firstWithoutVote();
        return !preVote
                || next == RaftMember.NOBODY
                || next == member.self
                || (ballots[next] == null ? member.voting() % 2 == 1 : !hasRefused(next));
    }

    /**
     * One or two voters, of which one may have an old disk, cannot tell that their group has not given out more votes since.
     * The replicas that would have got those can, and an answer brings its sender's epoch.
     */
    private boolean mayBeOutdated() {
        return member.voting() <= 2
                && IntStream.range(0, member.voting()).anyMatch(voter -> standing(voter) != Standing.JOINED)
                && IntStream.range(member.voting(), asked())
                        .anyMatch(other -> other != member.self && ballots[other] == null);
    }

    /** The replicas below this number are asked. */
    private int asked() {
        if (!preVote) {
            return member.voting();
        }
        return member.voting() <= 2 ? member.replicas() : Math.min(member.replicas(), member.voting() + 1);
    }

    @Override
    public long turn() {
        if (member.nowMicros() >= askMicros) {
            boolean young = preVote && member.nowMicros() - startedMicros < Timing.DOUBT_MICROS;
            askMicros = member.nowMicros()
                    + (young ? Timing.ASK_SOON_MICROS : Timing.ASK_AGAIN_MICROS)
                    + member.shortAllowanceMicros();
            VoteRequest request = new VoteRequest(
                    member.term(),
                    nonce,
                    preVote,
                    waiver.isOrderedHere(),
                    member.entries.lastIndex(),
                    member.entries.lastTerm());
            for (int replica = 0; replica < asked(); replica++) {
                if (replica != member.self) {
                    member.tellHeldByAll(replica);
                    member.send(replica, request);
                }
            }
        }
        return member.log.isVoteDurable() ? Math.min(askMicros, expiresMicros) : askMicros;
    }

    @Override
    public String waitingFor() {
        if (lacksDisks()) {
            return "it waits for the disks of " + member.names(each -> standing(each) == Standing.BLANK)
                    + ", which are empty or damaged or out of date, and may have held the only copies of some updates."
                    + " Put the disks back and restart those nodes. If they are gone, use `stillframe restore`"
                    + (member.entries.lastIndex() == 0
                            ? ""
                            : ", or give up those updates with `stillframe force-election " + member.name(member.self)
                                    + "`");
        }
        return "it is trying to elect a leader, which after restarts or lost disks takes more than a bare majority"
                + clause("no answer from", member.names(asked(), each -> each != member.self && ballots[each] == null))
                + clause("refused by", member.names(asked(), this::hasRefused))
                + clause("restarted:", member.names(each -> standing(each) == Standing.RETURNED))
                + clause("empty or damaged disk:", member.names(each -> standing(each) == Standing.BLANK));
    }

    private boolean hasRefused(int replica) {
        Ballot ballot = replica == RaftMember.NOBODY ? null : ballots[replica];
        return ballot != null && !ballot.granted();
    }

    private @Nullable Standing standing(int replica) {
        if (replica == member.self) {
            return member.standing();
        }
        Ballot ballot = ballots[replica];
        return ballot == null ? null : ballot.standing();
    }

    private static String clause(String label, String names) {
        return names.isEmpty() ? "" : "; " + label + " " + names;
    }
}
