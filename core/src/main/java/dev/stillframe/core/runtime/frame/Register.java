package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A number that only rises, kept in memory by an {@link Era}'s timekeepers, with no leader. Its one operation is a
 * <em>round</em>, which raises a majority to a stamp and hears what they hold. So a round returns at least what any round
 * had stored before it began. Every node keeps a number, whether or not an era names it.
 *
 * <p>Any node may make a round for another, since that begins later still. A <em>proxy</em> does so to share one among many. A
 * <em>detour</em> does so for a node that is cut off from the timekeepers, or has slower links to them.
 */
public final class Register {
    /** No caller waits longer. */
    private static final long LIFE_MICROS = 3_000_000;

    private static final int MOST_OPEN = 1024;

    /** The timekeepers that were asked first have this long, beyond twice their usual time, before all are asked. */
    private static final long HEDGE_MICROS = 1_500;

    private static final long RESEND_MICROS = 40_000;
    private static final long DISTRUST_MICROS = 500_000;

    /** The longest that other nodes' requests wait for the round before theirs. */
    private static final long GATHER_MICROS = 1_000;

    /** Hears what a round came to. {@code least} is now stored, and nothing above {@code most} was when the round began. */
    @FunctionalInterface
    interface Done {
        void returned(long least, long most);
    }

    private static final class Round {
        final Era era;
        final List<Done> callers = new ArrayList<>(2);
        long stamp;
        long beganAt;
        long againAt;

        /** Whether it is left to the proxy for now. */
        boolean shared;

        /** Whether it is only for other nodes. */
        boolean borrowed = true;

        /** A bit for each timekeeper that has answered. */
        int answered;

        long least = Long.MAX_VALUE;
        long most;

        Round(Era era) {
            this.era = era;
        }
    }

    private final Node node;
    private final Eras eras;
    private final long run;
    private final List<Round> unsent = new ArrayList<>();
    private final Map<Long, Round> open = new LinkedHashMap<>();
    private long number;

    /** It starts at random, so that an answer to an earlier run of this node matches no question. */
    private long question;

    /** The timekeepers that answered the last round first, a bit for each, and their era. */
    private int quick;

    private long quickEra;
    private long usualMicros = 500;

    // Of the newest round that has returned in the highest era.
    private long timedEra;
    private long timedAt;
    private long timedMicros;

    private long tripMicros;
    private int detour = Topology.NO_NODE;
    private long detourEra;
    private int proxy = Topology.NO_NODE;
    private long proxyDistrustedUntil;
    private long gathersUntil;
    private @Nullable Canvass canvass;

    Register(Node node, Eras eras) {
        this.node = node;
        this.eras = eras;
        this.run = node.host().random().nextLong();
        this.question = node.host().random().nextLong();
    }

    public void receive(int from, Raise raise) {
        if (raise.era().exists()) {
            join(
                    raise.era(),
                    raise.stamp(),
                    (least, most) -> node.send(from, new Raised(raise.question(), run, least, most, true)));
        } else {
            number = Math.max(number, raise.stamp());
            node.send(from, new Raised(raise.question(), run, number, number, false));
        }
    }

    public void receive(int from, Raised raised) {
        var keeper = new Era.Keeper(from, raised.run());
        Round round = open.get(raised.question());
        if (round == null) {
            if (canvass != null) {
                canvass.receive(raised.question(), keeper);
            }
            return;
        }

        int index = round.era.keepers().indexOf(keeper);
        if (raised.whole()) {
            if (round.callers.isEmpty()) {
                takeDetour(from, round.era);
            }
            end(raised.question(), round, raised.least(), raised.most());
        } else if (index >= 0) {
            round.answered |= 1 << index;
            round.least = Math.min(round.least, raised.least());
            round.most = Math.max(round.most, raised.most());
            if (Integer.bitCount(round.answered) >= round.era.majority()) {
                quick = round.answered;
                quickEra = round.era.id();
                detourEra = detourEra == quickEra ? Era.ALONE : detourEra;
                end(raised.question(), round, round.least, round.most);
            }
        }
    }

    /** The number of the era that this node uses, or 0. */
    public long eraNumber() {
        return eras.inUse().number();
    }

    public boolean isTimekeeper() {
        return eras.inUse().keepers().contains(new Era.Keeper(node.self(), run));
    }

    /** Joins a round that has yet to begin. If that never returns, nobody is told. */
    void raise(Era era, long stamp, Done done) {
        if (era.exists()) {
            join(era, stamp, done).borrowed = false;
        }
    }

    /** Names the node that shares its rounds with this one, or none. */
    void shareThrough(int other) {
        proxy = other == node.self() ? Topology.NO_NODE : other;
    }

    /** How long most rounds take. */
    long usualMicros() {
        return usualMicros;
    }

    /** How long the last two rounds of the highest era have both taken. It follows a change of the links at once. */
    long tripMicros() {
        return tripMicros;
    }

    /** Asks these nodes for a round of an era. The first to return one becomes the detour. */
    void scout(Era era, List<Integer> nodes) {
        if (era.exists() && !nodes.isEmpty() && open.size() < MOST_OPEN) {
            var round = new Round(era);
            round.beganAt = node.now();
            round.againAt = node.now() + LIFE_MICROS;
            open.put(++question, round);
            nodes.forEach(scout -> node.send(scout, new Raise(question, 0, era)));
        }
    }

    /** Begins to look for timekeepers, and ends any earlier search. */
    Canvass canvass() {
        canvass = new Canvass(node, ++question);
        return canvass;
    }

    /** Call it before the turn's batches leave. */
    public void turn() {
        if (!open.isEmpty()) {
            open.entrySet().removeIf(each -> isOver(each.getKey(), each.getValue()));
        }
        if (!unsent.isEmpty()) {
            unsent.removeIf(this::begin);
        }
    }

    private Round join(Era era, long stamp, Done done) {
        Round round = null;
        for (Round other : unsent) {
            round = other.era.id() == era.id() ? other : round;
        }
        if (round == null) {
            round = new Round(era);
            unsent.add(round);
        }

        round.stamp = Math.max(round.stamp, stamp);
        round.callers.add(done);
        return round;
    }

    /** Other nodes' requests that come during one round share the next. */
    private boolean begin(Round round) {
        if (round.borrowed && !node.timers().isDue(gathersUntil)) {
            return false;
        }
        if (open.size() < MOST_OPEN) {
            round.beganAt = node.now();
            round.againAt = node.now() + Math.max(Math.min(HEDGE_MICROS + 2 * usualMicros, RESEND_MICROS), farMicros());
            gathersUntil = round.borrowed ? node.now() + GATHER_MICROS : gathersUntil;
            node.timers().wakeAt(round.againAt);
            open.put(++question, round);
            round.shared = proxy != Topology.NO_NODE
                    && !round.borrowed
                    && !hasDetour(round)
                    && node.now() >= proxyDistrustedUntil;
            if (round.shared) {
                node.send(proxy, new Raise(question, round.stamp, round.era));
            } else {
                ask(question, round, round.era.id() == quickEra ? quick : ~0);
            }
        }
        return true;
    }

    /** To ask distant timekeepers again before they can have answered would only add messages. */
    private long farMicros() {
        return Math.min(Math.min(tripMicros, usualMicros) / 8 * 9, LIFE_MICROS / 4);
    }

    /** A round for others takes none, so that no request can circle. */
    private boolean hasDetour(Round round) {
        return !round.borrowed && round.era.id() == detourEra && node.topology().hasNode(detour);
    }

    private void takeDetour(int through, Era era) {
        detour = through;
        detourEra = era.id();
        open.values().stream().filter(this::hasDetour).forEach(round -> round.againAt = node.now());
    }

    private boolean isOver(long asked, Round round) {
        if (!node.timers().isDue(round.againAt)) {
            return false;
        }
        long ageMicros = node.now() - round.beganAt;
        if (ageMicros >= LIFE_MICROS) {
            return true;
        }
        proxyDistrustedUntil = round.shared ? node.now() + DISTRUST_MICROS : proxyDistrustedUntil;
        round.shared = false;
        round.againAt = node.now() + Math.max(RESEND_MICROS, ageMicros / 2);
        node.timers().wakeAt(round.againAt);
        ask(asked, round, ~round.answered);
        return false;
    }

    private void ask(long asked, Round round, int whom) {
        if (hasDetour(round)) {
            node.send(detour, new Raise(asked, round.stamp, round.era));
        }
        List<Era.Keeper> keepers = round.era.keepers();
        for (int index = 0; index < keepers.size(); index++) {
            if ((whom & (1 << index)) != 0) {
                node.send(keepers.get(index).node(), new Raise(asked, round.stamp, Era.NONE));
            }
        }
    }

    private void end(long asked, Round round, long least, long most) {
        open.remove(asked);
        gathersUntil = round.borrowed ? 0 : gathersUntil;
        time(round);

        node.clock().hearToken(most);
        eras.hear(round.era, least);
        round.callers.forEach(caller -> caller.returned(least, most));
    }

    private void time(Round round) {
        long tookMicros = node.now() - round.beganAt;
        // A shared node stores a tick as it runs that tick's blocks, and sends nothing until those have ended.
        if (!round.shared || round.stamp == 0) {
            // One pause must not count for much.
            usualMicros += (Math.min(tookMicros, 2 * usualMicros + 100) - usualMicros) / 8;
        }
        if (round.era.id() == eras.highest().id() && round.beganAt >= timedAt) {
            tripMicros = round.era.id() == timedEra ? Math.min(tookMicros, timedMicros) : tookMicros;
            timedEra = round.era.id();
            timedAt = round.beganAt;
            timedMicros = tookMicros;
        }
    }
}
