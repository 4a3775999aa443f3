package dev.stillframe.server.link;

import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.Faults;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Delays or drops arriving batches on request. Each peer's stay in order, as they would on a slow network. */
public final class FaultyInbox implements Inbox {
    private record Delayed(long dueNanos, byte[] batch) {}

    private final Membership membership;
    private final long leastDelayNanos;
    private final ScheduledExecutorService loop;
    private final Inbox inbox;
    private final long maxDelayedBytes = Runtime.getRuntime().maxMemory() / 8;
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
        delayMs = newDelayMs;
        dropped = newDropped;
    }

    public boolean drops(int node) {
        return dropped.get(node);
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
        } else if (delayedBytes + length <= maxDelayedBytes) {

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
