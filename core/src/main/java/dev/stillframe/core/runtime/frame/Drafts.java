package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * A leader's {@link Attestation attestations} on their way. It drafts what it knows to be stored, and its followers' next echo confirms
 * that. The echo often comes with a block's acknowledgements, and then costs no message.
 */
final class Drafts {
    private static final int MOST_UNCONFIRMED = 256;

    /**
     * @param pulseAt the first pulse after it has at least this time
     * @param questions by asker
     */
    private record Draft(long spell, long stored, long sealed, long pulseAt, Map<Integer, Long> questions) {}

    private final Node node;
    private final Horizon horizon;
    private final OrderGate gate;
    private final Pace answers;
    private final ArrayDeque<Draft> unconfirmed = new ArrayDeque<>();
    private Map<Integer, Long> questions = new LinkedHashMap<>();
    private long questionCount;
    private int answering;
    private boolean hurried;
    private long sealed;
    private long answersFrom;

    // These are of one spell.
    private long spell;
    private long drafted;
    private long confirmed;
    private long echoed;
    private long high;

    Drafts(Node node, Horizon horizon, OrderGate gate) {
        this.node = node;
        this.horizon = horizon;
        this.gate = gate;
        this.answers = new Pace(node.timers());
    }

    void answerFrom(long stamp) {
        answersFrom = stamp;
    }

    void take(Ask ask) {
        questions.put(ask.asker(), ask.question());
        questionCount++;
        hurried |= ask.kind() == Ask.Kind.CONFIRM;
    }

    /** Returns whether there is a new attestation that somebody waits for, as they do for any frame up to {@code wanted}. */
    boolean turn(long ownSeal, long wanted) {
        if (spell != gate.spell()) {
            spell = gate.spell();
            drafted = 0;
            confirmed = 0;
            echoed = 0;
            high = 0;
        }
        if (ownSeal > sealed) {
            sealed = ownSeal;
            // The followers that feed readers need its certificate.
            var _ = horizon.beginRound(false);
        }

        long before = high;
        confirm();
        draft();
        confirm();

        long due = Math.min(sealed, drafted);
        if (wanted > high && due > Math.max(confirmed, echoed)) {
            echoed = drafted;
            var _ = horizon.beginRound(true);
        }
        return high > before && wanted > before;
    }

    private void draft() {
        long stored = gate.isIn() ? horizon.eras.stored() : 0;
        // Questions that come while one is being confirmed share the next echo.
        boolean answer = sealed >= answersFrom && answers.take(0, questionCount, hurried && answering == 0);
        if (!answer && stored <= drafted) {
            return;
        }

        if (unconfirmed.size() == MOST_UNCONFIRMED) {
            // Its askers ask again.
            answering -= unconfirmed.removeLast().questions().isEmpty() ? 0 : 1;
        }
        drafted = stored;
        unconfirmed.add(new Draft(spell, stored, sealed, horizon.beginRound(answer), answer ? questions : Map.of()));
        if (answer) {
            answering++;
            questions = new LinkedHashMap<>();
            hurried = false;
        }
    }

    private void confirm() {
        publish();
        while (!unconfirmed.isEmpty()
                && horizon.isConfirmed(unconfirmed.getFirst().pulseAt())) {
            Draft draft = unconfirmed.removeFirst();
            confirmed = draft.spell() == spell ? draft.stored() : confirmed;
            publish();

            answering -= draft.questions().isEmpty() ? 0 : 1;
            draft.questions().forEach((asker, question) -> {
                horizon.briefs.tell(asker);
                node.send(asker, new Confirmation(question, Era.ALONE, draft.sealed()));
            });
        }
    }

    private void publish() {
        long reach = gate.isAlone() ? sealed : gate.isIn() ? Math.min(sealed, confirmed) : 0;
        if (reach > high && reach >= gate.low()) {
            high = reach;
            horizon.table.add(node.group(), gate.attestation(high));
        }
    }
}
