package dev.stillframe.server;

import dev.stillframe.cluster.ClusterException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;

/**
 * Keeps a starting node's HTTP port shut until it is ready, since a proxy sends calls to whatever listens, and takes a refused
 * connection elsewhere. A node that may not get ready by itself opens soon all the same, for its operator.
 */
final class Opening {
    static final long ALONE_NANOS = 2_000_000_000L;
    private static final long LONGEST_NANOS = 6_000_000_000L;

    /** Under the half minute after which probes commonly give a container up. */
    private static final long REHEARSING_NANOS = 25_000_000_000L;

    private Opening() {}

    /** Fails now if the port could not be opened later. */
    static void requireFree(InetSocketAddress address) {
        try (SocketChannel probe = SocketChannel.open()) {
            probe.setOption(StandardSocketOptions.SO_REUSEADDR, true).bind(address);
        } catch (IOException | IllegalArgumentException e) {
            throw ClusterException.of("cannot listen on " + address.getHostString() + ":" + address.getPort(), e);
        }
    }

    /**
     * @param mayLackRevocations whether it has yet to learn which keys are revoked, and so takes none
     * @param inTouch whether it has heard a running peer, and so is catching up
     * @param alone whether it is the only replica of its group, or has failed to reach another
     * @param rehearses whether it is a reader that will be ready once it has its rows and has rehearsed, in a busy cluster
     */
    static boolean isDue(
            boolean ready,
            boolean mayLackRevocations,
            boolean inTouch,
            boolean alone,
            boolean rehearses,
            long waitedNanos) {
        if (mayLackRevocations && waitedNanos < ALONE_NANOS) {
            return false;
        }
        if (rehearses) {
            return waitedNanos >= REHEARSING_NANOS;
        }
        return ready || (inTouch ? waitedNanos >= LONGEST_NANOS : alone || waitedNanos >= ALONE_NANOS);
    }
}
