package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.runtime.node.Node;
import java.util.LinkedHashMap;
import java.util.Map;

/** A leader's rounds for other nodes' {@link Anchors}. Followers that serve no reads yet share one, and their answers wait for a ride. */
final class Dating {
    private final Node node;
    private final Horizon horizon;
    private final OrderGate gate;

    // Both are by follower.
    private final Map<Integer, Confirmation> answers = new LinkedHashMap<>();
    private Map<Integer, Long> questions = new LinkedHashMap<>();
    private long lastStep;

    Dating(Node node, Horizon horizon, OrderGate gate) {
        this.node = node;
        this.horizon = horizon;
        this.gate = gate;
    }

    /** An asker that is in a hurry also needs attestations from after the round, and so another block. */
    void answer(Ask ask, boolean hurried) {
        if (gate.isIn()) {
            long era = horizon.eras.inUse().id();
            gate.raise(0, (_, most) -> {
                node.send(ask.asker(), new Confirmation(ask.question(), era, most));
                horizon.table.want(hurried ? most + 1 : 0);
            });
        }
    }

    void answerLater(Ask ask) {
        questions.put(ask.asker(), ask.question());
    }

    void turn(long ownSeal) {
        if (!questions.isEmpty() && gate.isIn() && ownSeal / Seals.IDLE_MICROS > lastStep) {
            lastStep = ownSeal / Seals.IDLE_MICROS;
            long era = horizon.eras.inUse().id();
            Map<Integer, Long> asked = questions;
            questions = new LinkedHashMap<>();
            gate.raise(
                    0,
                    (_, most) -> asked.forEach(
                            (asker, question) -> answers.put(asker, new Confirmation(question, era, most))));
        }

        answers.entrySet().removeIf(answer -> {
            boolean rides = answer.getKey() == node.self() || node.outbox().isOpen(answer.getKey());
            if (rides) {
                node.send(answer.getKey(), answer.getValue());
            }
            return rides;
        });
    }
}
