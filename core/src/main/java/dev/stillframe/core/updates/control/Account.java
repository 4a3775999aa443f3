package dev.stillframe.core.updates.control;

import dev.stillframe.core.across.change.Change;
import dev.stillframe.core.across.change.Wait;
import dev.stillframe.core.across.change.Wish;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.metrics.Gauge;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the {@link Controller} tells {@code status} and the metrics.
 *
 * @param held whether there is a maintenance hold
 * @param waiting null while it has no work
 */
record Account(
        Node node,
        @Nullable Change change,
        boolean held,
        @Nullable Wait waiting,
        long waitingSince,
        @Nullable String repairWarning) {
    Stream<String> warnings() {
        return Change.groupOf(node.topology()) != node.group()
                ? unfinished()
                : Stream.of(breaches(), unfinished(), Stream.ofNullable(repairWarning), advice())
                        .flatMap(some -> some);
    }

    void gauges(BiConsumer<Gauge, Long> gauges, Silences silences) {
        Topology now = node.topology();
        if (Change.groupOf(now) == node.group()) {
            gauges.accept(Gauge.CHANGE_WAITING_MS, isAtWork() ? (node.now() - waitingSince) / 1000 : 0);
            gauges.accept(Gauge.UNREPAIRED_NODES, (long) silences.overdue().size());
            gauges.accept(
                    Gauge.SPARES,
                    now.spares().stream()
                            .filter(spare -> !silences.isOverdue(spare))
                            .count());
            gauges.accept(Gauge.REPAIRS_HELD, held ? 1L : 0L);
            gauges.accept(Gauge.ZONE_BREACHES, (long) node.spread().breaches().size());
        }
    }

    private boolean isAtWork() {
        return waiting != null && change != null && change.running();
    }

    private Stream<String> advice() {
        Topology now = node.topology();
        List<String> lines = new ArrayList<>();
        if (change != null && change.isFulfilled() && change.wish().command().startsWith(Wish.REPAIR)) {
            lines.add(
                    change.wish().command()
                            + " is done. The old machine is shut out for good. Add another spare with `stillframe spare add --hosts HOST`");
        }
        if (now.voting() < now.replicas() && (change == null || !change.running())) {
            lines.add("only " + now.voting() + " of each group's " + now.replicas()
                    + " replicas vote, since a resizing was given up. `stillframe replicas` finishes or undoes it");
        }
        if (held) {
            lines.add("no repair begins during the maintenance hold, which `stillframe spare release` ends");
        }
        return lines.stream();
    }

    private Stream<String> breaches() {
        List<String> breaches = node.spread().breaches();
        return breaches.stream()
                .limit(1)
                .map(_ -> "the cluster could not bear the loss of a zone: " + Wait.some(breaches)
                        + ". `stillframe spread` mends that");
    }

    private Stream<String> unfinished() {
        return Stream.ofNullable(change)
                .filter(_ -> isAtWork())
                .map(running -> running.wish().title() + " has not finished. It waits for " + waiting);
    }
}
