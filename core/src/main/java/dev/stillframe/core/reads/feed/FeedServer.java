package dev.stillframe.core.reads.feed;

import dev.stillframe.core.group.consensus.Raft;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.runtime.frame.Horizon;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Pushes this group's certified blocks to the nodes that follow it here, as fast as each applies them. */
public final class FeedServer {
    /** What a subscriber may have been sent and not have applied. It renews after a quarter of this. */
    static final long WINDOW_BYTES = 1 << 20;

    static final long LEASE_MICROS = 1_500_000;

    private static final long MESSAGE_BYTES = 128 << 10;

    /** What one turn sends to all subscribers together, so that those who are catching up cannot hold up consensus. */
    private static final long TURN_BYTES = 1 << 20;

    /** The blocks from before the window of snapshots. With them, a reader that was away need not copy its rows again. */
    public interface Past {
        /** Null if it is gone. */
        Blocks.@Nullable Block at(long height);
    }

    private static final class Subscription {
        final int subscriber;
        long sentHeight;
        long unappliedBytes;
        long until;

        Subscription(int subscriber) {
            this.subscriber = subscriber;
        }
    }

    private final Node node;
    private final Ledger ledger;
    private final Past past;
    private final Horizon horizon;
    private final BooleanSupplier serving;

    /** One for each node at most. */
    private final List<Subscription> subscriptions = new ArrayList<>();

    public FeedServer(Node node, Ledger ledger, Past past, Horizon horizon, BooleanSupplier serving) {
        this.past = past;
        this.horizon = horizon;
        this.node = node;
        this.ledger = ledger;
        this.serving = serving;
    }

    public int subscribers() {
        return subscriptions.size();
    }

    public void receive(int from, Subscribe message) {
        Subscription known = subscriptions.stream()
                .filter(each -> each.subscriber == from)
                .findFirst()
                .orElse(null);
        if (message.kind() == Subscribe.Kind.STOP) {
            subscriptions.remove(known);
            return;
        }
        Subscription subscription = known == null ? new Subscription(from) : known;
        if (known == null) {
            subscriptions.add(subscription);
        }
        if (known == null || message.kind() == Subscribe.Kind.START) {
            subscription.sentHeight = message.height();
            showIfLower(from, message.height());
        }
        horizon.beEager();
        subscription.until = node.now() + LEASE_MICROS;
        subscription.unappliedBytes = 0;
        for (long height = Math.min(subscription.sentHeight, ledger.certified().height());
                height > message.height() && subscription.unappliedBytes < WINDOW_BYTES;
                height--) {
            Blocks.Block block = blockAt(height);
            if (block == null) {
                break;
            }
            subscription.unappliedBytes += block.bytes();
        }
    }

    /** After a leap of terms, a subscriber that is ahead may hold a lost history. It can tell from the stamp. */
    private void showIfLower(int subscriber, long height) {
        Header newest = ledger.certified().header();
        if (newest.height() < height && newest.term() >= Raft.TERMS_IN_ERA && serving.getAsBoolean()) {
            node.send(subscriber, new Blocks(newest, List.of()));
        }
    }

    public void turn() {
        if (subscriptions.isEmpty()) {
            return;
        }
        subscriptions.removeIf(each -> node.now() > each.until);
        // After a long replay the certified height may lie behind the window.
        if (!serving.getAsBoolean()
                || ledger.certified().height() < ledger.oldest().height()) {
            return;
        }
        long sentBytes = 0;
        for (int i = 0; i < subscriptions.size(); i++) {
            if (sentBytes >= TURN_BYTES) {
                Collections.rotate(subscriptions, -i);
                node.timers().wakeIn(0);
                return;
            }
            sentBytes += push(subscriptions.get(i));
        }
    }

    private long push(Subscription subscription) {
        long newest = ledger.certified().height();
        if (subscription.sentHeight >= newest || subscription.unappliedBytes >= WINDOW_BYTES) {
            return 0;
        }
        Header base = null;
        List<Blocks.Block> blocks = new ArrayList<>(2);
        long bytes = 0;
        while (subscription.sentHeight < newest && bytes < MESSAGE_BYTES) {
            Blocks.Block block = blockAt(++subscription.sentHeight);
            if (block == null) {
                base = ledger.certified().header();
                subscription.sentHeight = newest;
                blocks.clear();
            } else {
                blocks.add(block);
                bytes += block.bytes();
            }
        }
        subscription.unappliedBytes += bytes;
        node.send(subscription.subscriber, new Blocks(base, blocks));
        node.counters().add(Counter.FEED_BYTES_SENT, bytes);
        if (subscription.sentHeight < newest) {
            node.timers().wakeIn(0);
        }
        return bytes;
    }

    /** The window's oldest height may have come from a checkpoint, without its changes. */
    private Blocks.@Nullable Block blockAt(long height) {
        if (height <= ledger.oldest().height()) {
            return past.at(height);
        }
        AppliedBlock block = Objects.requireNonNull(ledger.atHeight(height));
        return new Blocks.Block(block.header(), block.changes());
    }
}
