package dev.stillframe.core.reads.reuse;

/** One thread's part of a {@link Payoff}. It adds up what calls gain, in the units of {@link Prices}, and reports now and then. */
public final class Gains {
    /** One argument in so many is sampled. */
    private static final int SAMPLES = 64;

    private final Payoff payoff;
    private final int callsPerReport;
    private final Runnable changed;
    private Payoff.Verdict verdict;
    private Payoff.Mode mode;
    private int untilReport;
    private int sought;
    private long gained;
    private long possible;

    /** {@code changed} hears when {@link #keepsAll} has another answer. */
    Gains(Payoff payoff, int callsPerReport, Runnable changed) {
        this.payoff = payoff;
        this.callsPerReport = callsPerReport;
        this.changed = changed;
        this.verdict = payoff.verdict();
        this.mode = verdict.mode();
        this.untilReport = callsPerReport;
    }

    /** Counts a call, and returns false if no argument's result is wanted. */
    public boolean countCall() {
        if (--untilReport == 0) {
            report();
        }
        return mode != Payoff.Mode.RESTING;
    }

    /** Whether to look for a call, and keep it. Calls with equal arguments must give equal hashes. */
    public boolean wants(int argumentHash) {
        return mode != Payoff.Mode.SAMPLING || ((argumentHash - verdict.sample()) & (SAMPLES - 1)) == 0;
    }

    /** Whether most calls are likely to be found, so that their rows are not worth seeking ahead. */
    public boolean keepsAll() {
        return mode == Payoff.Mode.KEEPING;
    }

    public void found(long gain) {
        sought++;
        gained += gain;
        possible += gain;
    }

    /** Notes a call that had to run, what was spent in vain on it, and what finding it would have gained. */
    public void missed(long loss, long gainIfFound) {
        sought++;
        gained -= loss;
        possible += gainIfFound;
    }

    private void report() {
        boolean kept = keepsAll();
        verdict = payoff.report(verdict, sought, gained, possible);
        mode = verdict.mode();
        untilReport = callsPerReport;
        sought = 0;
        gained = 0;
        possible = 0;
        if (kept != keepsAll()) {
            changed.run();
        }
    }
}
