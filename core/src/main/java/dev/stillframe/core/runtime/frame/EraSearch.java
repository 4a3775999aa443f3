package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.runtime.node.Node;
import org.jspecify.annotations.Nullable;

/**
 * One term's part in keeping the cluster in a single era whose timekeepers answer. No promise rests on it. A leader names
 * a new era if its own has fallen silent, or if it cannot reach a higher one. One leader also replaces a timekeeper that has
 * failed, before a second does.
 */
final class EraSearch {
    static final long NEVER = Long.MAX_VALUE / 2;

    private static final long SILENCE_MICROS = 200_000;
    private static final long WAVE_MICROS = 100_000;

    /** How long stragglers have, once most have answered. */
    private static final long GRACE_MICROS = 10_000;

    /** A leader that hears only a minority leaves the naming to the majority for this long, since it may be the slow one. */
    private static final long MINORITY_MICROS = 250_000;

    private static final long CANVASS_MICROS = 2_000_000;
    private static final long LEAST_BACKOFF_MICROS = 300_000;

    /** Well within the usual staleness limit, since groups in rival eras share no new frame meanwhile. */
    private static final long MOST_BACKOFF_MICROS = 1_200_000;

    private static final long AUDIT_MICROS = 500_000;

    /** A timekeeper is replaced once it has missed so many audits in a row. */
    private static final int MOST_MISSES = 3;

    private final Node node;
    private final Eras eras;
    private final Register register;

    private @Nullable Canvass search;
    private long waveAt;
    private long jitterMicros;
    private long adoptedAt;

    private long rivalSince = NEVER;
    private long probeAt;
    private Era reached = Era.NONE;
    private long backoffMicros = LEAST_BACKOFF_MICROS;

    private @Nullable Canvass audit;
    private long auditAt;
    private int misses;

    EraSearch(Node node, Horizon horizon) {
        this.node = node;
        this.eras = horizon.eras;
        this.register = horizon.register();
        this.jitterMicros = drawJitter();
    }

    /**
     * @param silentSince since when this leader has waited for a round of its era, or {@link #NEVER}
     * @param alone whether it has given those timekeepers up
     * @param audits whether it is the one to look after the timekeepers
     */
    void turn(long silentSince, boolean alone, boolean audits) {
        boolean silent = node.timers().isDue(silentSince + SILENCE_MICROS);
        if (eras.hasRival()) {
            tryRival(silent || !eras.inUse().exists() || register.usualMicros() > SILENCE_MICROS);
        } else if (node.now() - adoptedAt > 2 * MOST_BACKOFF_MICROS) {
            backoffMicros = LEAST_BACKOFF_MICROS;
        }

        long patience = eras.inUse().exists() ? SILENCE_MICROS : 2 * GRACE_MICROS;
        long searchAt = Math.min(Math.max(silentSince, adoptedAt) + patience, rivalSince + backoffMicros);
        if (node.timers().isDue(searchAt + jitterMicros)) {
            audit = null;
            search(alone);
        } else {
            search = null;
            if (audits && eras.inUse().exists() && node.timers().isDue(auditAt)) {
                audit();
            }
        }
    }

    private void tryRival(boolean nothingToLose) {
        Era rival = eras.highest();
        if (nothingToLose || reached.isAfter(eras.inUse())) {
            adopt(nothingToLose ? rival : reached);
        } else if (rivalSince == NEVER || node.timers().isDue(probeAt)) {
            rivalSince = Math.min(rivalSince, node.now());
            probeAt = node.now() + WAVE_MICROS;
            register.raise(rival, 0, (_, _) -> reached = rival);
        }
    }

    private void search(boolean alone) {
        if (search == null || node.now() - search.beganAt >= CANVASS_MICROS) {
            search = register.canvass();
            waveAt = 0;
        }

        if (search.haveMostAnswered()
                ? search.haveAllAnswered() || node.timers().isDue(search.beganAt + GRACE_MICROS)
                : (search.hasStranger() || (alone && sharesItsNode() && search.hasAnyAnswered()))
                        && node.timers().isDue(search.beganAt + MINORITY_MICROS)) {
            if (eras.hasRival()) {
                backoffMicros = Math.min(2 * backoffMicros, MOST_BACKOFF_MICROS);
            }
            name(search);
        } else if (node.timers().isDue(waveAt)) {
            waveAt = node.now() + WAVE_MICROS;
            node.timers().wakeAt(waveAt);
            search.askMore();
        }
    }

    /** The groups of a shared node can be read together though they reach no other. */
    private boolean sharesItsNode() {
        return node.topology().groupsOn(node.topology().holderOf(node.self())).size() > 1;
    }

    private void audit() {
        Era era = eras.inUse();
        Canvass ended = audit;
        auditAt = node.now() + (ended == null ? WAVE_MICROS : AUDIT_MICROS * Math.clamp(misses - MOST_MISSES, 1, 8));
        node.timers().wakeAt(auditAt);

        if (ended == null) {
            Canvass begun = register.canvass();
            era.keepers().forEach(keeper -> begun.ask(keeper.node()));
            if (misses + 1 >= MOST_MISSES) {
                begun.askMore();
            }
            audit = begun;
            return;
        }

        audit = null;
        misses = ended.bearsOut(era) ? 0 : misses + 1;
        if (misses >= MOST_MISSES && ended.haveMostAnswered() && ended.improvesOn(era)) {
            name(ended);
        }
    }

    private void name(Canvass canvass) {
        adopt(new Era(eras.highest().number() + 1, node.host().random().nextLong() | 1, canvass.pick()));
    }

    private void adopt(Era era) {
        eras.adopt(era);
        adoptedAt = node.now();
        jitterMicros = drawJitter();
        rivalSince = NEVER;
        search = null;
        audit = null;
        misses = 0;
    }

    /** All leaders lose the timekeepers at once, and most should hear of a new era before they name one. */
    private long drawJitter() {
        return node.host()
                .random()
                .nextLong(WAVE_MICROS + 500L * node.topology().groupCount());
    }
}
