package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Heights;
import dev.stillframe.core.runtime.node.Node;
import java.util.Arrays;
import java.util.List;

/** What a node that serves reads asks of leaders: to be kept informed, and to confirm their seals when a read waits. */
final class Questions {
    static final long LISTEN_MICROS = 250_000;
    private static final long UNANSWERED_MICROS = 30_000;
    /** The least time between questions to one group, which all waiting reads share. */
    private static final long GAP_MICROS = 5_000;
    /** A leader that is silent for this long may have been replaced. Asking another replica may cost a new link. */
    private static final long DOUBT_MICROS = 2 * UNANSWERED_MICROS;
    /** The budget for reads of several groups is one question in this time, and so many may be saved up. */
    private static final long BUDGET_MICROS = 8_000;

    private static final int BURST = 32;
    private static final long ROUND_GAP_MICROS = 2_000;
    /** While rounds are slow, about so many are under way at once. A read then waits for at most this part of one more. */
    private static final int ROUNDS_AT_ONCE = 8;
    /** After this long with another group, a node tries its usual one again. */
    private static final long AWAY_MICROS = 3_000_000;

    private static final long NEVER = Long.MIN_VALUE / 2;

    private final Node node;
    private final Horizon horizon;
    /** Added to the time of a question, so that an answer to an earlier run of this node matches none. */
    private final long nonce;

    private final long startedAt;
    /** By group, the times of the last question, and of the last that was answered. */
    private final long[] askedAt;

    private final long[] answeredAt;
    private final long[] unansweredSince;
    private final long[] tableSentAt;
    private long budgetSpentUntil = NEVER;
    private long lastAnsweredAt = NEVER;
    private long roundAt = NEVER;
    /** Every round that is still awaited was asked for at or after this time. */
    private long roundsOpenSince = NEVER;

    private boolean awaitsRound;
    private long listenAt = NEVER;
    private long listenedAt = NEVER;
    private boolean listenedEagerly;
    private int listenedTo = Topology.NO_GROUP;
    private int away = Topology.NO_GROUP;
    private long awayUntil;

    Questions(Node node, Horizon horizon) {
        this.node = node;
        this.horizon = horizon;
        this.nonce = node.host().random().nextLong();
        this.startedAt = node.now();
        this.askedAt = new long[node.settings().groupRoom()];
        Arrays.fill(askedAt, NEVER);
        this.answeredAt = askedAt.clone();
        this.unansweredSince = askedAt.clone();
        this.tableSentAt = askedAt.clone();
    }

    void receive(int from, Confirmation confirmation) {
        long at = confirmation.question() - nonce;
        int group = node.topology().groupOf(from);
        if (at < startedAt || at > node.now() || group == Topology.NO_GROUP) {
            return;
        }

        if (confirmation.era() != Era.ALONE) {
            horizon.anchors = horizon.anchors.withEra(confirmation.era(), confirmation.stamp(), at);
            roundsOpenSince = Math.max(roundsOpenSince, at);
            awaitsRound &= at < roundAt;
        } else {
            answeredAt[group] = Math.max(answeredAt[group], at);
            lastAnsweredAt = Math.max(lastAnsweredAt, at);
            horizon.anchors = horizon.anchors.withGroup(group, confirmation.stamp(), at, horizon.stable);
        }
    }

    /** The time of the last question that any group has answered. */
    long answeredAt() {
        return lastAnsweredAt;
    }

    /** Renews this node's place among some leader's listeners, and finds another leader if that one does not answer. An {@code eager} one hears of every frame. */
    void listen(boolean eager) {
        boolean unanswered = listenedTo != Topology.NO_GROUP && answeredAt[listenedTo] < listenedAt;
        boolean deserted = listenedTo != Topology.NO_GROUP
                && horizon.table.isLate(listenedTo)
                && node.now() - listenedAt >= UNANSWERED_MICROS
                && informant() != listenedTo;
        if (!deserted
                && (listenedEagerly || !eager)
                && !node.timers().isDue(unanswered ? listenedAt + LISTEN_MICROS / 2 : listenAt)) {
            return;
        }
        if (unanswered && !deserted) {
            List<Integer> groups = node.topology().groupNumbers();
            // In turn, since by chance it could go on missing the one that it can reach.
            int last = groups.indexOf(away);
            away = groups.get(last < 0 ? node.host().random().nextInt(groups.size()) : (last + 1) % groups.size());
            awayUntil = node.now() + AWAY_MICROS;
        }
        listenedTo = informant();
        listenedAt = node.now();
        listenedEagerly = eager;
        listenAt = node.now() + LISTEN_MICROS;
        node.timers().wakeIn(LISTEN_MICROS / 2);
        horizon.ask(
                listenedTo,
                new Ask(node.self(), eager ? Ask.Kind.LISTEN : Ask.Kind.STAND_BY, 0, node.now() + nonce),
                unanswered);
    }

    /** In place of {@link #listen}: asks its own leader for a round now and then, in a batch that goes there anyway. */
    void keepDated() {
        int leader = horizon.leaders.node(node.group());
        if (node.now() >= roundAt + LISTEN_MICROS / 2
                && node.topology().groupCount() > 1
                && leader != Topology.NO_NODE
                && (leader == node.self() || node.outbox().isOpen(leader))) {
            roundAt = node.now();
            roundsOpenSince = roundAt;
            node.send(leader, new Ask(node.self(), Ask.Kind.DATE, 0, node.now() + nonce));
        }
    }

    /** Asks a prompt group for a round from after a time, which dates every group once their next attestations come. */
    void round(long sinceMicros, long stamp, Heights prompt) {
        long gap = roundAt < sinceMicros
                ? Math.clamp((roundAt - roundsOpenSince) / ROUNDS_AT_ONCE, ROUND_GAP_MICROS, UNANSWERED_MICROS)
                : UNANSWERED_MICROS;
        if (node.timers().isDue(roundAt + gap)) {
            roundAt = node.now();
            roundsOpenSince = awaitsRound ? roundsOpenSince : roundAt;
            awaitsRound = true;
            node.timers().wakeIn(UNANSWERED_MICROS);

            int home = home();
            int next = prompt.next(home) >= 0 ? prompt.next(home) : prompt.next(0);
            int group = node.topology().hasGroup(next) ? next : home;
            horizon.askAgain(group, new Ask(node.self(), Ask.Kind.ROUND, stamp, node.now() + nonce));
        }
    }

    /** Asks its own group and its usual one to date themselves, which needs no timekeeper. */
    void anchor(long sinceMicros, long stamp) {
        int own = node.group();
        if (own != Topology.NO_GROUP) {
            confirm(own, sinceMicros, stamp);
        }
        if (home() != own) {
            confirm(home(), sinceMicros, stamp);
        }
    }

    /** Asks a group to seal a stamp and to confirm a new attestation, unless it has been asked lately. */
    void confirm(int group, long stamp) {
        confirm(group, NEVER, stamp);
    }

    /**
     * Whether the budget has room for a question on behalf of a read of several groups. When frames are late all such reads
     * wait at once, and to ask each group for each node would make the leaders later still.
     */
    boolean mayAskAround() {
        return node.timers().isDue(budgetSpentUntil - BURST * BUDGET_MICROS);
    }

    /** Whether half of that budget is left. */
    boolean hasQuestionsToSpare() {
        return node.now() >= budgetSpentUntil - BURST / 2 * BUDGET_MICROS;
    }

    /** As {@link #confirm}, within that budget. */
    void askAround(int group, long stamp) {
        if (node.topology().hasGroup(group) && mayAskAround() && confirm(group, NEVER, stamp)) {
            budgetSpentUntil = Math.max(budgetSpentUntil, node.now()) + BUDGET_MICROS;
        }
    }

    /** Asks sooner if the last question was from before a time, and returns whether it has asked. */
    private boolean confirm(int group, long sinceMicros, long stamp) {
        long gap = askedAt[group] < sinceMicros ? GAP_MICROS : UNANSWERED_MICROS;
        if (!node.timers().isDue(askedAt[group] + gap)) {
            return false;
        }
        if (answeredAt[group] >= unansweredSince[group]) {
            unansweredSince[group] = node.now();
        }
        askedAt[group] = node.now();
        node.timers().wakeIn(UNANSWERED_MICROS);
        var ask = new Ask(node.self(), Ask.Kind.CONFIRM, stamp, node.now() + nonce);
        if (node.now() - tableSentAt[group] < UNANSWERED_MICROS) {
            horizon.askAgain(group, ask);
        } else {
            tableSentAt[group] = node.now();
            horizon.ask(group, ask, node.now() - unansweredSince[group] >= DOUBT_MICROS);
        }
        return true;
    }

    private int informant() {
        return horizon.hub() == Topology.NO_NODE ? home() : node.topology().groupOf(horizon.hub());
    }

    /** Its own group, or else a hub's. */
    private int home() {
        Topology topology = node.topology();
        if (node.now() < awayUntil && topology.hasGroup(away) && !horizon.isInTouch()) {
            return away;
        }
        Sections sections = horizon.sections();
        return node.settings().hasGroup()
                ? node.group()
                : Sections.hubOf(sections.groupsOf(node.self() % sections.count()), horizon.table);
    }
}
