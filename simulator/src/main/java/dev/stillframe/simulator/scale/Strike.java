package dev.stillframe.simulator.scale;

import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.Set;

/** A tenth of the nodes is killed, and another tenth slowed. Each group of five or more keeps a quick majority. */
final class Strike {
    private static final int KILLED = 1;
    private static final int SLOWED = 2;
    private static final long SLOWED_MICROS = 100_000;

    private Strike() {}

    static void hit(SimulatedCluster cluster) {
        cluster.machines().stream()
                .filter(machine -> machine.node() % 10 == KILLED)
                .forEach(Machine::cutPower);
        Set<Integer> slowed = Set.copyOf(cluster.nodes(node -> node % 10 == SLOWED));
        cluster.network().add(LinkFault.lag(Set.copyOf(cluster.nodes(_ -> true)), slowed, SLOWED_MICROS));
    }

    static boolean spares(int node) {
        return node % 10 != KILLED && node % 10 != SLOWED;
    }
}
