package dev.stillframe.core.group.consensus;

/**
 * Has a replica treat ill peers as dead, so that an ordinary election replaces an ill leader, and the ill one does not win it. To
 * Raft that is as if their messages were lost. It lasts only briefly, in case no other replica can be elected.
 */
final class Shunning {
    private final RaftMember member;
    private long untilMicros;
    private long againMicros;

    Shunning(RaftMember member) {
        this.member = member;
    }

    /** Whether to ignore this leader or candidate now. */
    boolean shuns(int replica) {
        if (replica == RaftMember.NOBODY || !member.isIll(replica) || member.standing() != Standing.JOINED) {
            return false;
        }
        if (member.nowMicros() >= againMicros) {
            untilMicros = member.nowMicros() + Timing.SHUN_MICROS;
            againMicros = member.nowMicros() + Timing.SHUN_AGAIN_MICROS;
        }
        return member.nowMicros() < untilMicros;
    }

    /** The group has a leader that is not ill. */
    void end() {
        untilMicros = 0;
        againMicros = 0;
    }
}
