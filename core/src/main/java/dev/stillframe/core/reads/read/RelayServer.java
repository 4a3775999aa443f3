package dev.stillframe.core.reads.read;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.reads.fetch.OwnRows;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.frame.Frames;
import dev.stillframe.core.runtime.node.Node;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Takes the work that other nodes relay here. */
final class RelayServer {
    private static final int MOST_OPEN = 8192;

    private record Key(int from, long id) {}

    private final Node node;
    private final Frames frames;
    private final @Nullable OwnRows own;
    private final Assignments assignments;
    private final Rehearsal rehearsal;
    private final Set<Key> open = new HashSet<>();

    RelayServer(Node node, Frames frames, @Nullable OwnRows own, Assignments assignments, Rehearsal rehearsal) {
        this.rehearsal = rehearsal;
        this.node = node;
        this.frames = frames;
        this.own = own;
        this.assignments = assignments;
    }

    void receive(int from, Relay relay) {
        Key key = new Key(from, relay.id());
        Work work = relay.work();
        if (open.contains(key)) {
            answer(key, null);
        } else if (work == null || !isFitFor(work)) {
            answer(key, new Outcome.Declined());
        } else if (isFull(work)) {
            answer(key, Outcome.refused(new Failure(Code.OVERLOADED, name() + " is too busy to run more reads")));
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
        return frames.isPrompt() && !rehearsal.isUnderWay();
    }

    /** An update's reads are few beside the pages, and its leader bounds them, so they are never shed for their wait. */
    private boolean isFull(Work work) {
        boolean ofUpdate = work instanceof Inquiry inquiry && !inquiry.hasMoved();
        return ofUpdate ? open.size() >= 2 * MOST_OPEN : open.size() >= MOST_OPEN;
    }

    private void answer(Key key, @Nullable Outcome outcome) {
        node.send(key.from(), new Relayed(key.id(), outcome));
    }

    private String name() {
        return node.topology().nodeName(node.self());
    }
}
