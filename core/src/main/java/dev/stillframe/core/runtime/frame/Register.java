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
 */
public final class Register {
    /** No caller waits longer. */
    private static final long LIFE_MICROS = 3_000_000;

    private static final int MOST_OPEN = 1024;

    /** The timekeepers that were asked first have this long, beyond twice their usual time, before all are asked. */
    private static final long HEDGE_MICROS = 1_500;

    private static final long RESEND_MICROS = 40_000;
    private static final long DISTRUST_MICROS = 500_000;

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
        int proxy = Topology.NO_NODE;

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
                    (least, most) -> node.send(from, new Raised(raise.question(), run, least, most)));
        } else {
            number = Math.max(number, raise.stamp());
            node.send(from, new Raised(raise.question(), run, number, number));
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
        if (from == round.proxy) {
            end(raised.question(), round, raised.least(), raised.most());
        } else if (index >= 0) {
            round.answered |= 1 << index;
            round.least = Math.min(round.least, raised.least());
            round.most = Math.max(round.most, raised.most());
            if (Integer.bitCount(round.answered) >= round.era.majority()) {
                quick = round.answered;
                quickEra = round.era.id();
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

    /** Begins to look for timekeepers, and ends any earlier search. */
    Canvass canvass() {
        canvass = new Canvass(node, ++question);
        return canvass;
    }

    /** Call it before the turn's batches leave. */
    void turn() {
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
            round.againAt = node.now() + Math.min(HEDGE_MICROS + 2 * usualMicros, RESEND_MICROS);
            gathersUntil = round.borrowed ? round.againAt : gathersUntil;
            node.timers().wakeAt(round.againAt);
            open.put(++question, round);

            if (proxy == Topology.NO_NODE || round.borrowed || node.now() < proxyDistrustedUntil) {
                ask(question, round, round.era.id() == quickEra ? quick : ~0);
            } else {
                round.proxy = proxy;
                node.send(proxy, new Raise(question, round.stamp, round.era));
            }
        }
        return true;
    }

    private boolean isOver(long asked, Round round) {
        if (!node.timers().isDue(round.againAt)) {
            return false;
        }
        if (round.proxy != Topology.NO_NODE) {
            proxyDistrustedUntil = node.now() + DISTRUST_MICROS;
            round.callers.forEach(caller -> raise(round.era, round.stamp, caller));
            return true;
        }

        long ageMicros = node.now() - round.beganAt;
        round.againAt = node.now() + Math.max(RESEND_MICROS, ageMicros / 2);
        node.timers().wakeAt(round.againAt);
        ask(asked, round, ~round.answered);
        return ageMicros >= LIFE_MICROS;
    }

    private void ask(long asked, Round round, int whom) {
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
        // One pause must not count for much.
        usualMicros += (Math.min(node.now() - round.beganAt, 2 * usualMicros + 100) - usualMicros) / 8;

        node.clock().hearToken(most);
        eras.hear(round.era, least);
        round.callers.forEach(caller -> caller.returned(least, most));
    }
}
