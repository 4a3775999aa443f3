package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.runtime.node.Node;
import org.jspecify.annotations.Nullable;

/**
 * One leader's watch over the timekeepers of an era, so that one that has failed is replaced before a second does. So is one that its
 * peers find ill. One that answers late with its whole group stays: no round waits for it, whereas that group would be slow to enter another era.
 */
final class Audit {
    private static final long GAP_MICROS = 500_000;
    private static final long CANDIDATES_MICROS = 100_000;

    /** A timekeeper is replaced once it has left so many questions in a row unanswered. */
    private static final int MOST_QUESTIONS = 3;

    /**
     * The same in a crowd. A node that fails often takes leads along, and no read can join groups that are in different eras. So their
     * new leaders first get the time to be warm and prompt.
     */
    private static final int MOST_QUESTIONS_IN_A_CROWD = 5;

    private static final int MOST_RESTS = 8;

    private final Node node;
    private final Register register;

    private @Nullable Canvass canvass;
    private long dueAt;
    private int questions;

    /** Whether the last question also went to other nodes. */
    private boolean seeking;

    private int inVain;

    Audit(Node node, Register register) {
        this.node = node;
        this.register = register;
    }

    /** Returns a canvass that has found better timekeepers, if there is one. */
    @Nullable
    Canvass turn(Era era, boolean crowded) {
        if (!node.timers().isDue(dueAt)) {
            return null;
        }
        Canvass last = canvass;
        boolean borneOut = last != null && last.bearsOut(era);
        inVain = borneOut ? 0 : inVain;
        if (last != null && !borneOut && seeking) {
            stop();
            rest(GAP_MICROS * Math.min(inVain++, MOST_RESTS));
            return last.haveMostAnswered() && last.improvesOn(era) ? last : null;
        }
        questions = last == null || borneOut ? 1 : questions + 1;
        Canvass current = last == null || borneOut ? register.canvass() : last;
        canvass = current;
        era.keepers().forEach(keeper -> current.ask(keeper.node()));
        seeking = questions >= (crowded ? MOST_QUESTIONS_IN_A_CROWD : MOST_QUESTIONS);
        if (seeking) {
            var _ = current.askMore();
        }
        rest(seeking ? CANDIDATES_MICROS + register.tripMicros() : GAP_MICROS);
        return null;
    }

    /** Forgets its questions, whose answers will no longer reach it. */
    void stop() {
        canvass = null;
    }

    private void rest(long micros) {
        dueAt = node.now() + micros;
        node.timers().wakeAt(dueAt);
    }
}
