package dev.stillframe.core.reads.reuse;

/** One thread's part of a {@link Payoff}. It adds up what calls gain, in the units of {@link Prices}, and reports now and then. */
public final class Gains {
    /** One argument in 64 is sampled. Where its shard key is a number, that decides half of the bits, which spares most their hashing. */
    private static final int SAMPLE_BITS = 6;

    private static final int SHARD_KEY_BITS = 3;

    /** A result is cheap to keep if finding it once would gain so many times that. */
    private static final int CHEAP_TO_KEEP = 8;

    private final Payoff payoff;
    private final int callsPerReport;
    private final Runnable changed;
    private Payoff.Verdict verdict;
    private Payoff.Mode mode;
    private int untilReport;

    // The bits of a hash that must equal the sample's: of a shard key, of an argument that has been sifted by that, and
    // of any other.
    private int keyMask;
    private int siftedMask;
    private int argumentMask;
    private int sample;

    private int sought;
    private long gained;
    private long possible;

    // Of the results that it has lately kept.
    private long keepingCosts;
    private long keptWorth;

    /** {@code changed} hears when {@link #keepsAll} has another answer. */
    Gains(Payoff payoff, int callsPerReport, Runnable changed) {
        this.payoff = payoff;
        this.callsPerReport = callsPerReport;
        this.changed = changed;
        follow(payoff.verdict());
        this.untilReport = callsPerReport;
    }

    /** Counts a call, and returns false if no argument's result is wanted. */
    public boolean countCall() {
        if (--untilReport == 0) {
            report();
        }
        return mode != Payoff.Mode.RESTING;
    }

    /** A first test, for a call whose shard key is a number. */
    public boolean mayWant(long shardKey) {
        return isSampled((int) ((shardKey * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - Byte.SIZE)), keyMask);
    }

    /** Whether to look for a call, and keep it. {@code sifted} says that it has passed {@link #mayWant}. */
    public boolean wants(int argumentHash, boolean sifted) {
        return isSampled(argumentHash, sifted ? siftedMask : argumentMask);
    }

    /** Whether most calls are likely to be found, so that their rows are not worth seeking ahead. */
    public boolean keepsAll() {
        return mode == Payoff.Mode.KEEPING;
    }

    /** Whether a call is worth keeping before it has come again: during a trial, or where that costs little beside running it. */
    public boolean keepsAtFirstSight() {
        return mode == Payoff.Mode.TRYING || CHEAP_TO_KEEP * keepingCosts <= keptWorth;
    }

    public void found(long gain) {
        sought++;
        gained += gain;
        possible += gain;
    }

    /** Notes a call that had to run, what was spent in vain on it, and what finding it would have gained. */
    public void missed(long loss, long gainIfFound) {
        sought++;
        // One common argument can make a sample look better than the whole, so it must repay with a margin.
        gained -= mode == Payoff.Mode.SAMPLING ? 2 * loss : loss;
        possible += gainIfFound;
        if (gainIfFound > 0) {
            keepingCosts += loss;
            keptWorth += gainIfFound;
        }
    }

    private boolean isSampled(int hash, int mask) {
        return ((hash - sample) & mask) == 0;
    }

    private void follow(Payoff.Verdict next) {
        verdict = next;
        mode = next.mode();
        sample = next.sample();
        keyMask = maskOf(SHARD_KEY_BITS + next.thinning());
        siftedMask = maskOf(SAMPLE_BITS - SHARD_KEY_BITS);
        argumentMask = maskOf(SAMPLE_BITS + next.thinning());
    }

    private int maskOf(int bits) {
        return mode == Payoff.Mode.SAMPLING ? (1 << bits) - 1 : 0;
    }

    private void report() {
        boolean kept = keepsAll();
        follow(payoff.report(verdict, sought, gained, possible));
        untilReport = callsPerReport;
        sought = 0;
        gained = 0;
        possible = 0;
        keepingCosts -= keepingCosts / 8;
        keptWorth -= keptWorth / 8;
        if (kept != keepsAll()) {
            changed.run();
        }
    }
}
