package dev.stillframe.core.runtime.node;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.cluster.MemoryLedger;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Spread;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.runtime.health.Health;
import dev.stillframe.core.runtime.host.Directory;
import dev.stillframe.core.runtime.host.Host;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Outbox;
import dev.stillframe.core.runtime.metrics.Counters;
import dev.stillframe.core.runtime.time.AgreedTime;
import dev.stillframe.core.runtime.time.ClusterClock;
import dev.stillframe.core.runtime.time.Load;
import dev.stillframe.core.runtime.time.Timers;
import java.util.Map;

/** A replica's settings, time, links, counters and memory, which each of its protocols is given. */
public record Node(
        Settings settings,
        Host host,
        Timers timers,
        ClusterClock clock,
        AgreedTime time,
        Outbox outbox,
        Peers peers,
        Counters counters,
        Memory memory,
        Precedence precedence,
        Health health) {
    /** A host that has several seats in one process. */
    public interface Sharing {
        ClusterClock.Offset clockOffset();

        MemoryLedger memoryLedger();

        Precedence precedence();

        Health health();
    }

    public static Node of(Settings settings, Host host) {
        return host instanceof Sharing shared
                ? of(settings, host, shared.clockOffset(), shared.memoryLedger(), shared.precedence(), shared.health())
                : of(
                        settings,
                        host,
                        new ClusterClock.Offset(),
                        new MemoryLedger(),
                        new Precedence(),
                        new Health(settings, (_, _) -> {}));
    }

    private static Node of(
            Settings settings,
            Host host,
            ClusterClock.Offset offset,
            MemoryLedger ledger,
            Precedence precedence,
            Health health) {
        Timers timers = new Timers(host);
        ClusterClock clock = new ClusterClock(timers, offset);
        Counters counters = new Counters();
        return new Node(
                settings,
                host,
                timers,
                clock,
                new AgreedTime(timers, clock),
                new Outbox(settings, host, clock::now, counters),
                new Peers(settings.nodeRoom(), timers),
                counters,
                ledger.open(settings),
                precedence,
                health);
    }

    /** Where the nodes run, as far as its host knows. */
    public Spread spread() {
        Directory directory = host().directory();
        return new Spread(topology(), directory == null ? Map.of() : directory.places());
    }

    public Topology topology() {
        return settings.topology();
    }

    /** A message that a version has added may be sent once this has reached it. Rows go by their block's regime. */
    public int clusterVersion() {
        Directory directory = host.directory();
        return directory == null ? Version.OLDEST : directory.version();
    }

    public Limits limits() {
        return settings.limits();
    }

    public int self() {
        return settings.self();
    }

    public int group() {
        return settings.group();
    }

    /** The node number of a replica of this node's group. */
    public int sibling(int replica) {
        return topology().node(group(), replica);
    }

    /** The monotonic clock, in microseconds. */
    public long now() {
        return timers.now();
    }

    public void send(int node, LinkMessage message) {
        outbox.send(node, message);
    }

    /** From one leader to another: goes by way of a third node while only the link between the two is down. */
    public void sendToLeader(int leader, LinkMessage message) {
        outbox.send(outbox.routes().to(leader), message);
    }

    /** For a read, or a fetch of its rows. It goes around a link that is down, and sooner if earlier ones are {@code overdue}. */
    public void ask(int node, boolean overdue, LinkMessage message) {
        outbox.send(outbox.routes().forReads(node, overdue), message);
    }

    /** Replies to what was sent by {@link #ask}. */
    public void answer(int node, LinkMessage message) {
        outbox.send(outbox.routes().to(node), message);
    }

    public Load load() {
        return timers.load();
    }
}
