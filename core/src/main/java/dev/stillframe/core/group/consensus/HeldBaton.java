package dev.stillframe.core.group.consensus;

import dev.stillframe.core.group.consensus.BatonMessage.Claim;
import dev.stillframe.core.group.consensus.BatonMessage.Deposit;
import dev.stillframe.core.group.consensus.BatonMessage.Farewell;
import dev.stillframe.core.group.consensus.BatonMessage.Grant;
import dev.stillframe.core.group.consensus.BatonMessage.Kept;
import dev.stillframe.core.group.consensus.BatonMessage.Offer;
import org.jspecify.annotations.Nullable;

/** Holds one peer's baton, and gives it to one process. It is only ever in memory, since a disk could come back with a spent one. */
final class HeldBaton {
    private static final long NONE = 0;

    private final RaftMember member;
    private final int peer;

    private long slot = NONE;
    private @Nullable Baton baton;
    private long claimant = NONE;

    HeldBaton(RaftMember member, int peer) {
        this.member = member;
        this.peer = peer;
    }

    void receive(Farewell farewell) {
        if (farewell.anyone() || !member.isAbstaining()) {
            slot = slot == NONE ? member.drawNonce() : slot;
            member.send(peer, new Offer(member.term(), slot));
        }
    }

    void receive(Deposit deposit) {
        if (slot != NONE && deposit.slot() == slot) {
            baton = deposit.baton();
            claimant = NONE;
            member.send(peer, new Kept(member.term(), slot));
        }
    }

    void receive(Claim claim) {
        if (baton == null || !baton.stored().equals(claim.found())) {
            return;
        }
        if (claimant == NONE) {
            claimant = claim.nonce();
            // A late copy of the deposit must not make the baton new again.
            slot = NONE;
        }
        if (claimant == claim.nonce()) {
            member.send(peer, new Grant(member.term(), claimant, baton));
        }
    }
}
