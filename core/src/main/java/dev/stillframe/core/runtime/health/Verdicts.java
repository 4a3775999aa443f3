package dev.stillframe.core.runtime.health;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Which processes are <em>ill</em>, and which are still <em>doubted</em> because they were. They are demoted one at a time, and never
 * more than a minority. One is trusted again once it has been well for a minute, and for twice as long after each relapse.
 */
final class Verdicts {
    static final long PROBATION_MICROS = 60_000_000;

    /** Between one demotion and the next. */
    static final long GAP_MICROS = 1_000_000;

    /**
     * A demotion that comes this soon after it could have shows trouble that follows the lead, unless the first of the row is still ill. The
     * next must wait four times as long.
     */
    private static final long AT_ONCE_MICROS = 3_000_000;

    private static final int MOST_DOUBLINGS = 4;

    private static final class Verdict {
        boolean ill;
        boolean doubted;
        long illAt;
        int relapses;

        long trustedAt() {
            return illAt + (PROBATION_MICROS << relapses);
        }
    }

    private final Map<Integer, Verdict> byProcess = new TreeMap<>();
    private int doubted;
    private long nextDemotionAt = Long.MIN_VALUE / 2;
    private int demotionsInARow;
    private int firstInRow;

    boolean isIll(int process) {
        Verdict verdict = doubted == 0 ? null : byProcess.get(process);
        return verdict != null && verdict.ill;
    }

    boolean isDoubted(int process) {
        Verdict verdict = doubted == 0 ? null : byProcess.get(process);
        return verdict != null && verdict.doubted;
    }

    boolean doubtsAny() {
        return doubted > 0;
    }

    /** Takes the processes that a majority suspects now, and returns whether any verdict has changed. */
    boolean review(List<Integer> accused, int minority, long now) {
        boolean changed = false;
        for (int process : accused) {
            if (!isDoubted(process) && now >= nextDemotionAt) {
                demote(process, doubted < minority && accused.contains(firstInRow), now);
                changed = true;
            }
        }
        for (var each : byProcess.entrySet()) {
            Verdict verdict = each.getValue();
            boolean ill = verdict.doubted && accused.contains(each.getKey());
            changed |= ill != verdict.ill;
            verdict.ill = ill;
            verdict.illAt = ill ? now : verdict.illAt;
            if (verdict.doubted && now >= verdict.trustedAt()) {
                trust(verdict);
                changed = true;
            }
        }
        while (doubted > minority) {
            trust(byProcess.values().stream()
                    .filter(verdict -> verdict.doubted)
                    .min(Comparator.comparingLong(verdict -> verdict.illAt))
                    .orElseThrow());
            changed = true;
        }
        return changed;
    }

    private void demote(int process, boolean fellIllTogether, long now) {
        Verdict last = byProcess.get(process);
        Verdict verdict = new Verdict();
        boolean relapsed = last != null && now < last.trustedAt() + (PROBATION_MICROS << MOST_DOUBLINGS);
        verdict.relapses = last != null && relapsed ? Math.min(last.relapses + 1, MOST_DOUBLINGS) : 0;
        verdict.doubted = true;
        byProcess.put(process, verdict);
        doubted++;

        if (now >= nextDemotionAt + AT_ONCE_MICROS) {
            demotionsInARow = 0;
            firstInRow = process;
        } else if (!fellIllTogether) {
            demotionsInARow = Math.min(demotionsInARow + 1, MOST_DOUBLINGS);
        }
        nextDemotionAt = now + (GAP_MICROS << (2 * demotionsInARow));
    }

    private void trust(Verdict verdict) {
        verdict.ill = false;
        verdict.doubted = false;
        doubted--;
    }
}
