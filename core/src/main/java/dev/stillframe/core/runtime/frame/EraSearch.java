package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.node.Node;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term's part in keeping the cluster in a single era whose timekeepers answer. No promise rests on it. A leader searches if
 * its own era has fallen silent, if it cannot reach a higher one, or if its work waits for distant timekeepers. It looks for a
 * detour to them and for other timekeepers at once, and names a new era only if it finds no detour.
 */
final class EraSearch {
    static final long NEVER = Long.MAX_VALUE / 2;

    private static final Logger LOG = LoggerFactory.getLogger(EraSearch.class);

    /** How far a round may exceed the time that the last ones took. */
    private static final long SILENCE_MICROS = 200_000;

    private static final long WAVE_MICROS = 100_000;

    /** How long stragglers and scouts have, once most have answered. */
    private static final long GRACE_MICROS = 15_000;

    /** A leader that hears only a minority leaves the naming to the majority for this long, since it may be the slow one. */
    private static final long MINORITY_MICROS = 250_000;

    private static final long CANVASS_MICROS = 2_000_000;

    /** How long it bears a rival that it cannot reach: over a long round trip, and well within the usual staleness limit. */
    private static final long RIVAL_MICROS = 600_000;

    /** Timekeepers are distant if rounds take longer than this. */
    private static final long DISTANT_MICROS = 50_000;

    /** In a crowd, for this long, since a busy node answers as late for a moment, and a change of era sends every reader onto cold paths. */
    private static final long DISTANT_FOR_MICROS = 500_000;

    /** How often a leader looks for nearer ones. An era rests this long after a first draw, and four times as long after each further one. */
    private static final long DRAW_MICROS = 4_000_000;

    private final Node node;
    private final Horizon horizon;
    private final Eras eras;
    private final Register register;
    private final OrderGate gate;
    private final SealTable table;
    private final Audit audit;

    private @Nullable Canvass search;
    private long waveAt;
    private long jitterMicros;
    private long adoptedAt;

    private long rivalSince = NEVER;
    private long probeAt;
    private Era reached = Era.NONE;

    private @Nullable Canvass nearer;
    private long drawAt;
    private long distantSince = NEVER;

    EraSearch(Node node, Horizon horizon, OrderGate gate) {
        this.node = node;
        this.horizon = horizon;
        this.eras = horizon.eras;
        this.register = horizon.register();
        this.gate = gate;
        this.table = horizon.table;
        this.audit = new Audit(node, register);
        this.jitterMicros = drawJitter();
        this.adoptedAt = node.now();
    }

    /** {@code audits} says whether it is the one to look after the timekeepers. */
    void turn(boolean audits) {
        long patience = eras.inUse().exists() ? SILENCE_MICROS + register.tripMicros() : 2 * GRACE_MICROS;
        if (eras.hasRival()) {
            tryRival(!eras.inUse().exists()
                    || node.timers().isDue(gate.silentSince() + patience)
                    || register.usualMicros() > SILENCE_MICROS);
        }
        long silentAt = Math.max(gate.silentSince(), adoptedAt) + patience;
        if (node.now() >= silentAt && eras.inUse().exists() && isAnyGroupLate()) {
            silentAt += SILENCE_MICROS;
        }
        if (node.timers().isDue(Math.min(silentAt, rivalSince + WAVE_MICROS) + jitterMicros)) {
            audit.stop();
            nearer = null;
            search(Math.min(silentAt, rivalSince + RIVAL_MICROS) + jitterMicros);
            return;
        }
        search = null;
        if (nearer != null || wantsNearer()) {
            audit.stop();
            drawNearer();
        } else if (audits && eras.inUse().exists() && hasRested()) {
            Canvass better = audit.turn(eras.inUse(), horizon.isCrowded());
            if (better != null && !isAnyGroupLate()) {
                name(better, false);
            }
        }
    }

    /** A late group would take two of its long trips to enter another era, and no page could touch it meanwhile. A lost one has no pages. */
    private boolean isAnyGroupLate() {
        long lostBefore = table.newest() - node.limits().micros(Limit.STALENESS_MS);
        return node.topology().groupNumbers().stream()
                .anyMatch(group -> table.isLagging(group) && table.reached(group) > lostBefore);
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

    private void search(long nameAt) {
        if (search == null || node.now() - search.beganAt >= CANVASS_MICROS) {
            search = register.canvass();
            waveAt = 0;
        }
        if (node.timers().isDue(nameAt) && isOver(search)) {
            name(search, eras.hasRival());
        } else if (!search.haveMostAnswered() && node.timers().isDue(waveAt)) {
            waveAt = node.now() + WAVE_MICROS;
            node.timers().wakeAt(waveAt);
            register.scout(eras.highest(), search.askMoreOrAgain());
        }
    }

    private boolean isOver(Canvass canvass) {
        if (canvass.haveMostAnswered()) {
            return (canvass.haveAllAnswered() && !eras.highest().exists()) || hasWaveHadItsTime();
        }
        return (canvass.hasStranger() || (gate.isAlone() && sharesItsNode() && canvass.hasAnyAnswered()))
                && node.timers().isDue(canvass.beganAt + MINORITY_MICROS)
                && hasWaveHadItsTime();
    }

    private boolean hasWaveHadItsTime() {
        return node.timers().isDue(waveAt - WAVE_MICROS + GRACE_MICROS);
    }

    /** The groups of a shared node can be read together though they reach no other. */
    private boolean sharesItsNode() {
        return node.topology().groupsOn(node.topology().holderOf(node.self())).size() > 1;
    }

    private boolean wantsNearer() {
        boolean distant = register.tripMicros() > DISTANT_MICROS && !isAnyGroupLate();
        distantSince = distant ? Math.min(distantSince, node.now()) : NEVER;
        return node.now() - distantSince >= (horizon.isCrowded() ? DISTANT_FOR_MICROS : 0)
                && gate.waitingCount() > 0
                && !eras.hasRival()
                && node.now() >= drawAt
                && hasRested();
    }

    private void drawNearer() {
        Era era = eras.inUse();
        Canvass canvass = nearer;
        if (canvass == null) {
            Canvass begun = register.canvass();
            register.scout(era, begun.askMore());
            era.keepers().forEach(keeper -> begun.ask(keeper.node()));
            nearer = begun;
            drawAt = node.now() + DRAW_MICROS;
            node.timers().wakeIn(GRACE_MICROS);
        } else if (node.timers().isDue(canvass.beganAt + GRACE_MICROS)) {
            nearer = null;
            if (register.tripMicros() > DISTANT_MICROS
                    && !eras.hasRival()
                    && canvass.haveHalfAnswered()
                    && !canvass.hasReached(era)) {
                name(canvass, true);
            }
        }
    }

    /** Two parts of a cluster would draw the timekeepers back and forth, so a change that can wait does so ever longer. */
    private boolean hasRested() {
        return node.now() - adoptedAt >= restMicros(eras.inUse().draws());
    }

    private static long restMicros(int draws) {
        return draws == 0 ? 0 : DRAW_MICROS << (2 * (draws - 1));
    }

    private void name(Canvass canvass, boolean drawsAway) {
        Era last = eras.highest();
        boolean contested = last.draws() > 0 && node.now() - adoptedAt < restMicros(last.draws() + 1);
        int draws = contested ? Math.min(last.draws() + 1, Era.MOST_DRAWS) : drawsAway ? 1 : 0;
        var era = new Era(last.number() + 1, node.host().random().nextLong() | 1, canvass.pick(), draws);
        LOG.info(
                "{} names the timekeepers of era {}: {}",
                Topology.groupName(node.group()),
                era.number(),
                era.keepers().stream()
                        .map(keeper -> node.topology().nodeName(keeper.node()))
                        .toList());
        adopt(era);
    }

    private void adopt(Era era) {
        eras.adopt(era);
        adoptedAt = node.now();
        jitterMicros = drawJitter();
        rivalSince = NEVER;
        search = null;
        nearer = null;
        audit.stop();
    }

    /** All leaders lose the timekeepers at once, and most should hear of a new era before they name one. */
    private long drawJitter() {
        return node.host()
                .random()
                .nextLong(WAVE_MICROS + 500L * node.topology().groupCount());
    }
}
