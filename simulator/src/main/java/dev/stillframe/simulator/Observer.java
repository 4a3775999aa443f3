package dev.stillframe.simulator;

import dev.stillframe.core.base.cluster.Topology;
import java.util.List;

/** Watches the replicas of a {@link SimulatedCluster} without changing what they do. */
public interface Observer {
    /** A replica has just had a turn. */
    default void turned(Machine machine) {}

    /** A replica has handed a batch to the network. The array must not be changed. */
    default void sent(Machine machine, int to, byte[] batch) {}

    /** The controller has brought the cluster to a later epoch. The machines that it adds are down. */
    default void reached(Topology before, List<Machine> added) {}

    /** A replica is about to vanish. */
    default void stopping(Machine machine) {}

    /** A controller has handed an epoch to its node, which will store it however late. */
    default void announcing(Machine controller) {}
}
