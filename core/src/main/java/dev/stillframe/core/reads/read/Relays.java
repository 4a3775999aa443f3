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
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends work to other nodes, one after another, until one does it. A node that takes long is asked whether it is still
 * at it, and is left only if it declines or is silent. So work that is slow, or stalls a thread, is never passed on to do
 * the same to the next node.
 *
 * <p>Work that only one group can do is given up early only if all its replicas decline. Otherwise it <em>lingers</em> until one
 * of the silent ones speaks, or its deadline comes. An update's reads linger too, for as long as their {@link Asker} says. A
 * reader that is short of processor answers late, and to have dropped the work by then would only make it do that again.
 */
final class Relays {

    /** Work with larger arguments stays where it arrived. */
    static final long MOST_ARGUMENT_BYTES = 256 << 10;

    /** A target's deadline is this much earlier, so that its own verdict on a late read arrives in time. */
    private static final long RETURN_MICROS = 20_000;

    private static final long GATHER_MICROS = 3_000;

    /** How often the silent replicas are asked about work that lingers. */
    private static final long LINGER_MICROS = 200_000;

    /** The sender of an update's reads, which follows what they wait for. */
    interface Asker {
        /** Hears the groups that the target has named. */
        void awaits(List<Integer> groups);

        /** Whether the groups are at fault, so that no other node would do better. */
        boolean excuses(Outcome.Stuck stuck);

        /** Whether it can afford to wait for another reader, after one that was silent. */
        boolean hasTimeForAnother();

        /** Hears that no reader answers, and returns until when it would rather wait for them than have the work back. */
        long awaitsSilentReaders();
    }

    private static final class Trip {
        final Work work;
        final long deadlineAt;
        final RelayTargets.Line line;
        final Consumer<Outcome> done;

        /** The group that alone can do it, if there is one, and its replicas that were left for their silence. */
        int group = Topology.NO_GROUP;

        List<Integer> silent = List.of();

        @Nullable
        Asker asker;

        boolean lingers;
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
    private final IntPredicate isLate;

    /** Bounded by the reads that the lanes have admitted, and by the leader's backlog. */
    private final Map<Long, Trip> trips = new LinkedHashMap<>();

    /** By group, how many trips linger. */
    private final Map<Integer, Integer> lingering = new ConcurrentHashMap<>();

    private final List<Trip> gathered = new ArrayList<>();
    private long nextBatchAt;
    private long nextId;
    private long nextDueAt = Long.MAX_VALUE;

    Relays(Node node, RelayTargets targets, IntPredicate isLate) {
        this.node = node;
        this.targets = targets;
        this.isLate = isLate;
        // A late answer to an earlier run of this node must not match anything.
        this.nextId = node.host().random().nextLong();
    }

    /** {@code done} is called once, by the deadline, and perhaps before this returns. */
    void send(Work work, long deadlineAt, RelayTargets.Line line, Consumer<Outcome> done) {
        start(new Trip(work, deadlineAt, line, done));
    }

    /** As {@link #send}, for an update's reads. */
    void sendToReader(Inquiry inquiry, long deadlineAt, Asker asker, Consumer<Outcome> done) {
        var trip = new Trip(inquiry, deadlineAt, targets.readers(), done);
        trip.asker = asker;
        trip.silent = new ArrayList<>(0);
        start(trip);
    }

    /** As {@link #send}, for work that only the replicas of one group can do. */
    void sendToGroup(int group, Work work, long deadlineAt, RelayTargets.Line replicas, Consumer<Outcome> done) {
        var trip = new Trip(work, deadlineAt, replicas, done);
        trip.group = group;
        trip.silent = new ArrayList<>(0);
        start(trip);
    }

    /** Any thread: whether some work lingers for this group, so that another node might do better. */
    boolean isUnheard(int group) {
        return lingering.containsKey(group);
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
        boolean declined = outcome instanceof Outcome.Declined
                || (outcome instanceof Outcome.Stuck stuck && (trip.asker == null || !trip.asker.excuses(stuck)));
        if (outcome != null && !declined) {
            nextBatchAt = 0;
            targets.served(from);
            end(relayed.id(), trip, outcome);
        } else if (trip.lingers && trip.silent.remove(Integer.valueOf(from))) {
            resume(relayed.id(), trip, from, outcome == null);
        } else if (outcome == null) {
            trip.doubted &= from != trip.target;
            if (trip.asker != null && from == trip.target) {
                trip.asker.awaits(relayed.awaited());
            }
        } else if (from == trip.target) {
            if (trip.asker != null || !blamesLateGroup(outcome)) {
                targets.declined(from);
            }
            tryNext(relayed.id(), trip);
        }
    }

    /** A reader that waited for a group which is late here too is well, and must still get the reads of other groups. */
    private boolean blamesLateGroup(Outcome outcome) {
        return outcome instanceof Outcome.Stuck stuck && stuck.groups().stream().anyMatch(isLate::test);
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
        targets.forEachToProbe(peer -> node.ask(peer, false, Relay.probe(nextId++)));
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
        if (trip.lingers) {
            linger(id, trip);
        } else if (node.now() >= trip.deadlineAt) {
            String target = node.topology().nodeName(trip.target);
            Request call = trip.work.request();
            String why = call.service() + "." + call.method() + " missed its deadline, waiting for " + target;
            end(id, trip, Outcome.refused(new Failure(Code.DEADLINE, why)));
        } else if (trip.doubted) {
            targets.fellSilent(trip.target, true);
            if (trip.group != Topology.NO_GROUP || trip.asker != null) {
                trip.silent.add(trip.target);
            }
            if (trip.asker == null || trip.asker.hasTimeForAnother()) {
                tryNext(id, trip);
            } else {
                end(id, trip, new Outcome.Declined());
            }
        } else {
            trip.doubted = true;
            node.ask(trip.target, false, new Relay(id, 0, null));
            dueAt(trip, node.now() + patienceFor(trip));
        }
    }

    private void tryNext(long id, Trip trip) {
        aim(trip, trip.line.next());
        if (trip.target == Topology.NO_NODE) {
            linger(id, trip);
        } else {
            handOver(id, trip);
        }
    }

    private void linger(long id, Trip trip) {
        long untilMicros = trip.silent.isEmpty() ? 0 : Math.min(trip.deadlineAt, lingersUntil(trip));
        if (node.now() >= untilMicros) {
            end(id, trip, new Outcome.Declined());
            return;
        }
        if (!trip.lingers) {
            trip.lingers = true;
            lingering.merge(trip.group, 1, Integer::sum);
        }
        trip.silent.forEach(replica -> node.ask(replica, true, new Relay(id, 0, null)));
        dueAt(trip, Math.min(untilMicros, node.now() + LINGER_MICROS));
    }

    private long lingersUntil(Trip trip) {
        if (trip.asker == null) {
            return node.topology().hasGroup(trip.group) ? trip.deadlineAt : 0;
        }
        return targets.hasReaderBesides(trip.silent) ? 0 : trip.asker.awaitsSilentReaders();
    }

    private void resume(long id, Trip trip, int replica, boolean hasTheWork) {
        aim(trip, replica);
        if (hasTheWork) {
            trust(trip);
            return;
        }
        // More of its answers to the questions about the old id may be on their way, and those do not decline the work.
        long newId = nextId++;
        trips.remove(id);
        trips.put(newId, trip);
        handOver(newId, trip);
    }

    private void trust(Trip trip) {
        trip.doubted = false;
        dueAt(trip, node.now() + patienceFor(trip));
    }

    private void handOver(long id, Trip trip) {
        long leftMicros = Math.max(0, trip.deadlineAt - node.now());
        trust(trip);
        node.ask(trip.target, false, new Relay(id, leftMicros - Math.min(RETURN_MICROS, leftMicros / 8), trip.work));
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
        if (trip.lingers) {
            trip.lingers = false;
            lingering.computeIfPresent(trip.group, (_, count) -> count == 1 ? null : count - 1);
        }
        targets.count(trip.target, -1);
        targets.count(target, 1);
        trip.target = target;
    }

    private void dueAt(Trip trip, long micros) {
        trip.dueAt = Math.min(micros, trip.deadlineAt);
        nextDueAt = Math.min(nextDueAt, trip.dueAt);
    }
}
