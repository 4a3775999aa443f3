package dev.stillframe.core.updates.control;

import dev.stillframe.core.across.change.Eviction;
import dev.stillframe.core.across.change.Wait;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.core.updates.submit.Submissions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Has groups do without some disks, before an epoch shuts those out for good. Their machines may return at any moment, and help to
 * commit what only one other replica holds. So each group first certifies an {@link Eviction}.
 *
 * <p>Before cluster version 7 there is no such record. A majority of each group then drops the machine's messages for a few seconds,
 * and catches up without it.
 */
final class Fencing {
    private static final long ANSWER_MICROS = 3_000_000;

    private final Node node;
    private final Submissions submissions;
    private final RollCall roll;
    private final Set<Integer> asked = new HashSet<>();
    private final Set<Integer> evicted = new HashSet<>();
    private @Nullable String refusal;

    /** By group, how far its leader had come once a majority dropped those messages, and when they were first seen to. */
    private final Map<Integer, Long> heights = new HashMap<>();

    private long shunnedAt = Long.MAX_VALUE;

    Fencing(Node node, Submissions submissions, RollCall roll) {
        this.node = node;
        this.submissions = submissions;
        this.roll = roll;
    }

    /** It asks nothing of any group while one lacks a majority without these replicas. */
    @Nullable
    Wait untilDone(List<Integer> moving) {
        Topology now = node.topology();
        List<Integer> voters = moving.stream()
                .filter(seat -> now.replicaOf(seat) < now.voting())
                .toList();
        List<Integer> groups = voters.stream().map(now::groupOf).toList();
        List<Integer> processes = voters.stream().map(now::holderOf).distinct().toList();
        Wait unready = roll.untilMajority("a sound majority in", groups, processes, Standing::ready);
        if (unready != null || voters.isEmpty()) {
            startOver();
            return unready;
        }
        return node.clusterVersion() >= Version.SEVEN ? untilEvicted(voters) : untilShunned(groups, processes);
    }

    private @Nullable Wait untilEvicted(List<Integer> seats) {
        seats.stream().filter(seat -> !evicted.contains(seat)).forEach(this::evict);
        return refusal != null
                ? new Wait("the groups to do without the old disks", List.of(refusal))
                : Wait.briefly(roll.untilNone(
                        "the groups to do without the old disks of", seats, seat -> !evicted.contains(seat)));
    }

    private void evict(int seat) {
        if (!asked.add(seat)) {
            return;
        }
        Topology now = node.topology();
        var eviction = new Eviction(now.replicaOf(seat), now.epoch(), Eviction.generationOf(seat, node));
        submissions.submit(
                now.groupOf(seat), new Command.Evict(eviction), 0, node.now() + ANSWER_MICROS, (response, _) -> {
                    asked.remove(seat);
                    switch (response) {
                        case Answer _ -> {
                            evicted.add(seat);
                            refusal = null;
                        }
                        case Failure failure -> refusal = failure.code() == Code.CONFLICT ? failure.message() : refusal;
                    }
                });
    }

    private @Nullable Wait untilShunned(List<Integer> groups, List<Integer> processes) {
        roll.shun(processes);
        Wait unshunned = roll.untilMajority(
                "the old node to be shut out of", groups, processes, its -> processes.contains(its.shunned()));
        if (unshunned != null) {
            startOver();
            return Wait.briefly(unshunned);
        }
        shunnedAt = Math.min(shunnedAt, node.now());
        noteLeaders(groups, processes);
        return Wait.briefly(groups.stream()
                .map(group -> untilLevel(group, processes))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null));
    }

    private void startOver() {
        heights.clear();
        shunnedAt = Long.MAX_VALUE;
    }

    private @Nullable Wait untilLevel(int group, List<Integer> processes) {
        long height = heights.getOrDefault(group, Long.MAX_VALUE);
        return roll.untilMajority(
                "the other replicas to go on without the old node in",
                List.of(group),
                processes,
                its -> its.height() >= height);
    }

    private void noteLeaders(List<Integer> groups, List<Integer> processes) {
        Topology now = node.topology();
        for (int group : groups) {
            for (int seat : now.votersOf(group)) {
                Standing its = roll.answerOf(seat);
                if (its != null
                        && its.askedAt() >= shunnedAt
                        && its.settledEpoch() == now.epoch()
                        && !processes.contains(now.holderOf(seat))) {
                    heights.putIfAbsent(group, its.height());
                }
            }
        }
    }
}
