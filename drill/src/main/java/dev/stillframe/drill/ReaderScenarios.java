package dev.stillframe.drill;

import dev.stillframe.cluster.Member;
import dev.stillframe.core.base.cluster.Topology;
import java.util.List;
import java.util.stream.Collectors;

/** Readers of both kinds fail together, so that the other nodes have to serve reads themselves. */
final class ReaderScenarios {
    private ReaderScenarios() {}

    static void kill(Act act) {
        List<Member> readers = readers(act.stage());
        act.stage().kill(readers);
        act.endure(Act.SPELL, readers);
    }

    static void freeze(Act act) {
        List<Member> readers = readers(act.stage());
        act.stage().freeze(readers);
        act.endure(Act.SPELL, readers);
    }

    /** Clients still reach them, and they must not answer from what they held. */
    static void cutOff(Act act) {
        List<Member> readers = readers(act.stage());
        act.stage().cut(readers, act.stage().config.processes());
        act.endure(Act.SPELL, readers);
    }

    /** All of them, but for any that a group needs for its majority. */
    private static List<Member> readers(Stage stage) {
        Topology topology = stage.config.topology();
        return stage.config.readers().stream()
                .collect(Collectors.groupingBy(reader -> topology.groupsOn(reader.node())))
                .entrySet()
                .stream()
                .flatMap(group ->
                        group.getValue().stream().limit(group.getKey().isEmpty() ? Long.MAX_VALUE : stage.minority()))
                .toList();
    }
}
