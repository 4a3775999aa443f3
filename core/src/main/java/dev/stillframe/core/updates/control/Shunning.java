package dev.stillframe.core.updates.control;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.node.Node;
import java.util.stream.Stream;

/** A seat's view of a process that the controller takes for lost. It is soft state, and lapses unless the controller renews it. */
public final class Shunning {
    private static final long LAPSE_MICROS = 5_000_000;

    private final Node node;
    private int shunned = Topology.NO_NODE;
    private long epoch;
    private long untilMicros;

    public Shunning(Node node) {
        this.node = node;
    }

    public void hear(ControlNote.Call call) {
        if (call.shun() && call.suspect() != node.topology().holderOf(node.self())) {
            shunned = call.suspect();
            epoch = node.topology().epoch();
            untilMicros = node.now() + LAPSE_MICROS;
        }
    }

    /** The process whose messages this seat drops, or {@link Topology#NO_NODE}. */
    public int shunned() {
        if (shunned != Topology.NO_NODE
                && (node.now() >= untilMicros || epoch != node.topology().epoch())) {
            shunned = Topology.NO_NODE;
        }
        return shunned;
    }

    public boolean drops(int seat) {
        return shunned() != Topology.NO_NODE
                && node.topology().hasNode(seat)
                && node.topology().holderOf(seat) == shunned;
    }

    /** Whether nothing has come from a process for the last few seconds. */
    public boolean misses(int process) {
        return node.topology().hasNode(process)
                && Stream.concat(Stream.of(process), node.topology().heldBy(process).stream())
                        .noneMatch(seat -> node.outbox().routes().hasHeard(seat, node.now() - RollCall.SILENCE_MICROS));
    }
}
