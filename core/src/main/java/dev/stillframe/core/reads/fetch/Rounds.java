package dev.stillframe.core.reads.fetch;

import dev.stillframe.core.runtime.time.Timers;
import java.util.ArrayList;
import java.util.List;

/**
 * When a node's fetches leave. A batch costs both ends more than dozens of rows do, so fetches gather while the last
 * ones are under way, and then all leave together. The network sets the pace: a lone read never waits, and nor do
 * clients that have all had their answers.
 */
final class Rounds {
    /** A group that is slow holds the others' fetches up for no longer than this. */
    private static final long LONGEST_MICROS = 5_000;

    /** A crowd's round is followed by a rest as long as itself, in which its answers lead to the next rows. */
    private static final long LONGEST_REST_MICROS = 2_000;

    private final Timers timers;
    private List<Errand> gathered = new ArrayList<>();
    private long round;
    private int unanswered;
    private long beganAt;
    private long nextAt;

    Rounds(Timers timers) {
        this.timers = timers;
    }

    void add(Errand errand) {
        gathered.add(errand);
    }

    void answered(Errand errand) {
        if (errand.round == round && --unanswered == 0) {
            long restMicros = timers.load().isPaced() ? Math.min(timers.now() - beganAt, LONGEST_REST_MICROS) : 0;
            nextAt = Math.min(nextAt, timers.now() + restMicros);
        }
    }

    /** The errands that leave now, if any do. */
    List<Errand> take() {
        if (gathered.isEmpty() || !timers.isDue(nextAt)) {
            return List.of();
        }
        List<Errand> leaving = gathered;
        gathered = new ArrayList<>();
        round++;
        leaving.forEach(errand -> errand.round = round);
        unanswered = leaving.size();
        beganAt = timers.now();
        nextAt = beganAt + LONGEST_MICROS;
        return leaving;
    }

    int count() {
        return gathered.size();
    }
}
