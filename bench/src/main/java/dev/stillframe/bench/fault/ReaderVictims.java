package dev.stillframe.bench.fault;

import dev.stillframe.bench.workload.Fault;
import dev.stillframe.core.base.cluster.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;

/** Chooses among the readers. It asks for no status, so every host comes to the same choice. */
record ReaderVictims(Topology topology) {
    /**
     * @param turn varies the choice
     * @param taken the nodes that are under another fault
     * @param sheltered those that this fault passes over
     */
    Victims choose(Fault.Who who, int turn, IntPredicate taken, IntPredicate sheltered) {
        List<Integer> readers = new ArrayList<>(topology.readers());
        readers.removeIf(node -> who == Fault.Who.TENTH && !topology.isNonVoting(node));
        int wanted = who == Fault.Who.READER ? 1 : Math.ceilDiv(readers.size(), who == Fault.Who.TENTH ? 10 : 3);
        Collections.rotate(readers, -turn * wanted);
        List<Integer> struck = new ArrayList<>();
        List<Integer> spared = new ArrayList<>();
        readers.stream()
                .filter(node -> !taken.test(node) && !sheltered.test(node))
                .limit(wanted)
                .forEach(node -> (Victims.leavesMajority(topology, node, taken.or(struck::contains)) ? struck : spared)
                        .add(node));
        return new Victims(struck, spared);
    }
}
