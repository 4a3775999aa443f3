package dev.stillframe.core.group.consensus;

/**
 * An operator's override: for a while, a plain majority elects, whatever its standing. It spreads one hop with the
 * requests for votes, so that the replica with the best log wins and not the one that the operator happened to ask.
 */
final class Waiver {
    private final RaftMember member;
    private long untilMicros;
    private boolean orderedHere;

    /** The operator's consent to a loss outlasts the election, since its winner may find the loss only afterwards. */
    private long consentUntilMicros;

    Waiver(RaftMember member) {
        this.member = member;
    }

    void order() {
        untilMicros = member.nowMicros() + Timing.OVERRIDE_MICROS;
        orderedHere = true;
        renewConsent();
    }

    void hearOf() {
        if (!isActive()) {
            order();
            orderedHere = false;
        }
    }

    void end() {
        untilMicros = 0;
    }

    void renewConsent() {
        consentUntilMicros = member.nowMicros() + Timing.OVERRIDE_MICROS;
    }

    void endConsent() {
        consentUntilMicros = 0;
    }

    boolean hasConsent() {
        return member.nowMicros() < consentUntilMicros;
    }

    boolean isActive() {
        return member.nowMicros() < untilMicros;
    }

    boolean isOrderedHere() {
        return orderedHere && isActive();
    }
}
