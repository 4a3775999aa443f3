package dev.stillframe.simulator.scale;

import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.Set;
import java.util.function.Consumer;

/** What befalls one group, again and again or for good. */
public enum Trouble {
    NONE,
    /** Its leader pauses for 150 ms in each second. */
    PAUSE,
    /** Its leader is killed every 10 s, and started a second later. */
    KILL,
    /** All that it sends to other nodes is 600 ms late. */
    LATE,
    /** The links between its replicas take 150 ms each way. */
    SLOW_LINKS;

    private static final long SHORT_MICROS = 150_000;
    private static final long LATE_MICROS = 600_000;
    private static final long SECOND_MICROS = 1_000_000;

    void begin(SimulatedCluster cluster, int group) {
        Set<Integer> inside = Set.copyOf(cluster.topology().nodesOf(group));
        Set<Integer> outside = cluster.nodes(node -> !inside.contains(node));
        switch (this) {
            case NONE -> {}
            case PAUSE -> strike(cluster, group, Machine::pause, Machine::resume, SHORT_MICROS, SECOND_MICROS);
            case KILL -> strike(cluster, group, Machine::kill, Machine::start, SECOND_MICROS, 10 * SECOND_MICROS);
            case LATE -> cluster.network().add(new LinkFault(inside, outside, false, 0, 0, LATE_MICROS, 0));
            case SLOW_LINKS -> cluster.network().add(LinkFault.lag(inside, inside, SHORT_MICROS));
        }
    }

    private static void strike(
            SimulatedCluster cluster,
            int group,
            Consumer<Machine> harm,
            Consumer<Machine> mend,
            long forMicros,
            long everyMicros) {
        cluster.leader(group).ifPresent(leader -> {
            harm.accept(leader);
            cluster.timeline().after(forMicros, () -> mend.accept(leader));
        });
        cluster.timeline().after(everyMicros, () -> strike(cluster, group, harm, mend, forMicros, everyMicros));
    }
}
