package dev.stillframe.core.base.cluster;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What differs between two topologies. */
public record Transition(Topology before, Topology after) {
    /** The seats that start with no data of their own: the new ones, and those that move to another process. */
    public List<Integer> joining() {
        return after.nodeNumbers().stream()
                .filter(node -> !before.hasNode(node) || before.holderOf(node) != after.holderOf(node))
                .toList();
    }

    /** Those of them that an operator must start. */
    public List<Integer> newProcesses() {
        return joining().stream().filter(node -> !after.isHeld(node)).toList();
    }

    /** Those of these that must run before the epoch begins: reads go to a reader at once, and every reply waits for a group's seals. */
    public List<Integer> awaitedProcesses() {
        return newProcesses().stream()
                .filter(node -> after.groupsOn(node).stream().noneMatch(before::hasGroup))
                .toList();
    }

    public List<Integer> newGroups() {
        return after.groupNumbers().stream()
                .filter(group -> !before.hasGroup(group))
                .toList();
    }

    public List<Integer> moved() {
        return NodeSets.moved(before, after);
    }

    public List<Integer> leaving() {
        return before.nodeNumbers().stream()
                .filter(node -> !after.hasNode(node))
                .toList();
    }

    public boolean changesVotes() {
        return before.voting() != after.voting();
    }

    /** Whether the two have the same replicas and votes in the same processes. They may differ in which are readers. */
    public boolean keepsSeats() {
        return joining().isEmpty() && leaving().isEmpty() && !changesVotes();
    }

    /** Says which rule this would break as the step from one epoch to the next, or null if it is safe. */
    public @Nullable String whyUnsafe() {
        if (after.epoch() != before.epoch() + 1) {
            return "epoch " + after.epoch() + " does not follow " + before.epoch();
        }
        if (after.foundingGroups() != before.foundingGroups()
                || after.nodes() < before.nodes()
                || IntStream.range(0, before.nodes())
                        .anyMatch(node -> !before.nodeName(node).equals(after.nodeName(node)))
                || newGroups().stream().anyMatch(before::hasRemoved)) {
            return "a number would change its meaning";
        }
        if (after.groupNumbers().stream().noneMatch(before::hasGroup)) {
            return "no group would stay";
        }
        if (changesVotes()
                && (Math.abs(after.voting() - before.voting()) > 1
                        || !joining().isEmpty()
                        || !leaving().isEmpty())) {
            return "votes change by one at a time, and in an epoch of their own";
        }
        if (moved().stream().map(after::groupOf).distinct().count() < moved().size()
                || (!moved().isEmpty() && before.majority() == before.voting())) {
            return "a group would be without more replicas than it can spare";
        }
        return null;
    }
}
