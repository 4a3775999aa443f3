package dev.stillframe.server.lane;

import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import java.util.function.Consumer;

/** A read from its arrival on a lane until its answer. Only the thread that owns the lane changes it. */
final class OpenRead {
    final Request request;
    final long arrivedNanos;
    final long allowedNanos;
    private final Consumer<Response> done;
    private boolean answered;

    OpenRead(Request request, long arrivedNanos, long allowedNanos, Consumer<Response> done) {
        this.request = request;
        this.arrivedNanos = arrivedNanos;
        this.allowedNanos = allowedNanos;
        this.done = done;
    }

    long leftNanos(long nowNanos) {
        return arrivedNanos + allowedNanos - nowNanos;
    }

    boolean isAnswered() {
        return answered;
    }

    /** After a stall two threads may run one read. The first answer stands. */
    void answer(Response response) {
        if (!answered) {
            answered = true;
            done.accept(response);
        }
    }
}
