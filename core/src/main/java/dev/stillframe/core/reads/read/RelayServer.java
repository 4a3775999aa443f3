package dev.stillframe.core.reads.read;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.reads.fetch.OwnRows;
import dev.stillframe.core.runtime.node.Node;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Takes the work that other nodes relay here. */
final class RelayServer {
    private record Key(int from, long id) {}

    private final Node node;
    private final @Nullable OwnRows own;
    private final Assignments assignments;
    private final BooleanSupplier isReady;

    /** Bounded by what the intakes admit. */
    private final Set<Key> open = new HashSet<>();

    RelayServer(Node node, @Nullable OwnRows own, Assignments assignments, BooleanSupplier isReady) {
        this.isReady = isReady;
        this.node = node;
        this.own = own;
        this.assignments = assignments;
    }

    void receive(int from, Relay relay) {
        Key key = new Key(from, relay.id());
        Work work = relay.work();
        if (open.contains(key) || (relay.isProbe() && isReady.getAsBoolean())) {
            answer(key, null);
        } else if (work == null || !isFitFor(work)) {
            answer(key, new Outcome.Declined());
        } else {
            open.add(key);
            long longestMicros = Math.max(
                    node.limits().micros(Limit.MAX_DEADLINE_MS), node.limits().micros(Limit.UPDATE_DEADLINE_MS));
            long deadlineAt = node.now() + Math.clamp(relay.allowedMicros(), 0, longestMicros);
            assignments.assign(work, Task.Sender.PEER, deadlineAt, outcome -> {
                open.remove(key);
                answer(key, outcome);
            });
        }
    }

    private boolean isFitFor(Work work) {
        if (work instanceof Inquiry inquiry && inquiry.hasMoved()) {
            return own != null && own.expects(inquiry.frame());
        }
        return isReady.getAsBoolean();
    }

    private void answer(Key key, @Nullable Outcome outcome) {
        node.send(key.from(), new Relayed(key.id(), outcome));
    }
}
