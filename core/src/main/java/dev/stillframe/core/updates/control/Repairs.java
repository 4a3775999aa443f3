package dev.stillframe.core.updates.control;

import dev.stillframe.core.across.change.Goal;
import dev.stillframe.core.across.change.Wait;
import dev.stillframe.core.base.cluster.Mending;
import dev.stillframe.core.base.cluster.Spread;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.node.Node;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Decides whether a spare may take a silent process's place, and which. Until the controller wishes for that, nothing is stored, so a false alarm costs nothing. */
final class Repairs {
    private final Node node;
    private final RollCall roll;
    private final Copying copying;
    private final BooleanSupplier held;

    /** When each repair was last found to be forbidden. */
    private final Map<Goal.Handover, Long> forbiddenAt = new HashMap<>();

    Repairs(Node node, RollCall roll, Copying copying, BooleanSupplier held) {
        this.node = node;
        this.roll = roll;
        this.copying = copying;
        this.held = held;
    }

    /**
     * A silent process that some spare suits. Those whose repair was forbidden take turns, so that none keeps another waiting. It keeps
     * to the spare that is copying unless its disk hangs, and otherwise prefers one in the same zone.
     */
    Optional<Goal.Handover> choose(List<Integer> overdue) {
        Spread spread = node.spread();
        return overdue.stream()
                .flatMap(process ->
                        node.topology().spares().stream().map(spare -> new Goal.Handover(process, spare, true)))
                .filter(goal -> whyUnsuited(goal) == null)
                .min(Comparator.comparing((Goal.Handover goal) -> roll.isBrokenDown(goal.spare()))
                        .thenComparing(goal -> forbiddenAt.getOrDefault(goal, Long.MIN_VALUE))
                        .thenComparing(goal -> !copying.isFor(goal))
                        .thenComparing(goal -> !votes(goal.process()))
                        .thenComparing(goal -> !Objects.equals(
                                spread.placeOf(goal.process()).zone(),
                                spread.placeOf(goal.spare()).zone())));
    }

    /** For when {@link #choose} finds none. */
    Wait whyNone(int process) {
        List<String> reasons = node.topology().spares().stream()
                .map(spare -> node.topology().nodeName(spare) + " will not do, since "
                        + whyUnsuited(new Goal.Handover(process, spare, true)))
                .toList();
        return new Wait(
                "a spare", reasons.isEmpty() ? List.of("add one with `stillframe spare add --hosts HOST`") : reasons);
    }

    /**
     * Null while nothing speaks against it.
     *
     * @param doomed the groups that will be taken back first
     */
    @Nullable
    Wait untilAllowed(Goal.Handover goal, List<Integer> doomed) {
        Topology now = node.topology();
        int process = goal.process();
        String name = now.nodeName(process);
        List<Integer> groups = now.groupNumbers().stream()
                .filter(group -> !doomed.contains(group))
                .toList();
        roll.suspect(List.of(process));
        Wait wait = Wait.first(
                () -> held.getAsBoolean()
                        ? new Wait("the end of the maintenance hold", List.of("run `stillframe spare release`"))
                        : null,
                roll::untilAllAreHeard,
                () -> roll.answerOf(process) != null && !roll.isBrokenDown(process)
                        ? new Wait("another failure", List.of(name + " is back, and keeps its place if it stays well"))
                        : null,
                () -> process == now.holderOf(node.self())
                        ? new Wait("another replica to lead", List.of(Topology.groupName(node.group())))
                        : null,
                () -> roll.isBrokenDown(process)
                        ? null
                        : roll.untilMissedBy(now.nodeNumbers(), "the other nodes to lose touch with " + name + " too"),
                this::untilFewAreSilent,
                () -> roll.untilMajority("a sound majority in", groups, List.of(process), Standing::ready),
                () -> roll.untilReady("the spare to be ready", List.of(goal.spare())));
        if (wait != null && !wait.passing()) {
            forbiddenAt.put(goal, node.now());
        }
        return wait;
    }

    /** So many at once point to the network, or to the controller's own place in it. Replicas that have no vote yet may never have been started. */
    private @Nullable Wait untilFewAreSilent() {
        Topology now = node.topology();
        List<Integer> working = now.processes().stream()
                .filter(process -> !now.isSpare(process))
                .filter(process -> !(now.awaitsVotes(process) && roll.isSilent(process)))
                .toList();
        return 3 * working.stream().filter(roll::isSilent).count() > working.size()
                ? roll.untilNone("some nodes to return, since over a third are silent", working, roll::isSilent)
                : null;
    }

    private boolean votes(int process) {
        return !node.topology().replicasOn(process).isEmpty()
                && !node.topology().awaitsVotes(process);
    }

    private @Nullable String whyUnsuited(Goal.Handover goal) {
        return roll.isSilent(goal.spare())
                ? "it is silent"
                : Mending.whyNoHandover(node.spread(), goal.process(), goal.spare())
                        .orElse(null);
    }
}
