package dev.stillframe.core.runtime.survey;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Gathers every node's {@link Vitals}. Only a look or an inquiry starts a round, and watchers share rounds. */
public final class Survey {
    private static final long ROUND_MICROS = 500_000;

    /** Long enough that one lost answer does not make a node look dead. */
    private static final long KEPT_MICROS = 2_500_000;

    private record Heard(Vitals vitals, long at) {}

    private record Inquiry(long since, Consumer<Map<Integer, Vitals>> then) {}

    private final Node node;
    private final ArrayDeque<Inquiry> inquiries = new ArrayDeque<>();
    private final Map<Integer, Heard> heard = new HashMap<>();
    private long nextRoundAt = Long.MIN_VALUE;
    private long reportsUntil = Long.MIN_VALUE;
    private Supplier<String> reporter = () -> "";

    public Survey(Node node) {
        this.node = node;
    }

    /** Asks every node, this one too, unless it has just done so. */
    public void poll() {
        node.timers().refresh();
        if (node.now() >= nextRoundAt) {
            nextRoundAt = node.now() + ROUND_MICROS;
            for (int peer : node.topology().nodeNumbers()) {
                node.send(peer, new Poll(node.now() < reportsUntil));
            }
        }
    }

    /** Has the next few rounds also ask for {@link Vitals#report}. */
    public void wantReports() {
        node.timers().refresh();
        reportsUntil = node.now() + KEPT_MICROS;
    }

    public void reportWith(Supplier<String> report) {
        reporter = report;
    }

    public Vitals answer(Decoder poll, Vitals own) {
        return poll.bool() ? own.with(own.warnings(), reporter.get()) : own;
    }

    /** Calls back with the {@link #answers} once every node has given a new one, or the rest look dead. */
    public void inquire(Consumer<Map<Integer, Vitals>> then) {
        poll();
        inquiries.add(new Inquiry(node.now(), then));
    }

    public void turn() {
        while (!inquiries.isEmpty() && isOver(inquiries.element())) {
            inquiries.remove().then().accept(answers());
        }
        if (!inquiries.isEmpty() && node.timers().isDue(nextRoundAt)) {
            poll();
        }
    }

    private boolean isOver(Inquiry inquiry) {
        boolean allHeard = true;
        for (int peer : node.topology().nodeNumbers()) {
            Heard last = heard.get(peer);
            allHeard &= last != null && last.at() >= inquiry.since();
        }
        return allHeard || node.timers().isDue(inquiry.since() + KEPT_MICROS);
    }

    public void receive(int from, Vitals vitals) {
        heard.put(from, new Heard(vitals, node.now()));
    }

    /** The newest answer of each node that has answered lately. */
    public Map<Integer, Vitals> answers() {
        node.timers().refresh();
        Map<Integer, Vitals> recent = new HashMap<>();
        heard.values().removeIf(answer -> node.now() - answer.at() > KEPT_MICROS);
        heard.forEach((peer, answer) -> recent.put(peer, answer.vitals()));
        return recent;
    }
}
