package dev.stillframe.core.updates.control;

import dev.stillframe.core.across.change.Goal;
import dev.stillframe.core.across.change.Wait;
import dev.stillframe.core.base.cluster.Mending;
import dev.stillframe.core.base.cluster.Spread;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.node.Node;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Decides whether a spare may take a silent process's place, and which. Until the controller wishes for that, nothing is stored, so a false alarm costs nothing. */
final class Repairs {
    private final Node node;
    private final RollCall roll;
    private final Silences silences;
    private final Copying copying;
    private final BooleanSupplier held;

    Repairs(Node node, RollCall roll, Silences silences, Copying copying, BooleanSupplier held) {
        this.node = node;
        this.roll = roll;
        this.silences = silences;
        this.copying = copying;
        this.held = held;
    }

    /** The first silent process that some spare suits. It keeps to the spare that is copying, and otherwise prefers one in the same zone. */
    Optional<Goal.Handover> choose() {
        Spread spread = node.spread();
        return silences.overdue().stream()
                .flatMap(process ->
                        node.topology().spares().stream().map(spare -> new Goal.Handover(process, spare, true)))
                .filter(goal -> whyUnsuited(goal) == null)
                .min(Comparator.comparing((Goal.Handover goal) -> !copying.isFor(goal))
                        .thenComparing(goal ->
                                node.topology().replicasOn(goal.process()).isEmpty())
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
        return new Wait("a spare", reasons.isEmpty() ? List.of("add one with `stillframe spare add`") : reasons);
    }

    /** Null while nothing speaks against it. */
    @Nullable
    Wait untilAllowed(Goal.Handover goal) {
        Topology now = node.topology();
        int process = goal.process();
        String name = now.nodeName(process);
        roll.suspect(process);
        return Wait.first(
                () -> held.getAsBoolean()
                        ? new Wait("the end of the maintenance hold", List.of("run `stillframe spare release`"))
                        : null,
                roll::untilAllAreHeard,
                () -> roll.untilNone(
                        "the other nodes to lose touch with " + name + " too",
                        now.nodeNumbers(),
                        seat -> roll.says(seat, its -> its.missing() != process || now.holderOf(seat) == process)),
                this::untilFewAreSilent,
                () -> roll.untilMajority("a sound majority in", now.groupNumbers(), process, Standing::ready),
                () -> roll.untilReady("the spare to be ready", List.of(goal.spare())));
    }

    /** So many at once point to the network, or to the controller's own place in it. */
    private @Nullable Wait untilFewAreSilent() {
        Topology now = node.topology();
        List<Integer> working = now.processes().stream()
                .filter(process -> !now.isSpare(process))
                .toList();
        return 3 * working.stream().filter(roll::isSilent).count() > working.size()
                ? roll.untilNone("some nodes to return, since over a third are silent", working, roll::isSilent)
                : null;
    }

    private @Nullable String whyUnsuited(Goal.Handover goal) {
        return roll.isSilent(goal.spare())
                ? "it is silent"
                : Mending.whyNoHandover(node.spread(), goal.process(), goal.spare())
                        .orElse(null);
    }
}
