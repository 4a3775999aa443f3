package dev.stillframe.server;

import dev.stillframe.server.http.HttpServer;

/** The times of a planned stop, which go by the node's own clock, so that no client can cost it its batons. For the node's thread. */
final class Stop {
    /** The lanes have this long to send the failures of the calls that they have given up. */
    private static final long LAST_WORDS_NANOS = 500_000_000;

    private final long beganNanos;
    private boolean drained;

    Stop(long beganNanos) {
        this.beganNanos = beganNanos;
    }

    /** Hears that the replicas have handed over, and have finished their calls. */
    void drained() {
        drained = true;
    }

    /** Whether to leave the batons now. Until then the node votes, since its last calls may need that. */
    boolean mayDepart(boolean hasClients, long nowNanos) {
        return (drained && !hasClients) || nowNanos - beganNanos >= HttpServer.LAST_REPLIES_NANOS;
    }

    /** Whether to stop waiting for clients, once it has departed. */
    boolean mayExit(boolean hasClients, long nowNanos) {
        return !hasClients || nowNanos - beganNanos >= HttpServer.LAST_REPLIES_NANOS + LAST_WORDS_NANOS;
    }
}
