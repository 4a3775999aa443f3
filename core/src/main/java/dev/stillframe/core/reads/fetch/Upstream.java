package dev.stillframe.core.reads.fetch;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * This node's fetches from one group, each seen to its answer or its deadline. Every replica would answer alike, so asking
 * another is always safe. It is not always wise: an answer may be late because the group is overloaded. So fetches that
 * may repeat work are rationed, to about one for every two new ones.
 */
final class Upstream {
    private static final long PAUSE_MICROS = 10_000;
    private static final int REPEAT_COST = 2;
    private static final int MOST_CREDIT = 256 * REPEAT_COST;

    /** Time earns credit too, or a few reads that came alone could be left with none. */
    private static final long MICROS_PER_CREDIT = 5_000;

    private final Node node;
    private final int group;
    private final SteadyReplica steady;
    private final Map<Long, Errand> underWay = new LinkedHashMap<>();
    private long nextId;
    private long nextRetryAt = Long.MAX_VALUE;
    private long credit = MOST_CREDIT;
    private long creditedAt;
    private long probeId;
    private long probedAt;

    /** When fetches began to go unanswered, or 0. Lanes read it. */
    private volatile long troubleSince;

    private long lastTroubleAt;

    Upstream(Node node, int group, SteadyReplica steady) {
        this.node = node;
        this.group = group;
        this.steady = steady;
        // A late answer to an earlier run of this node must not match anything.
        this.nextId = node.host().random().nextLong();
    }

    void start(Errand errand) {
        if (!node.topology().hasGroup(group)) {
            errand.end(failed(Code.UNAVAILABLE, "the cluster has no group " + Topology.groupName(group)));
            return;
        }
        credit = Math.min(MOST_CREDIT, credit + 1);
        errand.id = nextId++;
        errand.firstSentAt = node.now();
        underWay.put(errand.id, errand);
        send(errand);
        if (steady.takeProbe()) {
            probedAt = node.now();
            probeId = nextId++;
            node.send(
                    node.topology().node(group, steady.home()),
                    new Fetch(probeId, errand.frame, steady.patienceMicros(), List.of(), List.of()));
        }
    }

    /** Takes the errand that an answer is for, unless it has ended. */
    @Nullable
    Errand answered(int from, long id) {
        recover();
        if (id == probeId) {
            steady.probed(node.now() - probedAt);
        }
        Errand errand = underWay.remove(id);
        if (errand != null) {
            int replica = node.topology().replicaOf(from);
            steady.answered(replica, node.now() - (errand.replica == replica ? errand.sentAt : errand.firstSentAt));
        }
        return errand;
    }

    void behind(int from, Behind behind) {
        if (behind.sealing()) {
            recover();
        }
        Errand errand = underWay.get(behind.id());
        if (errand != null && errand.replica == node.topology().replicaOf(from)) {
            errand.tooOld += behind.tooOld() ? 1 : 0;
            errand.busy += behind.busy() ? 1 : 0;
            hurry(errand);
            errand.turnedDown = !behind.busy();
        }
    }

    void linkDown(int replica) {
        underWay.values().stream().filter(errand -> errand.replica == replica).forEach(this::hurry);
        steady.avoid(replica);
    }

    /** Asks other replicas for what is overdue, and returns whether any errand is still under way. */
    boolean turn() {
        if (!underWay.isEmpty() && node.timers().isDue(nextRetryAt)) {
            credit = Math.min(MOST_CREDIT, credit + (node.now() - creditedAt) / MICROS_PER_CREDIT);
            creditedAt = node.now() - (node.now() - creditedAt) % MICROS_PER_CREDIT;
            nextRetryAt = Long.MAX_VALUE;
            underWay.values().removeIf(errand -> errand.retryAt <= node.now() && !retry(errand));
            underWay.values().forEach(errand -> nextRetryAt = Math.min(nextRetryAt, errand.retryAt));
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

    boolean isSilent() {
        return troubleSince != 0 && node.now() - troubleSince > node.limits().micros(Limit.HOLD_MS);
    }

    private void send(Errand errand) {
        errand.replica = steady.current();
        errand.sentAt = node.now();
        errand.turnedDown = false;
        retryAt(errand, node.now() + (steady.patienceMicros() << Math.min(errand.tries / 2, 2)));
        errand.tries++;
        node.send(node.topology().node(group, errand.replica), errand.message(node.now()));
    }

    /** Returns whether the errand is still under way. */
    private boolean retry(Errand errand) {
        Fetched.Failed hopeless = giveUp(errand);
        if (hopeless != null) {
            errand.end(hopeless);
        }
        if (hopeless != null || node.now() >= errand.deadlineAt) {
            return false;
        }
        steady.avoid(errand.replica);
        if (!errand.turnedDown && credit < REPEAT_COST) {
            retryAt(errand, node.now() + steady.patienceMicros());
            return true;
        }
        credit -= errand.turnedDown ? 0 : REPEAT_COST;
        node.counters().increment(Counter.FETCHES_RETRIED);
        send(errand);
        return true;
    }

    /** Notes that an errand is overdue, and says why it should fail, if it should. */
    private Fetched.@Nullable Failed giveUp(Errand errand) {
        Topology topology = node.topology();
        String name = Topology.groupName(group);
        if (!topology.hasGroup(group)) {
            return failed(Code.UNAVAILABLE, "the cluster no longer has " + name);
        }
        if (errand.busy > 0 && (errand.busy >= Math.min(2, topology.voting()) || credit < REPEAT_COST)) {
            return failed(Code.OVERLOADED, "the replicas of " + name + " are too busy to serve more rows");
        }
        if (errand.tooOld >= topology.majority()) {
            // The group has answered, and the fault is the frame's.
            recover();
            String window = node.limits().describe(Limit.SNAPSHOT_WINDOW_MS);
            return failed(Code.UNAVAILABLE, "the frame has left the window of " + name + " (" + window + ")");
        }
        long giveUpMicros = node.limits().micros(Limit.STALENESS_MS) / 2;
        if (troubleSince == 0 || node.now() - lastTroubleAt > 2 * giveUpMicros) {
            troubleSince = node.now();
        }
        lastTroubleAt = node.now();
        // Once a group is plainly down, its readers are refused after one round, so that they crowd out no others.
        boolean triedAll = errand.tries >= topology.voting() || credit < REPEAT_COST;
        return triedAll && node.now() - troubleSince > giveUpMicros
                ? failed(Code.UNAVAILABLE, Objects.requireNonNull(trouble()))
                : null;
    }

    private void recover() {
        if (troubleSince != 0) {
            troubleSince = 0;
        }
    }

    private void hurry(Errand errand) {
        retryAt(errand, errand.tries < node.topology().voting() ? 0 : errand.sentAt + PAUSE_MICROS);
    }

    private void retryAt(Errand errand, long micros) {
        errand.retryAt = micros;
        nextRetryAt = Math.min(nextRetryAt, micros);
    }

    private static Fetched.Failed failed(Code code, String why) {
        return new Fetched.Failed(new Failure(code, why));
    }
}
