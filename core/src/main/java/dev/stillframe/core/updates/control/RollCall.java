package dev.stillframe.core.updates.control;

import dev.stillframe.core.across.change.Wait;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.node.Node;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the controller has lately heard from each seat. It asks only while a change or a repair is under way. */
final class RollCall {
    private static final long LEAST_ROUND_MICROS = 200_000;

    /** So that the largest cluster's answers take a small part of the leader's thread. */
    private static final long MICROS_FOR_EACH_SEAT = 500;

    static final long SILENCE_MICROS = 3_000_000;
    private static final int FRESH_ROUNDS = 5;

    private final Node node;
    private final Map<Integer, Standing> answers = new HashMap<>();

    /** Silence is counted in rounds, since a controller that was paused has not been listening. */
    private final Map<Integer, Integer> missedRounds = new HashMap<>();

    private final long begunAt;
    private long since;
    private List<Integer> suspects = List.of();
    private long suspectedAt;
    private boolean shun;

    RollCall(Node node) {
        this.node = node;
        this.begunAt = node.now();
        this.since = begunAt;
    }

    long roundMicros() {
        return Math.max(
                LEAST_ROUND_MICROS,
                MICROS_FOR_EACH_SEAT * node.topology().nodeNumbers().size());
    }

    void ask() {
        for (int seat : node.topology().nodeNumbers()) {
            missedRounds.merge(seat, 1, Integer::sum);
            node.send(seat, new ControlNote.Call(node.now(), suspectFor(seat), shun));
        }
        shun = false;
    }

    void receive(int from, Standing standing) {
        if (standing.askedAt() >= begunAt && standing.askedAt() <= node.now()) {
            missedRounds.remove(from);
            answers.merge(from, standing, (old, heard) -> heard.askedAt() >= old.askedAt() ? heard : old);
        }
    }

    /** From now on, asks each seat whether it misses one of these processes too. No two of them have replicas of one group. */
    void suspect(List<Integer> processes) {
        if (!processes.equals(suspects)) {
            suspects = processes;
            suspectedAt = node.now();
        }
    }

    /** Has the next round ask each seat to drop the messages of its suspect. */
    void shun(List<Integer> processes) {
        suspect(processes);
        shun = true;
    }

    /** The one that has a sibling of this seat, or else the first. */
    private int suspectFor(int seat) {
        Topology now = node.topology();
        List<Integer> siblings = now.isVoter(seat) ? now.nodesOf(now.groupOf(seat)) : List.of();
        return siblings.stream()
                .map(now::holderOf)
                .filter(suspects::contains)
                .findFirst()
                .orElse(suspects.isEmpty() ? Topology.NO_NODE : suspects.getFirst());
    }

    /** Until each of these seats that answers has said that it misses its suspect. */
    @Nullable
    Wait untilMissedBy(List<Integer> seats, String what) {
        Topology now = node.topology();
        return Wait.first(
                () -> Wait.briefly(untilNone(
                        "nodes to answer", seats, seat -> says(seat, its -> its.askedAt() < suspectedAt))),
                () -> untilNone(
                        what,
                        seats,
                        seat -> says(
                                seat,
                                its -> its.missing() != suspectFor(seat) || suspects.contains(now.holderOf(seat)))));
    }

    boolean isBrokenDown(int process) {
        return says(process, its -> its.isBrokenDown(process));
    }

    boolean hasLeader(int group) {
        return node.topology().nodesOf(group).stream().anyMatch(seat -> says(seat, Standing::leads));
    }

    /** Whether some group has said that it does without a process. */
    boolean hasFence() {
        return node.topology().nodeNumbers().stream()
                .anyMatch(seat -> says(seat, its -> its.shunned() != Topology.NO_NODE && !its.isBrokenDown(seat)));
    }

    /** From now on, only answers to later questions count. */
    void forgetAnswers() {
        since = node.now();
    }

    @Nullable
    Standing answerOf(int seat) {
        Standing last = answers.get(seat);
        return last != null && last.askedAt() >= Math.max(since, node.now() - FRESH_ROUNDS * roundMicros())
                ? last
                : null;
    }

    boolean says(int seat, Predicate<Standing> claim) {
        Standing answer = answerOf(seat);
        return answer != null && claim.test(answer);
    }

    boolean isSilent(int seat) {
        return missedRounds.getOrDefault(seat, 0) * roundMicros() > SILENCE_MICROS;
    }

    /** Whether it has been silent for as long as a repair waits. */
    boolean isLost(int seat) {
        return isSilent(seat)
                && missedRounds.getOrDefault(seat, 0) * roundMicros()
                        > node.limits().micros(Limit.REPAIR_AFTER_MS);
    }

    /** A link carries its sender's epoch first. So once all have answered or are silent, no node within reach has a later one. */
    @Nullable
    Wait untilAllAreHeard() {
        return Wait.briefly(untilNone(
                "nodes to answer", node.topology().nodeNumbers(), seat -> answerOf(seat) == null && !isSilent(seat)));
    }

    @Nullable
    Wait untilReady(String what, List<Integer> seats) {
        return untilNone(what, seats, seat -> !says(seat, Standing::ready));
    }

    /** Until every group has committed an entry under the present epoch, after which none can elect by an earlier one's votes. */
    @Nullable
    Wait untilSettled() {
        Topology now = node.topology();
        List<String> unsettled = now.groupNumbers().stream()
                .filter(group -> now.nodesOf(group).stream()
                        .noneMatch(seat -> says(seat, its -> its.settledEpoch() == now.epoch())))
                .map(Topology::groupName)
                .toList();
        return unsettled.isEmpty() ? null : new Wait("a leader with a majority behind it", unsettled);
    }

    /** Until a majority of each group's voters says so, not counting those in some processes. */
    @Nullable
    Wait untilMajority(String what, List<Integer> groups, List<Integer> without, Predicate<Standing> claim) {
        Topology now = node.topology();
        List<String> lacking = groups.stream()
                .filter(group -> now.votersOf(group).stream()
                                .filter(seat -> !without.contains(now.holderOf(seat)) && says(seat, claim))
                                .count()
                        < now.majority())
                .map(Topology::groupName)
                .toList();
        return lacking.isEmpty() ? null : new Wait(what, lacking);
    }

    @Nullable
    Wait untilNone(String what, List<Integer> seats, IntPredicate lacking) {
        List<String> names = seats.stream()
                .filter(lacking::test)
                .map(node.topology()::nodeName)
                .toList();
        return names.isEmpty() ? null : new Wait(what, names);
    }

    /** The cluster clocks of the seats that are sure of theirs, which the controller's own is. */
    LongSummaryStatistics clocks() {
        var clocks = new LongSummaryStatistics();
        clocks.accept(node.clock().now());
        for (int seat : node.topology().nodeNumbers()) {
            Standing answer = answerOf(seat);
            if (answer != null && (answer.ready() || answer.leads())) {
                clocks.accept(answer.clockMicros());
            }
        }
        return clocks;
    }
}
