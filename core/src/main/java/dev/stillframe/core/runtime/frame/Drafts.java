package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;

/** A leader's {@link OrderReport words} on their way: it drafts one for each round of seals, and its followers confirm it. */
final class Drafts {
    private static final int MOST_UNCONFIRMED = 32;

    /**
     * @param pulseAt the first pulse after it has at least this time
     * @param questions by asker
     * @param awaited whether anybody waits for it
     */
    private record Draft(OrderReport word, long pulseAt, Map<Integer, Long> questions, boolean awaited) {}

    private final Node node;
    private final Horizon horizon;
    private final SealTable table;
    private final Hold hold;
    private final Pace pace;
    private final ArrayDeque<Draft> unconfirmed = new ArrayDeque<>();
    private Map<Integer, Long> questions = new LinkedHashMap<>();
    private long questionCount;
    private boolean hurried;
    private long number;

    Drafts(Node node, Horizon horizon, Hold hold) {
        this.node = node;
        this.horizon = horizon;
        this.table = horizon.table;
        this.hold = hold;
        this.pace = new Pace(node.timers());
    }

    void take(Ask ask) {
        questions.put(ask.asker(), ask.question());
        questionCount++;
        hurried |= ask.kind() == Ask.Kind.CONFIRM;
    }

    /** Returns whether a word that somebody waits for has been confirmed. */
    boolean turn() {
        long before = pace.round();
        long round = Math.min(hold.ownSeal(), table.sealedByAll());
        boolean awaited = confirm();
        // Questions that come while one is being confirmed share the next word.
        if (pace.take(round, table.sealVersion() + questionCount, hurried && !isAnswering())) {
            draft(table.wanted() > before);
        }
        return confirm() || awaited;
    }

    private boolean isAnswering() {
        return !unconfirmed.isEmpty() && !unconfirmed.getLast().questions().isEmpty();
    }

    private boolean confirm() {
        boolean awaited = false;
        while (!unconfirmed.isEmpty()
                && horizon.isConfirmed(unconfirmed.getFirst().pulseAt())) {
            Draft draft = unconfirmed.removeFirst();
            table.add(node.group(), draft.word());
            awaited |= draft.awaited();
            draft.questions().forEach((asker, question) -> {
                node.send(asker, table.whole());
                node.send(asker, new Confirmation(question, draft.word().sealed()));
            });
        }
        return awaited;
    }

    private void draft(boolean wanted) {
        OrderReport word = hold.draft(++number);
        boolean alone = node.topology().groupNumbers().size() == 1;
        if (alone) {
            // It says nothing of any other group, so there is nothing to confirm.
            table.add(node.group(), word);
        } else if (hurried) {
            // A word that has heard a later seal than this one will show that it was made after the question.
            table.want(word.sealed() + 1);
        }
        if (unconfirmed.size() == MOST_UNCONFIRMED) {
            Draft replaced = unconfirmed.removeLast();
            replaced.questions().forEach(questions::putIfAbsent);
        }
        boolean echo = !questions.isEmpty() || (wanted && !alone);
        unconfirmed.add(new Draft(word, horizon.beginRound(echo), questions, wanted || hurried));
        questions = new LinkedHashMap<>();
        hurried = false;
    }
}
