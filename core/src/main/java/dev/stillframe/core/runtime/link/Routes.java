package dev.stillframe.core.runtime.link;

import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.host.Host;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

    /** For how long an echo through a third node shows that a node runs, and that only its link is down. */
    private static final long CUT_MICROS = 5_000_000;

    /** When many nodes are silent at once, they must not all shake hands with the whole cluster. */
    private static final long INTRODUCTION_MICROS = 50_000;

    private static final class Way {
        int detour;
        long probeAt;
        long probedAt = Long.MIN_VALUE;

        /** What was sent up to then is no longer on its way. */
        long passedAt = Long.MIN_VALUE;

        /** The probes of the link itself since its last echo. */
        int unanswered;

        /** Whether this node has sent its own reads this way, or asked for their rows. */
        boolean carriesReads;

        /** When the first and the last echo came by a detour, since the last that came straight. */
        long firstDetourAt;

        long lastDetourAt;

        /** The replica of this node's group through which such an echo last came. */
        int sibling = Topology.NO_NODE;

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

    /** The nodes that this one's reads reach only by a detour. */
    private final BitSet cut = new BitSet();

    private final BitSet introduced = new BitSet();
    private final Ration introductions = new Ration(1_000_000);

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
                detoursTo(node, way)
                        .filter(detour -> mayTry(detour, now))
                        .forEach(detour -> probe(new Route(node, detour), now));
            }
        }
        return new Route(node, way.detour);
    }

    /**
     * As {@link #to}, for a read or a fetch of its rows.
     *
     * @param overdue whether the node has left such messages unanswered, so that detours are tried at once
     */
    public Route forReads(int node, boolean overdue) {
        if (!settings.topology().hasNode(node) || isInThisProcess(node)) {
            return Route.direct(node);
        }
        long now = host.monotonicMicros();
        Way way = ways.computeIfAbsent(node, _ -> new Way(node, now));
        way.carriesReads = true;
        if (overdue && now >= silentAt[node]) {
            way.unanswered = Math.max(way.unanswered, (int) Math.ceilDiv(SILENT_MICROS, PROBE_MICROS));
            way.probeAt = Math.min(way.probeAt, way.probedAt + PROBE_MICROS);
        }
        return to(node);
    }

    /** Hears that a question has come by a detour. Its sender has tried that both ways, so the answer may take it too. */
    public void askedThrough(int node, int detour, long now) {
        Way way = ways.computeIfAbsent(node, _ -> new Way(node, now));
        way.detour = detour;
        way.probeAt = Math.min(way.probeAt, way.probedAt + PROBE_MICROS);
    }

    /** Goes on trying the links that reads have found down, so that {@link #cutLinks} stays true while none are sent. */
    public void turn(long now) {
        for (int node = cut.nextSetBit(0); node >= 0; node = cut.nextSetBit(node + 1)) {
            Way way = Objects.requireNonNull(ways.get(node));
            if (now - way.lastDetourAt > CUT_MICROS) {
                cut.clear(node);
            } else if (now - way.probedAt >= TRUST_MICROS) {
                var _ = to(node);
            }
        }
    }

    /** The nodes that run, and that this one's reads have for some seconds reached only through others. */
    public List<Integer> cutLinks() {
        return lastingCuts().boxed().toList();
    }

    /** Whether a replica of this node's group has passed on what could not take one of the {@link #cutLinks}. */
    public boolean bridgesCut(int sibling) {
        return lastingCuts().anyMatch(node -> Objects.requireNonNull(ways.get(node)).sibling == sibling);
    }

    public boolean hasCuts() {
        return !cut.isEmpty();
    }

    private IntStream lastingCuts() {
        return cut.stream().filter(settings.topology()::hasNode).filter(node -> {
            Way way = Objects.requireNonNull(ways.get(node));
            return way.lastDetourAt - way.firstDetourAt >= 2 * TRUST_MICROS;
        });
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

    /** Returns whether it is an echo, and the way to that node is a detour or was one until now. */
    public boolean receive(int from, Probe probe) {
        long now = host.monotonicMicros();
        Way way = ways.get(from);
        boolean detoured = way != null && (way.detour != from || probe.detour() != from);
        if (!probe.echo()) {
            answer(from, probe, now);
            return false;
        }
        if (way != null && probe.detour() == from) {
            way.passedAt = probe.sentAt();
            way.detour = from;
            way.unanswered = 0;
            way.probeAt = now + TRUST_MICROS;
            cut.clear(from);
        } else if (way != null && way.unanswered > 0) {
            way.passedAt = probe.sentAt();
            way.detour = probe.detour();
            if (way.carriesReads) {
                noteCut(from, way, now);
            }
        }
        return detoured;
    }

    private void noteCut(int node, Way way, long now) {
        if (!cut.get(node)) {
            cut.set(node);
            way.firstDetourAt = now;
            way.sibling = Topology.NO_NODE;
        }
        way.lastDetourAt = now;
        if (settings.topology().areSiblings(settings.self(), way.detour)) {
            way.sibling = way.detour;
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

    /**
     * The last that worked, and in turn one of the target's group, one of this node's own, and one of all nodes. Reads have deadlines, so
     * they try one of a third group at once too.
     */
    private IntStream detoursTo(int node, Way way) {
        Topology topology = settings.topology();
        int replica = way.unanswered % topology.replicas();
        int group = topology.groupOf(node);
        List<Integer> thirds = topology.groupNumbers().stream()
                .filter(other -> other != group && other != topology.groupOf(settings.self()))
                .toList();
        return IntStream.of(
                        way.detour,
                        thirds.isEmpty() || !way.carriesReads
                                ? node
                                : topology.node(
                                        thirds.get(way.unanswered % thirds.size()),
                                        way.unanswered / thirds.size() % topology.replicas()),
                        topology.isVoter(node) ? topology.node(group, replica) : node,
                        topology.isVoter(settings.self()) ? topology.node(settings.group(), replica) : node,
                        way.unanswered % topology.nodes())
                .filter(other -> other != node && other != settings.self() && topology.hasNode(other))
                .distinct();
    }

    private boolean mayTry(int detour, long now) {
        int process = settings.topology().holderOf(detour);
        if (silentAt[detour] == 0 && !introduced.get(process) && introductions.hasRoom(now)) {
            introductions.spend(INTRODUCTION_MICROS, now);
            introduced.set(process);
        }
        return silentAt[detour] != 0 || introduced.get(process);
    }

    private void probe(Route route, long now) {
        outbox.send(route, new Probe(false, route.detour(), now));
    }
}
