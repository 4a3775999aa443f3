package dev.stillframe.core.reads.fetch;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * This node's fetches from one group, each seen to its answer or its deadline. Every replica would answer alike, so asking
 * another is always safe. It is not always wise: an answer may be late because the group is overloaded. So fetches that
 * may repeat work are rationed, to about one for every two new ones.
 */
final class Upstream {
    private static final long PAUSE_MICROS = 10_000;
    private static final long LAPSE_MICROS = 500_000;
    private static final int REPEAT_COST = 2;
    private static final int MOST_CREDIT = 256 * REPEAT_COST;

    /** Time earns credit too, or a few reads that came alone could be left with none. */
    private static final long MICROS_PER_CREDIT = 5_000;

    private final Node node;
    private final int group;
    private final SteadyReplica steady;
    private final LinkBudget links;
    private final BooleanSupplier takesDetours;
    private final Map<Long, Trip> underWay = new LinkedHashMap<>();
    private long nextId;
    private long nextRetryAt = Long.MAX_VALUE;
    private long credit = MOST_CREDIT;
    private long creditedAt;
    private long probeId;
    private long probedAt;

    /** When fetches began to go unanswered, or 0. Lanes read it. */
    private volatile long troubleSince;

    private volatile long lastTroubleAt;

    Upstream(Node node, int group, SteadyReplica steady, LinkBudget links, BooleanSupplier takesDetours) {
        this.node = node;
        this.group = group;
        this.steady = steady;
        this.links = links;
        this.takesDetours = takesDetours;
        // A late answer to an earlier run of this node must not match anything.
        this.nextId = node.host().random().nextLong();
    }

    void start(Trip trip) {
        if (!node.topology().hasGroup(group)) {
            trip.end(failed(Code.UNAVAILABLE, "the cluster has no group " + Topology.groupName(group)));
            return;
        }
        credit = Math.min(MOST_CREDIT, credit + 1);
        trip.id = nextId++;
        trip.firstSentAt = node.now();
        underWay.put(trip.id, trip);
        send(trip);
        if (steady.takeProbe()) {
            probedAt = node.now();
            probeId = nextId++;
            ask(steady.home(), new Fetch(probeId, trip.frame, steady.patienceMicros(), List.of(), List.of()));
        }
    }

    /** Takes the trip that an answer is for, unless it has ended. */
    @Nullable
    Trip answered(int from, long id) {
        recover();
        if (id == probeId) {
            steady.probed(node.now() - probedAt);
        }
        Trip trip = underWay.remove(id);
        if (trip != null) {
            int replica = node.topology().replicaOf(from);
            steady.answered(replica, node.now() - (trip.replica == replica ? trip.sentAt : trip.firstSentAt));
        }
        return trip;
    }

    void behind(int from, Behind behind) {
        if (behind.sealing()) {
            recover();
        }
        Trip trip = underWay.get(behind.id());
        if (trip != null && trip.replica == node.topology().replicaOf(from)) {
            trip.tooOld += behind.tooOld() ? 1 : 0;
            trip.busy += behind.busy() ? 1 : 0;
            hurry(trip);
            // Once every replica has declined, to go round again is a repeat too.
            trip.turnedDown = !behind.busy() && trip.tries < node.topology().voting();
        }
    }

    void linkDown(int replica) {
        underWay.values().stream().filter(trip -> trip.replica == replica).forEach(this::hurry);
        steady.avoid(replica);
    }

    /** Asks other replicas for what is overdue, and returns whether any trip is still under way. */
    boolean turn() {
        if (!underWay.isEmpty() && node.timers().isDue(nextRetryAt)) {
            credit = Math.min(MOST_CREDIT, credit + (node.now() - creditedAt) / MICROS_PER_CREDIT);
            creditedAt = node.now() - (node.now() - creditedAt) % MICROS_PER_CREDIT;
            nextRetryAt = Long.MAX_VALUE;
            underWay.values().removeIf(trip -> trip.retryAt <= node.now() && !retry(trip));
            underWay.values().forEach(trip -> nextRetryAt = Math.min(nextRetryAt, trip.retryAt));
            node.timers().wakeAt(nextRetryAt);
        }
        return !underWay.isEmpty();
    }

    int count() {
        return underWay.size();
    }

    int steadyReplica() {
        return steady.current();
    }

    @Nullable
    String trouble() {
        return troubleSince == 0
                ? null
                : "no replica of " + Topology.groupName(group) + " that can be reached has sealed the frame";
    }

    /** Only an answer ends trouble, so that of a group which is no longer asked must lapse. */
    boolean hasBeenInTroubleFor(long micros, long now) {
        long since = troubleSince;
        return since != 0 && now - since > micros && now - lastTroubleAt < LAPSE_MICROS;
    }

    boolean isSilent() {
        return troubleSince != 0 && node.now() - troubleSince > node.limits().micros(Limit.HOLD_MS);
    }

    private void send(Trip trip) {
        if (!links.take(node.topology().node(group, steady.current()))) {
            retryAt(trip, node.now() + LinkBudget.MICROS_PER_LINK);
            node.timers().wakeAt(trip.retryAt);
            return;
        }
        trip.replica = steady.current();
        trip.sentAt = node.now();
        trip.turnedDown = false;
        retryAt(trip, node.now() + (steady.patienceMicros() << Math.min(trip.tries / 2, 2)));
        trip.tries++;
        ask(trip.replica, trip.message(node.now()));
    }

    private void ask(int replica, Fetch fetch) {
        int seat = node.topology().node(group, replica);
        if (takesDetours.getAsBoolean()) {
            node.ask(seat, hasBeenInTroubleFor(Fetches.DOWN_MICROS, node.now()), fetch);
        } else {
            node.send(seat, fetch);
        }
    }

    /** Returns whether the trip is still under way. */
    private boolean retry(Trip trip) {
        if (trip.tries == 0 && node.topology().hasGroup(group)) {
            // It has only waited for a link, which says nothing about the group.
            boolean inTime = node.now() < trip.deadlineAt;
            if (inTime) {
                send(trip);
            }
            return inTime;
        }
        Fetched.Failed hopeless = giveUp(trip);
        if (hopeless != null) {
            trip.end(hopeless);
        }
        if (hopeless != null || node.now() >= trip.deadlineAt) {
            return false;
        }
        steady.avoid(trip.replica);
        if (!trip.turnedDown && credit < REPEAT_COST) {
            retryAt(trip, node.now() + steady.patienceMicros());
            return true;
        }
        credit -= trip.turnedDown ? 0 : REPEAT_COST;
        node.counters().increment(Counter.FETCHES_RETRIED);
        send(trip);
        return true;
    }

    /** Notes that a trip is overdue, and says why it should fail, if it should. */
    private Fetched.@Nullable Failed giveUp(Trip trip) {
        Topology topology = node.topology();
        String name = Topology.groupName(group);
        if (!topology.hasGroup(group)) {
            return failed(Code.UNAVAILABLE, "the cluster no longer has " + name);
        }
        if (trip.busy > 0 && (trip.busy >= Math.min(2, topology.voting()) || credit < REPEAT_COST)) {
            return new Fetched.Failed(
                    Overload.FETCHES.failure("the replicas of " + name + " are too busy to serve more rows"));
        }
        if (trip.tooOld >= topology.majority()) {
            // The group has answered, and the fault is the frame's.
            recover();
            String window = node.limits().describe(Limit.SNAPSHOT_WINDOW_MS);
            return failed(Code.UNAVAILABLE, "the frame has left the window of " + name + " (" + window + ")");
        }
        long giveUpMicros = Fetches.giveUpMicros(node.limits());
        if (troubleSince == 0 || node.now() - lastTroubleAt > 2 * giveUpMicros) {
            troubleSince = node.now();
        }
        lastTroubleAt = node.now();
        // Once a group is plainly down, its readers are refused after one round, so that they crowd out no others.
        boolean triedAll = trip.tries >= topology.voting() || credit < REPEAT_COST;
        return triedAll && node.now() - troubleSince > giveUpMicros
                ? failed(Code.UNAVAILABLE, Objects.requireNonNull(trouble()))
                : null;
    }

    private void recover() {
        if (troubleSince != 0) {
            troubleSince = 0;
        }
    }

    private void hurry(Trip trip) {
        retryAt(trip, trip.tries < node.topology().voting() ? 0 : trip.sentAt + PAUSE_MICROS);
    }

    private void retryAt(Trip trip, long micros) {
        trip.retryAt = micros;
        nextRetryAt = Math.min(nextRetryAt, micros);
    }

    private static Fetched.Failed failed(Code code, String why) {
        return new Fetched.Failed(new Failure(code, why));
    }
}
