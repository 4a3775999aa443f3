package dev.stillframe.core.reads.read;

import dev.stillframe.core.reads.fetch.OwnRows;
import dev.stillframe.core.runtime.node.Node;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Takes the work that other nodes relay here. */
final class RelayServer {
    private record Key(int from, long id) {}

    private final Node node;
    private final @Nullable OwnRows own;
    private final Assignments assignments;
    private final BooleanSupplier isReady;
    private final BooleanSupplier isLeaderless;

    /** Bounded by what the intakes admit. */
    private final Map<Key, Work> open = new HashMap<>();

    RelayServer(
            Node node,
            @Nullable OwnRows own,
            Assignments assignments,
            BooleanSupplier isReady,
            BooleanSupplier isLeaderless) {
        this.isLeaderless = isLeaderless;
        this.isReady = isReady;
        this.node = node;
        this.own = own;
        this.assignments = assignments;
    }

    void receive(int from, Relay relay) {
        Key key = new Key(from, relay.id());
        Work work = relay.work();
        if (open.get(key) instanceof Work.Read read && read.request().proof() && isLeaderless.getAsBoolean()) {
            // It may have lost the links to its group's signers, and would go on asking them until the deadline.
            answer(key, new Outcome.Declined());
        } else if (open.containsKey(key) || (relay.isProbe() && isReady.getAsBoolean())) {
            answer(key, null);
        } else if (work == null || !isFitFor(work)) {
            answer(key, new Outcome.Declined());
        } else {
            open.put(key, work);
            long longestMicros = node.limits().longestDeadlineMicros();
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
