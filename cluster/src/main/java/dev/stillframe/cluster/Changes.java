package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Topology;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the commands that change a running cluster note in its file. Nodes need none of it.
 *
 * @param unfinished the command that began the present epoch and has not seen it through, or else empty
 * @param moving the nodes that it adds or removes
 * @param formerSizes what old proofs are judged by
 */
public record Changes(String unfinished, List<Integer> moving, List<FormerSize> formerSizes) {
    public static final Changes NONE = new Changes("", List.of(), List.of());

    /** So many replicas of a group may have certified a block that is stamped no later than this. */
    public record FormerSize(int voting, long untilStamp) {}

    static Changes read(Fields file, Roster roster) {
        String unfinished = file.has("unfinished") ? file.text("unfinished") : "";
        List<String> named = file.texts("unfinished_nodes");
        List<Integer> moving = roster.everyMember().stream()
                .filter(member -> named.contains(member.id()))
                .map(Member::node)
                .toList();
        return new Changes(
                unfinished,
                moving,
                file.tables("former_sizes").stream().map(Changes::size).toList());
    }

    private static FormerSize size(Fields table) {
        var size = new FormerSize(
                (int) table.number("voting", 1, Topology.MOST_REPLICAS), table.number("until", 0, Long.MAX_VALUE));
        table.done();
        return size;
    }

    Changes doing(String command) {
        return new Changes(command, moving, formerSizes);
    }

    Changes moving(List<Integer> nodes) {
        return new Changes(unfinished, nodes, formerSizes);
    }

    Changes finished() {
        return new Changes("", List.of(), formerSizes);
    }

    Changes endedBy(long stamp) {
        return new Changes(
                unfinished,
                moving,
                formerSizes.stream()
                        .map(size -> new FormerSize(size.voting(), Math.min(size.untilStamp(), stamp)))
                        .toList());
    }

    /** A size that the cluster had twice is kept once, with its later end. */
    Changes with(FormerSize size) {
        Stream<FormerSize> others = formerSizes.stream().filter(other -> other.voting() != size.voting());
        return new Changes(
                unfinished, moving, Stream.concat(others, Stream.of(size)).toList());
    }

    String toToml(Topology topology) {
        String nodes = moving.stream()
                .map(topology::nodeName)
                .collect(Collectors.joining("\", \"", "unfinished_nodes = [\"", "\"]\n"));
        String sizes = formerSizes.stream()
                .map(size -> "{voting = " + size.voting() + ", until = " + size.untilStamp() + "}")
                .collect(Collectors.joining(", ", "former_sizes = [", "] # for checking old proofs\n"));
        return (unfinished.isEmpty() ? "" : ClusterFileText.quoted("unfinished", unfinished))
                + (moving.isEmpty() ? "" : nodes)
                + (formerSizes.isEmpty() ? "" : sizes);
    }
}
