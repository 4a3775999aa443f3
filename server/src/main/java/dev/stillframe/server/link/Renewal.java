package dev.stillframe.server.link;

import io.netty.channel.Channel;
import java.io.EOFException;
import java.util.HashSet;
import java.util.Set;

/** Ends the links that were made under wider trust, so that their peers must prove themselves again. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Renewal {
    /** They go over this many sweeps, since each new one costs the node's thread a handshake. */
    private static final int SWEEPS = 8;

    private final Set<Link> open = new HashSet<>();
    private final Set<Link> doubted = new HashSet<>();
    private int perSweep;

    void track(Link link, Channel channel) {
        open.add(link);
        channel.closeFuture().addListener(_ -> {
            open.remove(link);
            doubted.remove(link);
        });
    }

    void doubtAll() {
        doubted.addAll(open);
        perSweep = Math.ceilDiv(doubted.size(), SWEEPS);
    }

    long left() {
        return doubted.size();
    }

    void sweep() {
        for (Link link : doubted.stream().limit(perSweep).toList()) {
            doubted.remove(link);
            if (link.isEstablished()) {
                link.retire();
            } else {
                link.close(new EOFException("the keys changed during the handshake"));
            }
        }
    }
}
