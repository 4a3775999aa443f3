package dev.stillframe.core.read;

import dev.stillframe.core.call.Request;
import dev.stillframe.core.call.Response;
import dev.stillframe.core.node.Node;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A read that a node has taken, from a client or a peer, and how far it has got with it. */
final class OpenRead {
    final long id;
    final Request request;

    /** The oldest frame that its token, and the node that relayed it, allow. */
    final long oldest;

    final long deadlineAt;
    final Consumer<Response> done;

    /** The frame at which it runs here, or -1. */
    long frame = -1;

    /** When to think again about it. Zero means that the node to which it went has handed it back. */
    long reviewAt;

    int relays;
    int declined;
    int relayedTo = -1;
    long relayedAt;
    int runner = Pool.NOBODY;

    /** Whether its last relay was to a runner. */
    boolean pooled;

    int witness = LocalReads.NO_WITNESS;

    /** If it came to this node as a runner, what hands it back. */
    @Nullable
    Runnable handBack;

    OpenRead(long id, Request request, long oldest, long deadlineAt, Consumer<Response> done) {
        this.id = id;
        this.request = request;
        this.oldest = oldest;
        this.deadlineAt = deadlineAt;
        this.done = done;
    }

    boolean runsHere() {
        return frame >= 0;
    }

    void reviewIn(long micros, Node node) {
        reviewAt = Math.min(node.now() + micros, deadlineAt);
        node.timers().wakeAt(reviewAt);
    }
}
