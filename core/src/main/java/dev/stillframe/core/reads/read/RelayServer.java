package dev.stillframe.core.reads.read;

import dev.stillframe.core.reads.fetch.Fetches;
import dev.stillframe.core.reads.fetch.OwnRows;
import dev.stillframe.core.runtime.node.Node;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Takes the work that other nodes relay here. */
final class RelayServer {
    private record Key(int from, long id) {}

    private final Node node;
    private final @Nullable OwnRows own;
    private final Fetches fetches;
    private final Assignments assignments;
    private final BooleanSupplier isPrompt;
    private final BooleanSupplier isWarm;
    private final BooleanSupplier isLeaderless;

    /** Bounded by what the intakes admit. */
    private final Map<Key, OpenRead> open = new HashMap<>();

    RelayServer(
            Node node,
            @Nullable OwnRows own,
            Fetches fetches,
            Assignments assignments,
            BooleanSupplier isPrompt,
            BooleanSupplier isWarm,
            BooleanSupplier isLeaderless) {
        this.isLeaderless = isLeaderless;
        this.isPrompt = isPrompt;
        this.isWarm = isWarm;
        this.node = node;
        this.own = own;
        this.fetches = fetches;
        this.assignments = assignments;
    }

    void receive(int from, Relay relay) {
        Key key = new Key(from, relay.id());
        Work work = relay.work();
        OpenRead known = open.get(key);
        if (known != null
                && known.work instanceof Work.Read read
                && read.request().proof()
                && isLeaderless.getAsBoolean()) {
            // It may have lost the links to its group's signers, and would go on asking them until the deadline.
            answer(key, new Outcome.Declined());
        } else if (known != null) {
            known.report.run();
        } else if (relay.isProbe() && isWarm.getAsBoolean()) {
            answer(key, null);
        } else if (work == null || !isFitFor(work)) {
            answer(key, new Outcome.Declined());
        } else {
            long longestMicros = node.limits().longestDeadlineMicros();
            long deadlineAt = node.now() + Math.clamp(relay.allowedMicros(), 0, longestMicros);
            int finalRuns = work instanceof Inquiry inquiry && inquiry.hasMoved() ? 1 : 0;
            fetches.countFinalRuns(finalRuns);
            OpenRead read = assignments.assign(work, Task.Sender.PEER, deadlineAt, outcome -> {
                fetches.countFinalRuns(-finalRuns);
                open.remove(key);
                answer(key, outcome);
            });
            read.report = () -> node.answer(from, new Relayed(key.id(), null, read.awaitedGroups()));
            open.put(key, read);
        }
    }

    private boolean isFitFor(Work work) {
        if (work instanceof Inquiry inquiry && inquiry.hasMoved()) {
            return own != null && own.expects(inquiry.frame());
        }
        // An update's reads bring their own frame, and can wait for a feed that trails.
        return isWarm.getAsBoolean() && (work.isOfUpdate() || isPrompt.getAsBoolean());
    }

    private void answer(Key key, @Nullable Outcome outcome) {
        node.answer(key.from(), new Relayed(key.id(), outcome, List.of()));
    }
}
