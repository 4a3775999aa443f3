package dev.stillframe.core.group.consensus;

import dev.stillframe.core.group.consensus.BatonMessage.Deposit;
import dev.stillframe.core.group.consensus.BatonMessage.Farewell;
import dev.stillframe.core.group.consensus.BatonMessage.Kept;
import dev.stillframe.core.group.consensus.BatonMessage.Offer;

/** Leaves a stopping replica's baton with the first peer that offers to hold it. It never tries a second, since both might have it. */
final class Departure {
    private final RaftMember member;
    private final Baton baton;
    private final long startedMicros;

    private int holder = RaftMember.NOBODY;
    private long slot;
    private boolean kept;
    private boolean announced;
    private long askMicros;

    Departure(RaftMember member) {
        this.member = member;
        this.baton = new Baton(member.joins.own(), Baton.Stored.in(member.log));
        this.startedMicros = member.nowMicros();
    }

    void receive(int from, Offer offer) {
        if (holder == RaftMember.NOBODY) {
            holder = from;
            slot = offer.slot();
            askMicros = 0;
        }
    }

    void receive(int from, Kept answer) {
        kept |= from == holder && answer.slot() == slot;
    }

    /** Returns when it next needs a turn. */
    long turn() {
        if (!kept && member.nowMicros() >= askMicros) {
            if (holder == RaftMember.NOBODY) {
                member.sendToVoters(new Farewell(member.term(), waitedMicros() >= Timing.CAMPAIGN_MICROS));
                announced = true;
            } else {
                member.send(holder, new Deposit(member.term(), slot, baton));
            }
            askMicros = member.nowMicros() + Timing.ASK_AGAIN_MICROS;
        }
        return member.nowMicros() + Timing.ASK_AGAIN_MICROS;
    }

    /** @param last whether every other voter has said farewell, so that none is left to ask */
    boolean isOver(boolean last) {
        boolean stored = member.log.isVoteDurable() && member.log.durableIndex() >= member.entries.lastIndex();
        return (kept && stored) || (last && announced) || waitedMicros() >= member.batonMicros();
    }

    private long waitedMicros() {
        return member.nowMicros() - startedMicros;
    }
}
