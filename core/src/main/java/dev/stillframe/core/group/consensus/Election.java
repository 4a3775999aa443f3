package dev.stillframe.core.group.consensus;

import dev.stillframe.core.group.consensus.Message.Ack;
import dev.stillframe.core.group.consensus.Message.Append;
import dev.stillframe.core.group.consensus.Message.Ballot;
import dev.stillframe.core.group.consensus.Message.FromProcess;
import dev.stillframe.core.group.consensus.Message.HeldByAll;
import dev.stillframe.core.group.consensus.Message.Rejection;
import dev.stillframe.core.group.consensus.Message.TakeOver;
import dev.stillframe.core.group.consensus.Message.VoteRequest;
import dev.stillframe.core.group.log.Vote;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves a replica from term to term and from role to role, casts its votes, and passes other messages to its role. */
final class Election {
    private static final Logger LOG = LoggerFactory.getLogger(Election.class);
    private static final int MAX_DOUBLINGS = 5;

    final Waiver waiver;

    private final RaftMember member;
    private final Shunning shunning;
    private Role role;

    /** Until a running peer answers, or the first role ends. */
    private boolean listening;

    /** From when it campaigns even without a vote, because candidates lack some of its log and no leader has come. */
    private long standInMicros = Long.MAX_VALUE;

    private long announcedTerm;

    /** The term for which its leader has told it to campaign. */
    private long chosenTerm;

    /** Campaigns that this replica has run or voted in since it last knew a leader. */
    private int fruitlessCampaigns;

    /** It has made way for another's pre-vote. Only once a term, in case the other can send but not hear. */
    private boolean madeWay;

    /** The candidate that gets this term's vote once it is on disk. */
    private int owedBallot = RaftMember.NOBODY;

    /** The furthest that this term's leader has said it has committed. */
    private long leaderCommitIndex;

    private long leaderCommitTerm;

    Election(RaftMember member) {
        this.member = member;
        this.waiver = new Waiver(member);
        this.shunning = new Shunning(member);
        this.announcedTerm = member.term();
        this.listening = member.replicas() == 1 && member.entries.lastIndex() > 0;
        this.role = new Following(member, RaftMember.NOBODY, firstWaitMicros());
    }

    /** A disk from when its group had one replica names no peer to ask. If there are any by now, they are calling it. */
    private long firstWaitMicros() {
        if (listening) {
            return Timing.ALONE_MICROS;
        }
        return member.self == member.preferred() ? 0 : Timing.ELECTION_MICROS;
    }

    void stopListening() {
        if (listening) {
            become(new Following(member, RaftMember.NOBODY, 0));
        }
    }

    /** A node that has just started may take seconds over its first handshake. */
    void listenOn() {
        if (listening && member.nowMicros() < Timing.LONGEST_ALONE_MICROS) {
            postponeCampaign(Timing.QUORUM_MICROS);
        }
    }

    Role role() {
        return role;
    }

    void receive(int from, Message message) {
        if (member.log.isUnused() && !admitAsFounder(message)) {
            return;
        }
        observeTerm(message.term());
        boolean current = message.term() == member.term();
        switch (message) {
            case FromProcess wrapped -> receive(from, wrapped);
            case BatonMessage passing -> member.batons.receive(from, passing);
            case Append append
            when current -> {
                if (!shunning.shuns(from)) {
                    follow(from, append);
                }
            }
            // A ballot for no campaign: it tells a deposed leader the term, and can be mistaken for nothing else.
            case Append _ -> answer(from, Vote.NOBODY, false);
            case Ack ack -> {
                if (current && role instanceof Leadership leadership) {
                    leadership.follower(from).receive(ack);
                    leadership.commit();
                }
            }
            case Rejection rejection -> {
                if (current && role instanceof Leadership leadership) {
                    leadership.follower(from).receive(rejection);
                }
            }
            case VoteRequest request when !current -> answer(from, request.campaign(), false);
            case VoteRequest request when request.preVote() -> preVote(from, request);
            case VoteRequest request -> vote(from, request);
            case Ballot ballot -> {
                if (current && role instanceof Campaign campaign) {
                    campaign.receive(from, ballot);
                }
            }
            case HeldByAll held -> member.receive(held);
            case TakeOver _ -> {
                if (current && role.leader() == from && !member.isAbstaining()) {
                    campaign(false);
                    chosenTerm = member.term();
                }
            }
        }
    }

    /**
     * A group's first leader needs every vote. So if there has been one, a disk that has never voted is a copy from before that, and is
     * blank. Until it can tell, it stores no later term, which would hide from its next start that it has never voted.
     */
    private boolean admitAsFounder(Message message) {
        Message inner = message instanceof FromProcess wrapped ? wrapped.message() : message;
        if (inner instanceof Append
                || (inner instanceof VoteRequest request
                        && member.compareLog(request.lastIndex(), request.lastTerm()) > 0)) {
            member.becomeBlank();
            return true;
        }
        return inner instanceof VoteRequest || inner.term() <= member.term();
    }

    /** Some node has seen a leader of that term. */
    void hearOfLeader(long term) {
        if (member.log.isUnused()) {
            member.becomeBlank();
        }
        observeTerm(term);
    }

    /** A process that has a successor is not listened to, but told so. It then has to join again, as an old disk does. */
    private void receive(int from, FromProcess wrapped) {
        for (int replica = 0; replica < wrapped.joins().size(); replica++) {
            if (member.joins.note(replica, wrapped.joins().get(replica)) && role instanceof Campaign campaign) {
                campaign.forget(replica);
            }
        }
        if (member.hasSuccessor()) {
            LOG.warn("another process has run as this replica since this one started. Stop whichever is not wanted");
            member.startOver();
            standBy();
        }
        if (wrapped.joined() != null && member.joins.hasSuccessor(from, wrapped.joined())) {
            answer(from, Vote.NOBODY, false);
        } else {
            receive(from, wrapped.message());
        }
    }

    void observeTerm(long term) {
        if (term > member.term()) {
            member.log.setVote(member.log.vote().atLeast(term));
            owedBallot = RaftMember.NOBODY;
            standBy();
        }
    }

    /** Gives up its role, and waits a little for a leader. */
    void standBy() {
        become(new Following(member, RaftMember.NOBODY, patienceMicros()));
    }

    /** Ends its term, if the group can surely elect a leader again. */
    void standAgain(boolean leaps) {
        if (role instanceof Leadership leadership && leadership.isAmplyBacked()) {
            campaign(leaps);
        }
    }

    void force() {
        if (role instanceof Leadership) {
            waiver.renewConsent();
        } else if (!role.isLoyal()) {
            waiver.order();
            become(Campaign.forPreVotes(member, waiver));
        }
    }

    /** Returns when it next needs a turn. */
    long turn() {
        if (owedBallot != RaftMember.NOBODY && member.log.isVoteDurable()) {
            grant(owedBallot, member.log.vote().campaign());
            owedBallot = RaftMember.NOBODY;
            postponeCampaign(Timing.CAMPAIGN_MICROS + patienceMicros());
        }
        shunIllLeader();
        boolean abstaining = member.isAbstaining() && !(member.mayStandIn() && member.nowMicros() >= standInMicros);
        boolean mayCampaign = !abstaining && !member.isDiskStalled() && member.log.isVoteDurable();
        if (role instanceof Campaign && abstaining) {
            standBy();
        } else if (role.hasExpired()) {
            if (mayCampaign && !(role instanceof Leadership)) {
                become(Campaign.forPreVotes(member, waiver));
            } else {
                standBy();
            }
        }
        if (role instanceof Campaign campaign && campaign.isWon()) {
            if (campaign.isPreVote()) {
                campaign(campaign.mayLoseEntries());
            } else {
                Invariant.check(
                        campaign.isSound() || waiver.isActive(), "an election that may lose entries needs consent");
                Invariant.check(member.log.isVoteDurable(), "a leader's vote for itself is on its disk");
                Invariant.check(
                        member.entries.lastTerm() < member.term(), "a term has no entry before its leader's first");
                become(new Leadership(
                        member, !campaign.isSound(), campaign.needsWitnesses(), member.term() == chosenTerm));
            }
        }
        if (role instanceof Leadership && waiver.hasConsent()) {
            // It may take any time to replay its log, and to find out what it has lost.
            waiver.renewConsent();
        }
        return role.turn();
    }

    private void shunIllLeader() {
        if (role.leader() != RaftMember.NOBODY && !member.isIll(role.leader())) {
            shunning.end();
        } else if (role instanceof Following following && shunning.shuns(following.leader())) {
            following.shunLeader();
        }
    }

    private void follow(int leader, Append append) {
        // One that a later append has overtaken may have been on its way for long, and is no sign that its sender
        // lives.
        boolean overtaken = append.term() == leaderCommitTerm && append.commitIndex() < leaderCommitIndex;
        if (!overtaken) {
            leaderCommitTerm = append.term();
            leaderCommitIndex = append.commitIndex();
        }
        if (role.leader() == RaftMember.NOBODY && !overtaken) {
            become(new Following(member, leader, Timing.ELECTION_MICROS));
        }
        if (role instanceof Following following && following.leader() == leader) {
            if (!overtaken) {
                following.renewLoyalty(append);
            }
            following.receive(append);
        }
    }

    private void preVote(int candidate, VoteRequest request) {
        shunIllLeader();
        if (role instanceof Following following) {
            following.hearCandidate(candidate);
        }
        if (request.override() && !role.isLoyal()) {
            waiver.hearOf();
        }
        int comparison = member.compareLog(request.lastIndex(), request.lastTerm());
        boolean voting = owedBallot != RaftMember.NOBODY || (role instanceof Campaign own && !own.isPreVote());
        boolean granted = comparison >= 0 && !role.isLoyal() && !voting && !shunning.shuns(candidate);
        answer(candidate, request.campaign(), granted);
        if (comparison < 0 && !role.isLoyal()) {
            standInMicros = Math.min(standInMicros, member.nowMicros() + Timing.STAND_IN_MICROS);
        }
        if (granted && !madeWay && !waiver.isActive()) {
            if (role instanceof Following) {
                madeWay = true;
                postponeCampaign(Timing.MAKE_WAY_MICROS + member.allowanceMicros());
            } else if (comparison > 0 || member.rank(candidate) < member.rank(member.self)) {
                madeWay = true;
                standBy();
            }
        }
    }

    private void vote(int candidate, VoteRequest request) {
        Vote vote = member.log.vote();
        boolean free = vote.campaign() == Vote.NOBODY && role.leader() == RaftMember.NOBODY;
        if (free && member.compareLog(request.lastIndex(), request.lastTerm()) >= 0) {
            member.log.setVote(vote.castFor(request.campaign()));
            fruitlessCampaigns++;
            owedBallot = candidate;
            standBy();
        } else if (vote.campaign() != request.campaign()) {
            answer(candidate, request.campaign(), false);
        } else if (member.log.isVoteDurable()) {
            grant(candidate, request.campaign());
        }
    }

    private void grant(int candidate, long campaign) {
        Invariant.check(
                member.log.isVoteDurable() && member.log.vote().campaign() == campaign,
                "a vote is on disk before it is given");
        answer(candidate, campaign, true);
    }

    private void answer(int candidate, long campaign, boolean granted) {
        member.send(candidate, new Ballot(member.term(), campaign, member.standing(), granted));
    }

    private void campaign(boolean leaps) {
        fruitlessCampaigns++;
        owedBallot = RaftMember.NOBODY;
        become(Campaign.forVotes(member, waiver, leaps, patienceMicros()));
    }

    private void postponeCampaign(long waitMicros) {
        if (role instanceof Following following) {
            following.postpone(waitMicros);
        }
    }

    /** Grows until it outlasts the slowest disks and links, and is random to break ties. */
    private long patienceMicros() {
        long micros = (Timing.CAMPAIGN_MICROS << Math.clamp(fruitlessCampaigns - 1L, 0, MAX_DOUBLINGS))
                + member.allowanceMicros();
        return micros + member.randomMicros(micros / 2);
    }

    private void become(Role next) {
        Invariant.check(member.term() >= announcedTerm, "terms only rise");
        boolean changed = next.leader() != role.leader() || member.term() != announcedTerm;
        if (role instanceof Following last) {
            last.endWait();
        }
        role = next;
        listening = false;
        announcedTerm = member.term();
        madeWay &= !changed;
        if (next.leader() != RaftMember.NOBODY) {
            fruitlessCampaigns = 0;
            standInMicros = Long.MAX_VALUE;
            waiver.end();
            member.forbearance.noteLeader(member.term(), member.nowMicros(), member.voting());
        }
        if (changed) {
            member.events.leaderChanged();
        }
    }
}
