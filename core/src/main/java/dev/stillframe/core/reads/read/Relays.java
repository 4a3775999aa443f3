package dev.stillframe.core.reads.read;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Sends work to other nodes, one after another, until one does it. A node that takes long is asked whether it is still
 * at it, and is left only if it declines or is silent. So work that is slow, or stalls a thread, is never passed on to do
 * the same to the next node.
 */
final class Relays {

    /** Work with larger arguments stays where it arrived. */
    static final long MOST_ARGUMENT_BYTES = 256 << 10;

    /** A target's deadline is this much earlier, so that its own verdict on a late read arrives in time. */
    private static final long RETURN_MICROS = 20_000;

    private static final long GATHER_MICROS = 3_000;

    private static final class Trip {
        final Work work;
        final long deadlineAt;
        final RelayTargets.Line line;
        final Consumer<Outcome> done;
        int target = Topology.NO_NODE;
        long startedAt;
        long dueAt;

        /** Whether its target has been asked, and has not yet said, that it is still at it. */
        boolean doubted;

        Trip(Work work, long deadlineAt, RelayTargets.Line line, Consumer<Outcome> done) {
            this.work = work;
            this.deadlineAt = deadlineAt;
            this.line = line;
            this.done = done;
        }
    }

    private final Node node;
    private final RelayTargets targets;

    /** Bounded by the reads that the lanes have admitted, and by the leader's backlog. */
    private final Map<Long, Trip> trips = new LinkedHashMap<>();

    private final List<Trip> gathered = new ArrayList<>();
    private long nextBatchAt;
    private long nextId;
    private long nextDueAt = Long.MAX_VALUE;

    Relays(Node node, RelayTargets targets) {
        this.node = node;
        this.targets = targets;
        // A late answer to an earlier run of this node must not match anything.
        this.nextId = node.host().random().nextLong();
    }

    /** {@code done} is called once, by the deadline, and perhaps before this returns. */
    void send(Work work, long deadlineAt, RelayTargets.Line line, Consumer<Outcome> done) {
        start(new Trip(work, deadlineAt, line, done));
    }

    /**
     * Sends work with the next batch. A batch costs both ends more than a page does, so while one is under way the next
     * gathers. It leaves with the first answer, and so clients that wait for their answers never wait for a timer.
     */
    void sendSoon(Work work, long deadlineAt, RelayTargets.Line line, Consumer<Outcome> done) {
        gathered.add(new Trip(work, deadlineAt, line, done));
    }

    void receive(int from, Relayed relayed) {
        Trip trip = trips.get(relayed.id());
        Outcome outcome = relayed.outcome();
        // A reader that has just started is slow even to decline, so it gets no work yet.
        boolean unready = trip == null && outcome instanceof Outcome.Declined;
        if (!unready) {
            targets.heard(from);
        }
        if (trip == null) {
            return;
        }
        if (outcome == null) {
            trip.doubted &= from != trip.target;
        } else if (!(outcome instanceof Outcome.Declined)) {
            nextBatchAt = 0;
            targets.served(from);
            end(relayed.id(), trip, outcome);
        } else if (from == trip.target) {
            targets.declined(from);
            tryNext(relayed.id(), trip);
        }
    }

    void linkDown(int peer) {
        targets.fellSilent(peer, false);
        for (Trip trip : trips.values()) {
            if (trip.target == peer) {
                trip.doubted = true;
                dueAt(trip, 0);
            }
        }
    }

    void turn() {
        if (!gathered.isEmpty() && (trips.isEmpty() || node.timers().isDue(nextBatchAt))) {
            nextBatchAt = node.now() + GATHER_MICROS;
            gathered.forEach(this::start);
            gathered.clear();
        }
        targets.forEachToProbe(peer -> node.send(peer, Relay.probe(nextId++)));
        if (trips.isEmpty() || !node.timers().isDue(nextDueAt)) {
            return;
        }
        nextDueAt = Long.MAX_VALUE;
        for (long id : List.copyOf(trips.keySet())) {
            Trip trip = Objects.requireNonNull(trips.get(id));
            if (trip.dueAt <= node.now()) {
                review(id, trip);
            } else {
                dueAt(trip, trip.dueAt);
            }
        }
        node.timers().wakeAt(nextDueAt);
    }

    int count() {
        return trips.size() + gathered.size();
    }

    private void start(Trip trip) {
        long id = nextId++;
        trip.startedAt = node.now();
        trips.put(id, trip);
        tryNext(id, trip);
    }

    private void review(long id, Trip trip) {
        if (node.now() >= trip.deadlineAt) {
            String target = node.topology().nodeName(trip.target);
            Request call = trip.work.request();
            String why = call.service() + "." + call.method() + " missed its deadline, waiting for " + target;
            end(id, trip, Outcome.refused(new Failure(Code.DEADLINE, why)));
        } else if (trip.doubted) {
            targets.fellSilent(trip.target, true);
            tryNext(id, trip);
        } else {
            trip.doubted = true;
            node.send(trip.target, new Relay(id, 0, null));
            dueAt(trip, node.now() + patienceFor(trip));
        }
    }

    private void tryNext(long id, Trip trip) {
        aim(trip, trip.line.next());
        if (trip.target == Topology.NO_NODE) {
            end(id, trip, new Outcome.Declined());
            return;
        }
        long leftMicros = Math.max(0, trip.deadlineAt - node.now());
        trip.doubted = false;
        dueAt(trip, node.now() + patienceFor(trip));
        node.send(trip.target, new Relay(id, leftMicros - Math.min(RETURN_MICROS, leftMicros / 8), trip.work));
        if (trip.work instanceof Work.Read) {
            node.counters().increment(Counter.READS_RELAYED);
        }
    }

    private void end(long id, Trip trip, Outcome outcome) {
        trips.remove(id);
        aim(trip, Topology.NO_NODE);
        trip.done.accept(outcome);
    }

    /** Whatever the targets are like, two that are silent leave it half of its time. */
    private long patienceFor(Trip trip) {
        long mostMicros = Math.max(RelayTargets.LEAST_PATIENCE_MICROS, (trip.deadlineAt - trip.startedAt) / 8);
        return Math.min(targets.patienceMicros(), mostMicros);
    }

    private void aim(Trip trip, int target) {
        targets.count(trip.target, -1);
        targets.count(target, 1);
        trip.target = target;
    }

    private void dueAt(Trip trip, long micros) {
        trip.dueAt = Math.min(micros, trip.deadlineAt);
        nextDueAt = Math.min(nextDueAt, trip.dueAt);
    }
}
