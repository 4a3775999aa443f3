package dev.stillframe.core.reads.reuse;

/**
 * What all lanes have learnt of whether one method's results repay keeping. No answer depends on it.
 *
 * <p>A short trial finds a method whose arguments soon come again. One with a million arguments may repay as well, but only
 * after millions of calls. So it then keeps all calls with a few of its arguments, whose gain is what keeping all would bring.
 */
public final class Payoff {
    /** Which of a method's calls are looked for and kept. */
    enum Mode {
        /** All, for a moment. */
        TRYING,
        /** Those whose arguments are in the sample. */
        SAMPLING,
        /** All. */
        KEEPING,
        /** None, since running one costs less than finding it. */
        RESTING
    }

    /**
     * @param sample picks the arguments that are sampled
     * @param thinning how often that has been halved, since a method that has long been sampled in vain should cost less
     */
    record Verdict(Mode mode, int sample, int thinning) {}

    // These count reports.
    private static final int TRIAL = 4;
    private static final int REVIEW = 32;
    private static final int FIRST_PAUSE = 64;
    private static final int THIN_PAUSE = 1 << 12;
    private static final int LONGEST_PAUSE = 1 << 14;

    private final int leastSampledCalls;
    private Verdict verdict = new Verdict(Mode.TRYING, 0, 0);
    private int pause = FIRST_PAUSE;
    /** For how many reports the sample has been kept. All other arguments get as long to catch up. */
    private int sampleAge;

    // Since the mode began or was reviewed.
    private int reports;
    private long gain;
    private long bestGain;
    private int soughtCalls;

    Payoff(int callsPerReport) {
        this.leastSampledCalls = callsPerReport;
    }

    synchronized Verdict verdict() {
        return verdict;
    }

    /**
     * Takes what a lane has seen under a verdict, and returns the one that holds now.
     *
     * @param sought how many of its calls were looked for
     * @param possible what they would have gained had all been found
     */
    synchronized Verdict report(Verdict under, int sought, long gained, long possible) {
        if (under.equals(verdict)) {
            reports++;
            soughtCalls += sought;
            gain += gained;
            bestGain += possible;
            switch (verdict.mode()) {
                case TRYING -> judgeTrial();
                case SAMPLING, RESTING -> judgeSample();
                case KEEPING -> review();
            }
        }
        return verdict;
    }

    private void judgeTrial() {
        if (reports == TRIAL) {
            begin(gain > 0 ? Mode.KEEPING : bestGain > 0 ? Mode.SAMPLING : Mode.RESTING, verdict.sample());
        }
    }

    private void judgeSample() {
        sampleAge = verdict.mode() == Mode.RESTING ? 0 : Math.min(sampleAge + 1, LONGEST_PAUSE);
        if (soughtCalls >= leastSampledCalls && gain > 0) {
            begin(Mode.KEEPING, verdict.sample());
        } else if (reports >= pause) {
            pause = Math.min(2 * pause, LONGEST_PAUSE);
            // A sample that no call has fallen into teaches nothing.
            begin(Mode.TRYING, verdict.sample() + (bestGain == 0 ? 1 : 0));
        } else if (soughtCalls >= leastSampledCalls) {
            soughtCalls = 0;
            gain = 0;
        }
    }

    private void review() {
        if (reports < REVIEW) {
            return;
        }
        sampleAge = Math.max(0, sampleAge - REVIEW);
        if (gain > 0 || sampleAge > 0) {
            begin(Mode.KEEPING, verdict.sample());
        } else {
            // The last sample may have misled, by one very common argument.
            begin(Mode.SAMPLING, verdict.sample() + 1);
        }
    }

    private void begin(Mode mode, int sample) {
        verdict = new Verdict(mode, sample, pause < THIN_PAUSE ? 0 : 2);
        reports = 0;
        soughtCalls = 0;
        gain = 0;
        bestGain = 0;
    }
}
