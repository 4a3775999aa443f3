package dev.stillframe.core.group.consensus;

/**
 * How long a follower waits for a batch that arrives slowly from its leader. Only an election tells whether another leader
 * would be quicker, so the wait is short, but for the successor of a leader that was slow.
 */
final class SlowLeaderTimeout {
    private final long firstWaitMicros;
    private long ledTerm;
    private boolean leaderWasSlow;
    private long patientUntilMicros;

    SlowLeaderTimeout(boolean sharesLinks) {
        firstWaitMicros = sharesLinks ? Timing.FIRST_SHARED_ARRIVAL_MICROS : Timing.FIRST_ARRIVAL_MICROS;
    }

    /** This term has a leader, which may be this replica. */
    void noteLeader(long term, long nowMicros) {
        if (term != ledTerm) {
            ledTerm = term;
            patientUntilMicros = leaderWasSlow ? nowMicros + Timing.LONGEST_ARRIVAL_MICROS : 0;
            leaderWasSlow = false;
        }
    }

    /** Hears of bytes from a leader whose last append came at {@code heardMicros}. Returns whether they count as a heartbeat. */
    boolean admit(long heardMicros, long nowMicros) {
        boolean slow = nowMicros - heardMicros >= firstWaitMicros;
        leaderWasSlow |= slow;
        return !slow || nowMicros < patientUntilMicros;
    }
}
