package dev.stillframe.core.reads.feed;

import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One group's part of a {@link FeedRelay}: its newest blocks, and who takes them. It serves only what is recent and
 * small. Whoever needs more is refused, and goes to the group's replicas, which have the history and share the bytes.
 */
final class Outlet {
    private static final long KEPT_BYTES = 256 << 10;

    /** What it sends to all subscribers together, so that a bulk load cannot hold up the relay's own feed. */
    private static final long BYTES_PER_MICRO = 8;

    private static final long BURST_BYTES = 2 << 20;

    private static final class Subscription {
        long sentHeight;
        long until;
    }

    final Feed feed;

    private final Node node;

    /** By reader, so one for each node at most. */
    private final Map<Integer, Subscription> subscriptions = new LinkedHashMap<>();

    /** The blocks up to the feed's newest, with no gap. */
    private final List<Blocks.Block> kept = new ArrayList<>();

    private long keptBytes;
    private long creditBytes = BURST_BYTES;
    private long creditedAt;
    private long sentStamp;
    private boolean news;
    private boolean urgent;

    Outlet(Node node, Feed feed) {
        this.node = node;
        this.feed = feed;
    }

    void receive(int from, Subscribe message) {
        if (message.kind() == Subscribe.Kind.STOP) {
            subscriptions.remove(from);
            return;
        }
        boolean starts = message.kind() == Subscribe.Kind.START || !subscriptions.containsKey(from);
        Subscription subscription = subscriptions.computeIfAbsent(from, _ -> new Subscription());
        subscription.until = node.now() + FeedServer.LEASE_MICROS;
        if (starts) {
            subscription.sentHeight = message.height();
            urgent |= message.height() < feed.height();
        }
    }

    /** Takes the block that the feed has just checked. */
    void add(Blocks.Block block) {
        kept.add(block);
        keptBytes += block.bytes();
        news = true;
        if (keptBytes > 2 * KEPT_BYTES) {
            int dropped = 0;
            while (keptBytes > KEPT_BYTES) {
                keptBytes -= kept.get(dropped++).bytes();
            }
            kept.subList(0, dropped).clear();
        }
    }

    /** Hears that the feed has begun at a new base. */
    void restart() {
        kept.clear();
        keptBytes = 0;
        urgent = true;
    }

    boolean hasNews() {
        return (news || urgent) && !subscriptions.isEmpty();
    }

    /** Whether some subscriber lacks more than the present round. */
    boolean isUrgent() {
        return urgent;
    }

    /** Its feed's stamp when it last sent. */
    long sentStamp() {
        return sentStamp;
    }

    int subscribers() {
        return subscriptions.size();
    }

    void send() {
        Header newest = feed.received();
        if ((news || urgent) && newest != null) {
            creditBytes = Math.min(BURST_BYTES, creditBytes + BYTES_PER_MICRO * (node.now() - creditedAt));
            creditedAt = node.now();
            subscriptions.entrySet().removeIf(each -> !serve(each.getKey(), each.getValue(), newest));
        }
        sentStamp = feed.stamp();
        news = false;
        urgent = false;
    }

    void refuseAll() {
        subscriptions.keySet().forEach(reader -> node.send(reader, RelayedBlocks.refusal(feed.group)));
        subscriptions.clear();
    }

    /** Returns whether the subscription goes on. */
    private boolean serve(int reader, Subscription subscription, Header newest) {
        if (node.now() > subscription.until) {
            return false;
        }
        if (subscription.sentHeight >= newest.height()) {
            return true;
        }
        Blocks blocks = subscription.sentHeight == Subscribe.NO_HEIGHT
                ? new Blocks(newest, List.of())
                : takeLast(newest.height() - subscription.sentHeight);
        subscription.sentHeight = newest.height();
        node.send(
                reader,
                blocks == null
                        ? RelayedBlocks.refusal(feed.group)
                        : new RelayedBlocks(feed.group, feed.replica(), blocks));
        return blocks != null;
    }

    /** Null if it has too few, or no credit for them. */
    private @Nullable Blocks takeLast(long count) {
        if (count > kept.size()) {
            return null;
        }
        List<Blocks.Block> blocks = kept.subList(kept.size() - (int) count, kept.size());
        long bytes = 0;
        for (Blocks.Block block : blocks) {
            bytes += block.bytes();
        }
        if (bytes > creditBytes) {
            return null;
        }
        creditBytes -= bytes;
        node.counters().add(Counter.FEED_BYTES_SENT, bytes);
        return new Blocks(null, blocks);
    }
}
