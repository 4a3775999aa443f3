package dev.stillframe.core.replica;

import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.Bundles;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.updates.block.Identity;
import dev.stillframe.core.updates.submit.Redirect;
import java.util.stream.Stream;

/**
 * The processes that a shared node must reach at once if it takes over a lead: the readers, and the other nodes of its groups. It keeps
 * its links to them open, so that no failover waits for a handshake, and tells them of each new lead before they would ask.
 */
final class Contacts {
    /** Well under the minute after which an idle link is closed. */
    private static final long GREETING_MICROS = 15_000_000;

    private static final Identity.Attempt NO_ATTEMPT = new Identity.Attempt(0, 0);

    private final Settings settings;
    private final Bundles bundles;
    private long greetAt;

    /** A starting node has enough to do, so it waits before its first greeting. */
    Contacts(Settings settings, Bundles bundles, long now) {
        this.settings = settings;
        this.bundles = bundles;
        this.greetAt = now + GREETING_MICROS;
    }

    void turn(long now) {
        if (now >= greetAt) {
            greetAt = now + GREETING_MICROS;
            send(settings.self(), emptyBatch());
        }
    }

    void announce(int leader, long term) {
        send(leader, batchOf(new Redirect(NO_ATTEMPT, 0, false, leader, term)));
    }

    /** Sends a message from the process's own seat, outside any turn of that. */
    void tell(int process, LinkMessage message) {
        Encoder batch = batchOf(message);
        bundles.send(settings.self(), process, batch.buffer(), batch.size());
    }

    private static Encoder batchOf(LinkMessage message) {
        var body = new Encoder();
        message.write(body);
        return emptyBatch().u8(message.tag().ordinal()).bytes(body.toBytes());
    }

    /** It says nothing of the cluster clock. */
    private static Encoder emptyBatch() {
        return new Encoder().i64(0);
    }

    private void send(int from, Encoder batch) {
        Topology topology = settings.topology();
        if (!topology.heldBy(settings.self()).isEmpty()) {
            Stream<Integer> nodes = topology.groupsOn(settings.self()).stream()
                    .flatMap(group -> topology.nodesOf(group).stream())
                    .map(topology::holderOf);
            Stream.concat(nodes, topology.readers().stream())
                    .distinct()
                    .forEach(to -> bundles.send(from, to, batch.buffer(), batch.size()));
        }
    }
}
