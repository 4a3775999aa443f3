package dev.stillframe.core.reads.fetch;

import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.runtime.time.Timers;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * When a node's fetches leave. A batch costs both ends more than dozens of rows do, so fetches gather while the last
 * ones are under way, and then all leave together. The network sets the pace: a lone read never waits, and nor do
 * clients that have all had their answers. Only a crowded reader keeps a slower pace of its own.
 */
final class Rounds {
    /** A group that is slow holds the others' fetches up for no longer than this. */
    private static final long LONGEST_MICROS = 5_000;

    /** A crowd's round is followed by a rest as long as itself, in which its answers lead to the next rows. */
    private static final long LONGEST_REST_MICROS = 2_000;

    /** A crowded reader's round lasts this long for each group that it asks, or a quick network would only multiply batches. */
    private static final long MICROS_PER_BATCH = 400;

    private static final long SLOWEST_PACE_MICROS = 20_000;

    /** How long its answers wait for one another, so that each lane wakes once for them. */
    private static final long GATHER_MICROS = 1_000;

    private static final long NEVER = Long.MAX_VALUE;

    private final Node node;
    private final Timers timers;

    /** By group, the trip that is taking errands. */
    private final @Nullable Trip[] boarding;

    private List<Trip> gathered = new ArrayList<>();
    private int gatheredGroups;
    private long round;
    private int unanswered;
    private long beganAt;
    private long earliestAt;
    private long nextAt;
    private long answersDueAt = NEVER;

    Rounds(Node node) {
        this.node = node;
        this.timers = node.timers();
        this.boarding = new Trip[node.settings().groupRoom()];
    }

    void add(FetchBatch errand) {
        Trip trip = boarding[errand.group];
        if (trip != null && trip.takes(errand)) {
            trip.add(errand);
        } else {
            gatheredGroups += trip == null ? 1 : 0;
            Trip next = new Trip(errand);
            boarding[errand.group] = next;
            gathered.add(next);
        }
    }

    void answered(Trip trip) {
        answersDueAt = Math.min(answersDueAt, timers.now() + (keepsOwnPace() ? GATHER_MICROS : 0));
        if (trip.round == round && --unanswered == 0) {
            long restMicros = timers.load().isPaced() ? Math.min(timers.now() - beganAt, LONGEST_REST_MICROS) : 0;
            nextAt = Math.min(nextAt, timers.now() + restMicros);
            answersDueAt = timers.now();
        }
    }

    /** Whether the answers that have come go to their lanes now. */
    boolean takeAnswers() {
        boolean due = timers.isDue(answersDueAt);
        answersDueAt = due ? NEVER : answersDueAt;
        return due;
    }

    boolean isDue() {
        return timers.isDue(Math.max(nextAt, earliestAt));
    }

    /** The trips that leave now, if any do. */
    List<Trip> take() {
        if (gathered.isEmpty() || !isDue()) {
            return List.of();
        }
        List<Trip> leaving = gathered;
        gathered = new ArrayList<>();
        round++;
        for (Trip trip : leaving) {
            trip.round = round;
            boarding[trip.group] = null;
        }
        unanswered = leaving.size();
        beganAt = timers.now();
        nextAt = beganAt + LONGEST_MICROS;
        earliestAt = beganAt + (keepsOwnPace() ? Math.min(MICROS_PER_BATCH * gatheredGroups, SLOWEST_PACE_MICROS) : 0);
        gatheredGroups = 0;
        return leaving;
    }

    int count() {
        return gathered.size();
    }

    private boolean keepsOwnPace() {
        return node.settings().isReader() && timers.load().isPaced();
    }
}
