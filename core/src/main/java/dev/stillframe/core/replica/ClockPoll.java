package dev.stillframe.core.replica;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.ledger.Skew;
import dev.stillframe.core.runtime.metrics.Gauge;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.runtime.time.AgreedTime;
import dev.stillframe.core.runtime.time.WallReading;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;

/**
 * A leader asks its group's voters for their wall clocks, and holds its {@link AgreedTime} between the latest time that a
 * majority has reached and the earliest that a majority has not passed. Each of the two is vouched for by a right clock,
 * so a minority can move the time only toward the truth. A group's sole voter asks other groups' voters.
 */
final class ClockPoll {
    private static final long ROUND_MICROS = 1_050_000;

    /** An idle group has a heartbeat in each quarter of a second. */
    private static final long EARLY_MICROS = 250_000;

    private static final long RETRY_MICROS = 50_000;
    /** While a timer waits for the clocks, they are read this often. */
    private static final long REREAD_MICROS = 10_000;
    /** How long a new leader waits for the clocks that would settle a disagreement. */
    private static final long PATIENCE_MICROS = 150_000;
    /** A leader that has heard no majority for this long does not trust its own monotonic clock either. */
    private static final long TRUST_MICROS = 5_000_000;
    /** Clocks that are further apart than this disagree. */
    private static final long TOLERANCE_MICROS = 1_000_000;

    /** A sole voter's two clocks may part by this much before it acts. */
    private static final long DRIFT_MICROS = 100_000;

    /** The least and the most by which a wall clock can be ahead of the monotonic clock here, and what it showed. */
    private record Lead(long least, long most, long shown) {}

    private final Node node;
    private final Ledger ledger;
    private final AgreedTime time;
    private final ClockRecheck recheck;
    /** Added to the time of a question, so that an answer to an earlier run of this node matches none. */
    private final long nonce;
    /** By node. Only one round's count together, or clocks that were wrong one after another could make a majority. */
    private final Map<Integer, Lead> round = new TreeMap<>();
    /** The last of each node, to be shown. */
    private final Map<Integer, Lead> heard = new TreeMap<>();

    /** The nodes whose clocks have been behind since a majority last agreed with them. */
    private final Set<Integer> behind = new TreeSet<>();

    private List<Integer> panel = List.of();
    private long panelEpoch = -1;
    private long vouchedMicros;

    private boolean polling;
    private long beganAt;
    private long roundAt;
    private long askAt;
    private long rereadAt;
    private long agreedAt;
    private long doubtMicros;
    /** The least by which a sole voter's wall clock was behind the majority's, when it last heard them. */
    private long behindMicros;
    /** Whether a sole voter's time is ahead of its wall clock, and if so, when it stops waiting for the others' word. */
    private boolean parted;

    private long yieldAt;

    ClockPoll(Node node, Ledger ledger) {
        this.node = node;
        this.ledger = ledger;
        this.time = node.time();
        this.recheck = new ClockRecheck(node, PATIENCE_MICROS);
        this.nonce = node.host().random().nextLong();
    }

    /** Whether a leader may cut blocks. */
    boolean isSure() {
        return time.isKnown() && (isSoleVoter() || (node.now() - agreedAt < TRUST_MICROS && !recheck.isUnderWay()));
    }

    void turn(boolean leading) {
        if (!leading) {
            polling = false;
            time.forget();
            heard.clear();
            behind.clear();
            vouchedMicros = 0;
            return;
        }
        boolean stalled = recheck.turn(time.isKnown() && !isSoleVoter() ? heard.keySet() : Set.of());
        if (!polling) {
            polling = true;
            beganAt = node.now();
            beginRound();
        } else if (stalled || node.timers().isDue(roundAt + ROUND_MICROS)) {
            beginRound();
        }
        if (!time.isKnown()) {
            judge();
            node.timers().wakeIn(time.isKnown() ? 0 : RETRY_MICROS);
        }
        if (isSoleVoter() && time.isKnown()) {
            keepToOwnWallClock();
        }
        if (!time.isConfirmed()) {
            // The log may not have been replayed when the term began.
            time.doubt(lastVouchedMicros());
            keepPastWhatHasCome();
        }
        boolean lacking = !time.isKnown()
                || !time.isConfirmed()
                || (!isSoleVoter() && round.size() < node.topology().majority());
        if ((lacking || askAt == roundAt) && node.timers().isDue(askAt)) {
            askAt = node.now() + RETRY_MICROS;
            node.timers().wakeAt(askAt);
            panel().stream().filter(peer -> !round.containsKey(peer)).forEach(this::ask);
        }
        if (time.isAwaited() && node.timers().isDue(rereadAt)) {
            rereadAt = node.now() + (time.isConfirmed() ? REREAD_MICROS : RETRY_MICROS);
            node.timers().wakeAt(rereadAt);
            readOwnClock();
            panel().stream().filter(peer -> peer != node.self()).forEach(this::ask);
        }
    }

    /** Begins a round that is nearly due, if a batch goes to every other voter anyway. The answers then ride too. */
    void rideOnHeartbeats() {
        if (!polling || isSoleVoter() || node.now() < roundAt + ROUND_MICROS - EARLY_MICROS) {
            return;
        }
        for (int peer : panel()) {
            if (peer != node.self() && !node.outbox().isOpen(peer)) {
                return;
            }
        }
        beginRound();
        turn(true);
    }

    void receive(int from, WallReading reading) {
        if (reading.asking()) {
            node.send(
                    from, new WallReading(false, reading.question(), node.host().wallMicros()));
            return;
        }
        long askedAt = reading.question() - nonce;
        if (polling && askedAt <= node.now() && askedAt > node.now() - TRUST_MICROS && panel().contains(from)) {
            note(
                    from,
                    new Lead(reading.wallMicros() - node.now(), reading.wallMicros() - askedAt, reading.wallMicros()));
            judge();
            recheck.heard(from, askedAt);
        }
    }

    List<String> warnings() {
        List<String> warnings = new ArrayList<>();
        heard.forEach((peer, lead) -> {
            long errorMicros = errorOf(lead);
            if (Math.abs(errorMicros) > TOLERANCE_MICROS) {
                warnings.add("the wall clock of " + node.topology().nodeName(peer) + " is "
                        + Math.abs(errorMicros) / 1_000_000 + " s " + (errorMicros > 0 ? "ahead of" : "behind")
                        + " the time of " + Topology.groupName(node.group()) + ": set it right");
            }
        });
        if (time.isKnown() && doubtMicros > TOLERANCE_MICROS) {
            warnings.add("no majority of wall clocks agrees, so cx.now() and timers may be off by up to "
                    + doubtMicros / 1_000_000 + " s: start the nodes that are down, or set the clocks right");
        }
        if (time.isKnown() && !time.isConfirmed()) {
            warnings.add(
                    "no majority of wall clocks has confirmed this node's since it started, so calls that ask for the time are refused, and timers and expiry may be "
                            + Math.max(0, time.now() - time.surelyCome()) / 1_000_000
                            + " s late: start the other groups' nodes, or set the clocks right");
        }
        return warnings;
    }

    void gauges(BiConsumer<Gauge, Long> gauge) {
        if (time.isKnown()) {
            Skew skew = skew();
            long worstMicros = heard.values().stream()
                    .mapToLong(lead -> Math.abs(errorOf(lead)))
                    .max()
                    .orElse(0);
            gauge.accept(Gauge.TIME_MS, skew.timeAt(node.clock().now()) / 1000);
            gauge.accept(Gauge.TIME_DOUBT_MS, doubtMicros / 1000);
            gauge.accept(Gauge.WALL_CLOCK_ERROR_MS, worstMicros / 1000);
        }
    }

    private boolean isSoleVoter() {
        return node.topology().voting() == 1;
    }

    /** The nodes whose clocks count, this one among them. */
    private List<Integer> panel() {
        if (panelEpoch != node.topology().epoch()) {
            choosePanel();
        }
        return panel;
    }

    private void choosePanel() {
        panel = ClockPanel.of(node);
        panelEpoch = node.topology().epoch();
    }

    private void beginRound() {
        roundAt = node.now();
        askAt = roundAt;
        heard.keySet().retainAll(round.keySet());
        behind.retainAll(round.keySet());
        round.clear();
        // A node that is replaced can change its machine within an epoch.
        choosePanel();
        readOwnClock();
    }

    private void ask(int peer) {
        node.send(peer, new WallReading(true, node.now() + nonce, 0));
    }

    private void readOwnClock() {
        if (panel().contains(node.self())) {
            long wallMicros = node.host().wallMicros();
            note(
                    node.self(),
                    new Lead(wallMicros - node.host().monotonicMicros(), wallMicros - node.now(), wallMicros));
            judge();
            if (isSoleVoter()) {
                // Its timers must go on though it hears no other group.
                time.reached(wallMicros + behindMicros);
            }
        }
    }

    /**
     * A sole voter whose two clocks have parted asks the others at once. Unless they answer promptly, it goes by the slower
     * of the two, if its wall clock has not plainly jumped. A slow answer leaves room for either.
     */
    private void keepToOwnWallClock() {
        long aheadMicros = time.now() - (node.host().wallMicros() + behindMicros);
        if (aheadMicros <= DRIFT_MICROS || aheadMicros >= 2 * TOLERANCE_MICROS) {
            parted = false;
        } else if (!parted) {
            parted = true;
            beginRound();
            yieldAt = node.now() + PATIENCE_MICROS;
            node.timers().wakeAt(yieldAt);
        } else if (node.timers().isDue(yieldAt)) {
            parted = false;
            time.set(time.now() - aheadMicros);
        }
    }

    /** No outage makes the time earlier than the log's, so only a majority may set it back so far. */
    private void keepPastWhatHasCome() {
        if (time.isKnown() && !time.isConfirmed() && time.now() < time.surelyCome() - TOLERANCE_MICROS) {
            time.set(time.surelyCome());
        }
    }

    private void note(int peer, Lead lead) {
        round.put(peer, lead);
        heard.put(peer, lead);
    }

    private void judge() {
        List<Integer> panel = panel();
        round.keySet().retainAll(panel);
        boolean patient = !time.isKnown() && node.now() - beganAt < PATIENCE_MICROS && round.size() < panel.size();
        // A group must be able to start though it hears no other.
        int majority = isSoleVoter() && !time.isKnown() && !patient ? round.size() / 2 + 1 : panel.size() / 2 + 1;
        if (round.size() < majority) {
            return;
        }
        long[] leasts = round.values().stream().mapToLong(Lead::least).sorted().toArray();
        long[] mosts = round.values().stream().mapToLong(Lead::most).sorted().toArray();
        long earliest = node.now() + leasts[leasts.length - majority];
        long latest = Math.max(earliest, node.now() + mosts[majority - 1]);
        long apartMicros = Math.max(0, leasts[majority - 1] - mosts[mosts.length - majority]);
        boolean agreed = apartMicros <= TOLERANCE_MICROS;
        if (agreed || !patient) {
            boolean guessing = !time.isKnown();
            if (isSoleVoter() && (guessing || !time.isConfirmed())) {
                weighSoleVotersTime(guessing, majority > panel.size() / 2, agreed, earliest);
            }
            time.set(Math.clamp(guessing ? firstGuess(agreed) : time.now(), earliest, latest));
            keepPastWhatHasCome();
            if (agreed) {
                behind.removeAll(round.keySet());
                noteBehind(earliest);
                vouchedMicros = earliest;
            } else if (guessing) {
                // The last block's time may itself be ahead by over a second.
                noteBehind(time.now() - TOLERANCE_MICROS);
            } else if (!isSoleVoter() && doubtMicros > TOLERANCE_MICROS) {
                slowTo(node.now() + reachedBy(majority, Lead::most));
            }
            agreedAt = node.now();
        }
        // A round's first answers may disagree only for want of the rest.
        if (agreed || round.size() >= heard.size()) {
            doubtMicros = apartMicros;
        }
        vouch(majority);
    }

    /**
     * A sole voter may begin with fewer clocks than a majority of its panel, and they may be the wrong ones. So until such a majority
     * agrees, it counts no more of its downtime than a majority's clocks have shown.
     */
    private void weighSoleVotersTime(boolean first, boolean byMajority, boolean agreed, long earliestMicros) {
        if (first) {
            time.doubt(lastVouchedMicros());
        }
        if (byMajority && agreed) {
            time.confirm();
        } else if (byMajority) {
            time.doubt(earliestMicros);
        }
    }

    /** Where no majority agrees, the earliest clock may be the wrong one, and must not stop the timers. */
    private void vouch(int majority) {
        long[] shown = round.values().stream().mapToLong(Lead::shown).sorted().toArray();
        time.latestIs(shown[shown.length - 1]);
        boolean doubting = doubtMicros > TOLERANCE_MICROS;
        long reached = shown[doubting ? majority - 1 : shown.length - majority];
        if (isSoleVoter()) {
            behindMicros = Math.max(0, reached - node.host().wallMicros());
        } else if (doubting) {
            noteBehind(vouchedMicros);
            reached = reachedBy(majority, Lead::shown);
            vouchedMicros = Math.max(vouchedMicros, reached);
            time.reached(reached);
        } else {
            time.reached(reached);
        }
    }

    /** Notes the clocks that are plainly wrong, since they have yet to reach a time that has come. */
    private void noteBehind(long comeMicros) {
        round.forEach((peer, lead) -> {
            if (node.now() + lead.most() < comeMicros - TOLERANCE_MICROS / 2) {
                behind.add(peer);
            }
        });
    }

    /** The most that a majority has reached, if those that are behind count as the latest. A right clock is among the rest. */
    private long reachedBy(int majority, ToLongFunction<Lead> reading) {
        long latest = round.values().stream().mapToLong(reading).max().orElseThrow();
        long[] sorted = round.entrySet().stream()
                .mapToLong(clock -> behind.contains(clock.getKey()) ? latest : reading.applyAsLong(clock.getValue()))
                .sorted()
                .toArray();
        return sorted[sorted.length - majority];
    }

    /** The leader's own clocks may gain. The time loses a tenth until it is no longer ahead, and so never steps back. */
    private void slowTo(long mostMicros) {
        time.set(time.now() - Math.clamp(time.now() - mostMicros, 0, (node.now() - agreedAt) / 10));
    }

    /** Where the clocks leave room for much, it takes the last block's time, since another group may have raised the stamps. */
    private long firstGuess(boolean agreed) {
        Skew skew = skew();
        time.skewIs(skew.micros());
        return agreed ? skew.timeAt(Math.max(ledger.tip().stamp(), node.clock().now())) : lastVouchedMicros();
    }

    private long lastVouchedMicros() {
        return skew().vouchedTimeAt(ledger.tip().stamp());
    }

    private long errorOf(Lead lead) {
        long own = time.now() - node.now();
        return time.isKnown() ? Math.clamp(own, lead.least(), Math.max(lead.least(), lead.most())) - own : 0;
    }

    private Skew skew() {
        return Skew.of(ledger.tip().state().get(Skew.key()));
    }
}
