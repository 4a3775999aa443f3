package dev.stillframe.core.group.consensus;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.consensus.BatonMessage.Claim;
import dev.stillframe.core.group.consensus.BatonMessage.Deposit;
import dev.stillframe.core.group.consensus.BatonMessage.Farewell;
import dev.stillframe.core.group.consensus.BatonMessage.Grant;
import dev.stillframe.core.group.consensus.BatonMessage.Kept;
import dev.stillframe.core.group.consensus.BatonMessage.Offer;
import dev.stillframe.core.group.consensus.Message.FromProcess;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a clean restart the same to a group as a pause, so that the replica keeps its vote.
 *
 * <ol>
 *   <li>A stopping replica promises nothing more, and leaves a {@link Baton} with one peer.
 *   <li>That peer keeps it in memory, and gives it to one process, whose disk had the vote and the log that the baton names.
 *   <li>That process goes on as the one that stopped, with its {@link Joins}. So if another has joined meanwhile, no quorum counts it.
 * </ol>
 *
 * <p>A crash of either at any step loses the baton at worst. The replica then joins as after any crash.
 */
final class Batons {
    private final RaftMember member;
    private final HeldBaton[] held = new HeldBaton[Topology.MOST_REPLICAS];

    /** What this process found at its start. Whatever it has stored since, a replica that woke from a pause could have stored too. */
    private final Baton.Stored found;

    private final long firstNonce;

    /** The peers whose last message was part of a stop, and those that have not had a full vote since one. */
    private final BitSet gone = new BitSet();

    private final BitSet expected = new BitSet();

    private @Nullable Departure departure;
    private long claimMicros;

    Batons(RaftMember member) {
        this.member = member;
        this.found = Baton.Stored.in(member.log);
        this.firstNonce = member.nonce();
        for (int peer = 0; peer < held.length; peer++) {
            held[peer] = new HeldBaton(member, peer);
        }
    }

    /** Begins to leave a baton, if it has a full vote to keep. */
    void depart() {
        if (departure == null && member.standing().remembers() && votesWithOthers()) {
            departure = new Departure(member);
        }
    }

    boolean isDeparting() {
        return departure != null;
    }

    boolean mayExit() {
        return departure == null
                || departure.isOver(
                        IntStream.range(0, member.voting()).allMatch(peer -> peer == member.self || gone.get(peer)));
    }

    /** Whether a peer's next process is likely to have a baton waiting. */
    boolean expects(int peer) {
        return expected.get(peer);
    }

    /** Sees every message, also once the replica has ceased to take part in consensus. */
    void overhear(int from, FromProcess wrapped) {
        boolean stops = wrapped.message() instanceof Farewell || wrapped.message() instanceof Deposit;
        gone.set(from, stops);
        expected.set(from, stops || (expected.get(from) && wrapped.joined() == null));
        if (departure != null && wrapped.message() instanceof Offer offer) {
            departure.receive(from, offer);
        } else if (departure != null && wrapped.message() instanceof Kept kept) {
            departure.receive(from, kept);
        }
    }

    /** The joins that came with the message have been noted, and so pass from the process that stopped to the one that resumes. */
    void receive(int from, BatonMessage message) {
        switch (message) {
            case Farewell farewell -> held[from].receive(farewell);
            case Deposit deposit -> held[from].receive(deposit);
            case Claim claim -> held[from].receive(claim);
            case Grant grant -> {
                if (isClaiming() && grant.nonce() == firstNonce) {
                    member.resume(grant.baton().joined());
                }
            }
            case Offer _, Kept _ -> {}
        }
    }

    /** Returns when it next needs a turn. */
    long turn() {
        if (departure != null) {
            return departure.turn();
        }
        if (!isClaiming()) {
            return Long.MAX_VALUE;
        }
        long now = member.nowMicros();
        if (now >= claimMicros) {
            member.sendToVoters(new Claim(member.term(), firstNonce, found));
            claimMicros = now + Math.clamp(now / 8, Timing.ASK_AGAIN_MICROS, Timing.BATON_MICROS / 2);
        }
        return claimMicros;
    }

    /** No disk says whether there is a baton, or who has it. */
    private boolean isClaiming() {
        return member.standing() == Standing.RETURNED
                && member.nonce() == firstNonce
                && found.last().index() > 0
                && votesWithOthers();
    }

    private boolean votesWithOthers() {
        return member.self < member.voting() && member.voting() > 1;
    }
}
