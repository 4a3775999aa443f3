package dev.stillframe.testkit;

import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** One node, and what can go wrong with it. {@link TestCluster#heal} undoes all of it. */
public final class TestNode {
    private final SimulatedCluster cluster;
    private final Machine machine;

    TestNode(SimulatedCluster cluster, Machine machine) {
        this.cluster = cluster;
        this.machine = machine;
    }

    /** Cuts its power, so it loses what it had not synced. */
    public void crash() {
        machine.cutPower();
    }

    /** Starts it again from its disk, after a crash if it is up, and does not wait for it. */
    public void restart() {
        if (machine.isUp()) {
            crash();
        }
        machine.start();
    }

    /** Delays all that other nodes send to it, so its state trails theirs. */
    public void lag(Duration delay) {
        Set<Integer> others = cluster.nodes(node -> node != number());
        cluster.network().add(LinkFault.lag(others, Set.of(number()), TimeUnit.MICROSECONDS.convert(delay)));
    }

    /** Cuts it off from the other nodes. Clients still reach it. */
    public void isolate() {
        cluster.isolate(node -> node == number());
    }

    /** Freezes it, as a long pause for garbage collection would. */
    public void pause() {
        machine.pause();
    }

    /** The newest block that it can serve. It must be up. */
    public long height() {
        return machine.replica().status().height();
    }

    /** Such as {@code g1-r2}. */
    public String name() {
        return machine.name();
    }

    @Override
    public String toString() {
        return name();
    }

    int number() {
        return machine.node();
    }
}
