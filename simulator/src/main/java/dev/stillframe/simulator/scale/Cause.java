package dev.stillframe.simulator.scale;

import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.stream.Stream;

/** What overloads a cluster for a while. */
public enum Cause {
    /** Four times the usual reads, which is twice what the readers can serve. */
    SURGE(3),
    /** Every reader is frozen. */
    PAUSED_READERS(4),
    /** Every reader is killed, and starts again halfway, with cold code and no rows. */
    LOST_READERS(6),
    /** The load meets code that is cold on every node. */
    COLD_START(4),
    /** It is never undone. The cluster has ten seconds in all to get over it. */
    STRIKE(7);

    final int seconds;

    Cause(int seconds) {
        this.seconds = seconds;
    }

    double readFactor() {
        return this == SURGE ? 4 : 1;
    }

    void begin(SimulatedCluster cluster) {
        long micros = seconds * 1_000_000L;
        switch (this) {
            case SURGE -> {}
            case PAUSED_READERS -> {
                readers(cluster).forEach(Machine::pause);
                cluster.timeline().after(micros, () -> readers(cluster).forEach(Machine::resume));
            }
            case LOST_READERS -> {
                readers(cluster).forEach(Machine::kill);
                cluster.timeline().after(micros / 2, () -> readers(cluster).forEach(Machine::start));
            }
            case COLD_START ->
                cluster.machines().forEach(machine -> machine.processor().chill());
            case STRIKE -> Strike.hit(cluster);
        }
    }

    private static Stream<Machine> readers(SimulatedCluster cluster) {
        return cluster.topology().readers().stream().map(cluster::machine);
    }
}
