package dev.stillframe.simulator.scale;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Each second of an {@link OverloadRun}, counted from the start of its cause, and what P11 makes of them. */
public final class OverloadReport {
    static final int CALM_SECONDS = 2;

    /** P11: overload ends within this long of its cause. */
    private static final int GRACE_SECONDS = 3;

    private static final int WATCHED_SECONDS = 2;
    private static final double GOOD_SHARE = 0.99;

    /** The cause also meets the calls that are under way. */
    private static final double GOOD_BEFORE = 0.9;

    /** The readers can serve over twice the usual rate, so this is under four fifths of that. */
    private static final double SURGE_SERVED = 1.6;

    private static final double MOST_KEPT_WAITING = 0.1;

    /** Updates that call reads may fail with the readers. */
    private static final double UPDATES_WITHOUT_READERS = 0.85;

    private final Cause cause;
    private final int usualRate;
    private final List<Second> reads;
    private final List<Second> updates;
    private final List<String> strains;

    OverloadReport(Cause cause, int usualRate, List<Second> reads, List<Second> updates, List<String> strains) {
        this.cause = cause;
        this.usualRate = usualRate;
        this.reads = reads;
        this.updates = updates;
        this.strains = strains;
    }

    static int secondsFrom(Cause cause) {
        return cause.seconds + GRACE_SECONDS + WATCHED_SECONDS;
    }

    /** Empty if the promise held. */
    public List<String> violations() {
        List<String> violations = new ArrayList<>();
        for (int second = -1; second < secondsFrom(cause); second++) {
            for (String fault : faultsOf(second)) {
                violations.add("in second " + second + " " + fault);
            }
        }
        return violations;
    }

    private List<String> faultsOf(int second) {
        Second read = reads.get(second + CALM_SECONDS);
        Second update = updates.get(second + CALM_SECONDS);
        List<String> faults = new ArrayList<>();
        if (second < 0) {
            requireGood("reads", read, GOOD_BEFORE, faults);
            requireGood("updates", update, GOOD_BEFORE, faults);
        } else if (second >= cause.seconds + GRACE_SECONDS) {
            requireGood("reads", read, GOOD_SHARE, faults);
            requireGood("updates", update, GOOD_SHARE, faults);
        } else if (cause == Cause.SURGE && second < cause.seconds) {
            if (read.good() < SURGE_SERVED * usualRate) {
                faults.add("only " + read.good() + " reads were served in time");
            }
            requirePrompt(read, faults);
            requireGood("updates", update, GOOD_SHARE, faults);
        } else if (isWithoutReaders(second)) {
            requirePrompt(read, faults);
            requireGood("updates", update, UPDATES_WITHOUT_READERS, faults);
        }
        return faults;
    }

    /** In the first second, clients have yet to notice. */
    private boolean isWithoutReaders(int second) {
        return (cause == Cause.PAUSED_READERS || cause == Cause.LOST_READERS)
                && second > 0
                && second < cause.seconds / 2 + 1;
    }

    private static void requireGood(String what, Second calls, double share, List<String> faults) {
        if (calls.goodShare() < share) {
            faults.add(String.format(Locale.ROOT, "only %.1f%% of %s were good", 100 * calls.goodShare(), what));
        }
    }

    private static void requirePrompt(Second calls, List<String> faults) {
        if (calls.keptWaitingShare() > MOST_KEPT_WAITING) {
            faults.add(String.format(
                    Locale.ROOT,
                    "%.1f%% of reads were neither served in time nor refused at once",
                    100 * calls.keptWaitingShare()));
        }
    }

    @Override
    public String toString() {
        StringBuilder text = new StringBuilder(
                "  s | reads, good, p50 and p99 in ms | updates, the same | " + Strain.HEADING + " | failed reads\n");
        for (int i = 0; i < strains.size(); i++) {
            text.append("%3d | %s | %s | %s | %s\n"
                    .formatted(
                            i - CALM_SECONDS,
                            reads.get(i).describe(),
                            updates.get(i).describe(),
                            strains.get(i),
                            reads.get(i).failures()));
        }
        List<String> violations = violations();
        return text + (violations.isEmpty() ? "P11 held" : "P11 was broken: " + String.join("; ", violations));
    }
}
