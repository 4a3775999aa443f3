package dev.stillframe.server.http;

import dev.stillframe.server.net.LoopOwner;
import java.util.ArrayList;
import java.util.List;

/**
 * A server's shared connections that are not being read for a moment, so that their reads come, run and leave together. All other
 * connections are read meanwhile, so no update and no lone call waits. For the server's thread.
 */
public final class Gathering {
    private final LoopOwner owner;
    private final List<Http2Connection> paused = new ArrayList<>();
    private volatile long periodNanos;
    private long endNanos;

    Gathering(LoopOwner owner) {
        this.owner = owner;
    }

    /** From the first pause of a gathering to its end. With 0 there is none. */
    public void setPeriod(long nanos) {
        periodNanos = nanos;
    }

    /** Any thread may ask. */
    public long periodNanos() {
        return periodNanos;
    }

    /** Ends the gathering if that is due. Returns how long it has still to last, which is for ever if there is none. */
    public long endIfDue(long nowNanos) {
        owner.check();
        if (!paused.isEmpty() && nowNanos - endNanos >= 0) {
            while (!paused.isEmpty()) {
                paused.removeLast().resume();
            }
        }
        return paused.isEmpty() ? Long.MAX_VALUE : endNanos - nowNanos;
    }

    /** Returns whether a connection that has just been read is to pause until it is told to resume. */
    boolean admit(Http2Connection connection) {
        owner.check();
        if (periodNanos == 0) {
            return false;
        }
        endNanos = paused.isEmpty() ? System.nanoTime() + periodNanos : endNanos;
        paused.add(connection);
        return true;
    }

    void forget(Http2Connection connection) {
        paused.removeIf(connection::equals);
    }
}
