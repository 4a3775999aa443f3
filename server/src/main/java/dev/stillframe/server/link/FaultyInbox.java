package dev.stillframe.server.link;

import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.Faults;
import dev.stillframe.cluster.UnknownVersionException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Delays or drops arriving batches on request. Each peer's stay in order, as they would on a slow network. */
public final class FaultyInbox implements Inbox {
    public static final long MAX_DELAYED_BYTES = Runtime.getRuntime().maxMemory() / 8;

    private record Delayed(long dueNanos, byte[] batch) {}

    private final Membership membership;
    private final long leastDelayNanos;
    private final ScheduledExecutorService loop;
    private final Inbox inbox;
    private final Map<Integer, ArrayDeque<Delayed>> delayed = new HashMap<>();
    private long delayedBytes;
    private Map<Integer, Integer> delayMs = Map.of();
    private BitSet dropped = new BitSet();

    /** Every batch waits {@code leastDelayMicros}, with or without a fault. */
    public FaultyInbox(Membership membership, long leastDelayMicros, ScheduledExecutorService loop, Inbox inbox) {
        this.membership = membership;
        this.leastDelayNanos = TimeUnit.MICROSECONDS.toNanos(leastDelayMicros);
        this.loop = loop;
        this.inbox = inbox;
    }

    /** Changes nothing if the faults name a node that does not exist. */
    public void inject(Faults faults) {
        ClusterConfig config = membership.config();
        var newDelayMs = new HashMap<Integer, Integer>();
        var newDropped = new BitSet();
        faults.delayMs()
                .forEach((peer, ms) -> newDelayMs.put(config.member(peer).node(), ms));
        faults.drop().forEach(peer -> newDropped.set(config.member(peer).node()));
        if (newDropped.stream().anyMatch(config.topology()::isHeld)) {
            throw new ClusterException("a replica on a shared node has no links of its own to drop. Name its node");
        }
        delayMs = newDelayMs;
        dropped = newDropped;
    }

    /** In microseconds. Their batches come inside their nodes' bundles, so this class cannot hold them back. */
    public Map<Integer, Long> delaysOfHeldReplicas() {
        return delayMs.keySet().stream()
                .filter(membership.config().topology()::isHeld)
                .collect(Collectors.toMap(seat -> seat, seat -> delayMs.getOrDefault(seat, 0) * 1000L));
    }

    public boolean drops(int node) {
        return dropped.get(node);
    }

    @Override
    public void outdated(UnknownVersionException why) {
        inbox.outdated(why);
    }

    @Override
    public void receive(int node, byte[] batch, int length) {
        if (dropped.get(node)) {
            return;
        }
        long delayNanos = leastDelayNanos
                + (delayMs.isEmpty() ? 0 : TimeUnit.MILLISECONDS.toNanos(delayMs.getOrDefault(node, 0)));
        if (delayNanos == 0 && (delayedBytes == 0 || !delayed.containsKey(node))) {
            inbox.receive(node, batch, length);
        } else if (delayedBytes + length <= MAX_DELAYED_BYTES) {
            delayed.computeIfAbsent(node, _ -> new ArrayDeque<>())
                    .add(new Delayed(System.nanoTime() + delayNanos, Arrays.copyOf(batch, length)));
            delayedBytes += length;
            var _ = loop.schedule(() -> release(node), delayNanos, TimeUnit.NANOSECONDS);
        }
    }

    private void release(int node) {
        ArrayDeque<Delayed> queue = delayed.get(node);
        while (queue != null && !queue.isEmpty() && queue.element().dueNanos() - System.nanoTime() <= 0) {
            byte[] batch = queue.remove().batch();
            delayedBytes -= batch.length;
            if (queue.isEmpty()) {
                delayed.remove(node);
            }
            inbox.receive(node, batch, batch.length);
        }
    }

    @Override
    public void arriving(int node) {
        if (!dropped.get(node)) {
            inbox.arriving(node);
        }
    }

    /** A partition hides a peer's death too. */
    @Override
    public void linkDown(int node) {
        if (!dropped.get(node)) {
            inbox.linkDown(node);
        }
    }
}
