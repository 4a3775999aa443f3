package dev.stillframe.core.runtime.link;

import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.host.Host;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Finds a way around a link that is down, and tells that from one that is full. Only links that are in use are probed, so a sender must repeat what is lost. Soft state,
 * for the replica's thread: being wrong costs time only.
 */
public final class Routes {
    /** For how long an echo shows that a link works. */
    private static final long TRUST_MICROS = 1_000_000;

    private static final long LARGE_BYTES = 64 << 10;
    private static final long SILENT_MICROS = 500_000;
    private static final long PROBE_MICROS = 200_000;

    private static final class Way {
        int detour;
        long probeAt;
        long probedAt = Long.MIN_VALUE;

        /** What was sent up to then is no longer on its way. */
        long passedAt = Long.MIN_VALUE;

        /** The probes of the link itself since its last echo. */
        int unanswered;

        Way(int node, long now) {
            detour = node;
            probeAt = now + TRUST_MICROS;
        }
    }

    private final Settings settings;
    private final Host host;
    private final Outbox outbox;
    private final Map<Integer, Way> ways = new HashMap<>();

    /** By node, from when its link to this one counts as down. */
    private final long[] silentAt;

    Routes(Settings settings, Host host, Outbox outbox) {
        this.settings = settings;
        this.host = host;
        this.outbox = outbox;
        this.silentAt = new long[settings.nodeRoom()];
    }

    /** The way for a message that is about to be sent to a replica. */
    public Route to(int node) {
        if (!settings.topology().hasNode(node) || isInThisProcess(node)) {
            return Route.direct(node);
        }
        long now = host.monotonicMicros();
        Way way = ways.computeIfAbsent(node, _ -> new Way(node, now));
        if (now >= way.probeAt) {
            way.probedAt = now;
            way.probeAt = now + PROBE_MICROS;
            probe(Route.direct(node), now);
            if (way.unanswered++ * PROBE_MICROS >= SILENT_MICROS) {
                detoursTo(node, way).forEach(detour -> probe(new Route(node, detour), now));
            }
        }
        return new Route(node, way.detour);
    }

    /**
     * Whether to send a replica another copy of what was sent at that time. A large message must first be shown to have arrived or been lost, by the
     * echo of a probe that went behind it. Otherwise copies fill a slow link faster than it empties.
     */
    public boolean mayRepeat(int node, long bytes, long sentAt) {
        if (bytes < LARGE_BYTES || !settings.topology().hasNode(node) || isInThisProcess(node)) {
            return true;
        }
        Way way = ways.computeIfAbsent(node, _ -> new Way(node, sentAt));
        if (way.passedAt > sentAt) {
            return true;
        }
        way.probeAt = Math.min(way.probeAt, way.probedAt + PROBE_MICROS);
        var _ = to(node);
        return false;
    }

    private boolean isInThisProcess(int node) {
        return settings.topology().holderOf(node) == settings.topology().holderOf(settings.self());
    }

    /** Hears that bytes have come straight from a node. */
    public void heard(int node, long now) {
        silentAt[node] = now + SILENT_MICROS;
    }

    /** Whether any have come since then. */
    public boolean hasHeard(int node, long since) {
        return silentAt[node] != 0 && silentAt[node] - SILENT_MICROS >= since;
    }

    public void receive(int from, Probe probe) {
        long now = host.monotonicMicros();
        Way way = ways.get(from);
        if (!probe.echo()) {
            answer(from, probe, now);
        } else if (way != null && probe.detour() == from) {
            way.passedAt = probe.sentAt();
            way.detour = from;
            way.unanswered = 0;
            way.probeAt = now + TRUST_MICROS;
        } else if (way != null && way.unanswered > 0) {
            way.passedAt = probe.sentAt();
            way.detour = probe.detour();
        }
    }

    /** A link that is only full gets no detour, which would fill others too. */
    private void answer(int from, Probe probe, long now) {
        var echo = new Probe(true, probe.detour(), probe.sentAt());
        if (probe.detour() == settings.self()) {
            outbox.send(from, echo);
        } else if (now >= silentAt[from]) {
            outbox.send(new Route(from, probe.detour()), echo);
        }
    }

    /** In turn, one of the target's group, one of this node's own, and one of all nodes. */
    private IntStream detoursTo(int node, Way way) {
        Topology topology = settings.topology();
        int replica = way.unanswered % topology.replicas();
        return IntStream.of(
                        topology.node(topology.groupOf(node), replica),
                        topology.isVoter(settings.self()) ? topology.node(settings.group(), replica) : node,
                        way.unanswered % topology.nodes())
                .filter(other -> other != node && other != settings.self() && topology.hasNode(other))
                .distinct();
    }

    private void probe(Route route, long now) {
        outbox.send(route, new Probe(false, route.detour(), now));
    }
}
