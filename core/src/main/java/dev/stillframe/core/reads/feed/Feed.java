package dev.stillframe.core.reads.feed;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.reads.kept.GroupFiles;
import dev.stillframe.core.reads.store.GroupRows;
import dev.stillframe.core.reads.store.Store;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows one group: checks that each block continues the chain of digests, and applies it to the store. Blocks prove
 * themselves, so they are taken from any replica, in whatever order they come.
 */
final class Feed {
    private static final Logger LOG = LoggerFactory.getLogger(Feed.class);

    /** How long a source may trail its group's seal, or be silent under load, before another replica is tried. */
    private static final long PATIENCE_MICROS = 40_000;

    /** A block that reads want, and that is known to be sealed, is asked of a second source after only this long. */
    private static final long HASTE_MICROS = 10_000;

    /** That wakes a follower, so it happens this seldom. A source that is always a little late then costs next to nothing. */
    private static final long HASTE_GAP_MICROS = 2_000_000;

    /** An idle group still seals four times a second. */
    private static final long IDLE_PATIENCE_MICROS = 600_000;

    private static final long RENEW_MICROS = FeedServer.LEASE_MICROS / 3;
    private static final long RESEND_MICROS = 10_000;

    /** How long other replicas have to close a gap, before every row of the group is given up. */
    private static final long GAP_MICROS = 300_000;

    /** Few replicas may have the blocks that a reader has missed, and it may be too busy to take them at once. */
    private static final long RESUMED_GAP_MICROS = 1_500_000;

    private static final long CAUGHT_UP_MICROS = 100_000;
    private static final long NEVER = Long.MAX_VALUE;

    final int group;
    final GroupRows rows;
    final Filler filler;

    /** Null unless this node is the group's relay. */
    @Nullable
    Outlet outlet;

    /** Whether it has its place among the feeds that have blocks to apply. */
    boolean queued;

    private final Node node;
    private final GroupFiles files;
    private final RelayPlan plan;
    private final Sources sources;
    private final ArrayDeque<Blocks.Block> unapplied = new ArrayDeque<>();
    private long unappliedBytes;
    private long bytesSinceRenewal;

    /** The last header that has been checked, and the last that has been applied. Null until the first arrives. */
    private @Nullable Header received;

    private @Nullable Header applied;
    private byte[] digest = {};
    private int relayedReplica = Topology.NO_NODE;
    private long heardAt;
    private long usualGapMicros = IDLE_PATIENCE_MICROS;
    private long trailingSince = NEVER;
    private long stuckSince = NEVER;
    private boolean sourceDown;
    private long hastyAt;
    private long renewAt;
    private long resendAt;

    /** The stamp of the rows that it began with, until it has caught up, and otherwise 0. */
    private long resumedAt;

    /** Begins with no rows, wherever its source tells it to. */
    static Feed anew(Node node, Store store, GroupFiles files, int group) {
        Feed feed = new Feed(node, store, files, group, Topology.NO_NODE);
        feed.sources.tell(new Subscribe(Subscribe.Kind.START, Subscribe.NO_HEIGHT));
        return feed;
    }

    /** Goes on from the rows that were restored, whose next block a replica has just sent. */
    static Feed resumed(Node node, Store store, GroupFiles files, Resumption resumption, int replica) {
        Feed feed = new Feed(node, store, files, resumption.group, replica);
        Header kept = resumption.kept;
        feed.received = kept;
        feed.applied = kept;
        feed.digest = kept.digest();
        feed.resumedAt = kept.stamp();
        feed.rows.resumeAt(kept.height(), kept.stamp());
        return feed;
    }

    private Feed(Node node, Store store, GroupFiles files, int group, int source) {
        this.node = node;
        this.files = files;
        this.group = group;
        this.rows = store.group(group);
        this.plan = new RelayPlan(group);
        this.sources = new Sources(node, group, plan, source);
        this.filler = new Filler(node, store, this);
        this.heardAt = node.now();
        this.renewAt = node.now() + RENEW_MICROS;
    }

    /** The reader that is to pass this group's blocks on to this node and its circle, which may be this one. */
    int relay() {
        return plan.relayOf(node.topology(), node.self());
    }

    /** The replica that is likeliest to have what has been received. */
    int replica() {
        if (sources.isReplica(sources.source())) {
            return sources.source();
        }
        return sources.isReplica(relayedReplica) ? relayedReplica : sources.homeReplica();
    }

    @Nullable
    Header received() {
        return received;
    }

    @Nullable
    Header applied() {
        return applied;
    }

    /** The newest stamp that has arrived, or 0. */
    long stamp() {
        return received == null ? 0 : received.stamp();
    }

    long silentMicros() {
        return node.now() - heardAt;
    }

    boolean isSilent() {
        return silentMicros() > IDLE_PATIENCE_MICROS;
    }

    /** Whether it began with kept rows, and has yet to come near its group's seal. */
    boolean isCatchingUp(long seal) {
        if (seal > resumedAt && applied != null && applied.stamp() >= seal - CAUGHT_UP_MICROS) {
            resumedAt = 0;
        }
        return resumedAt > 0;
    }

    long unappliedBytes() {
        return unappliedBytes;
    }

    void stop() {
        if (node.topology().hasGroup(group)) {
            sources.tell(new Subscribe(Subscribe.Kind.STOP, Subscribe.NO_HEIGHT));
        }
        filler.reset();
        rows.stop();
        files.startAt(null);
    }

    void receive(int relay, RelayedBlocks message) {
        if (message.isRefusal()) {
            linkDown(relay);
        } else {
            relayedReplica = message.replica();
            receive(relay, message.blocks());
        }
    }

    void receive(int from, Blocks message) {
        long before = height();
        Header base = message.base();
        if (base != null && base.height() <= before && base.stamp() > stamp()) {
            // Stamps rise with height, so the group has lost what was received here.
            before = Subscribe.NO_HEIGHT;
            startAt(base);
            sources.tell(new Subscribe(Subscribe.Kind.START, height()));
        } else if (base != null && base.height() > before && (received == null || isStuck())) {
            startAt(base);
        }
        long last = base == null ? Subscribe.NO_HEIGHT : base.height();
        for (Blocks.Block block : message.blocks()) {
            last = block.header().height();
            if (received != null && last == height() + 1 && unappliedBytes < 2 * FeedServer.WINDOW_BYTES) {
                take(from, block);
            }
        }
        if (height() > before) {
            usualGapMicros += (Math.min(silentMicros(), IDLE_PATIENCE_MICROS) - usualGapMicros) / 8;
            heardAt = node.now();
            stuckSince = NEVER;
            sourceDown = false;
        }
        if (last <= height()) {
            sources.delivered(from, last, before);
        } else if (base == null && unapplied.isEmpty() && node.now() >= resendAt) {
            resendAt = node.now() + RESEND_MICROS;
            sources.tell(new Subscribe(Subscribe.Kind.START, height()));
        }
    }

    /** Applies the next block that has arrived, and returns its size, or 0 if there is none. */
    long applyNext() {
        Blocks.Block block = unapplied.poll();
        if (block == null) {
            return 0;
        }
        long stamp = block.header().stamp();
        rows.apply(stamp, block.changes());
        rows.forgetBefore(stamp - node.limits().micros(Limit.SNAPSHOT_WINDOW_MS));
        applied = block.header();
        filler.applied(block);
        files.applied(block.header(), block.changes());
        unappliedBytes -= block.bytes();
        bytesSinceRenewal += block.bytes();
        if (bytesSinceRenewal >= FeedServer.WINDOW_BYTES / 4) {
            renew();
        }
        node.counters().increment(Counter.FEED_BLOCKS);
        return block.bytes();
    }

    void linkDown(int peer) {
        sourceDown |= peer == sources.source();
    }

    /**
     * Sees to the subscription, and returns when to be called again.
     *
     * @param wanted a stamp that reads here will want this group to have reached, or 0
     */
    long watch(long wanted) {
        if (node.now() >= renewAt) {
            renew();
        }
        if (!unapplied.isEmpty()) {
            // It is this node that trails.
            heardAt = node.now();
            return renewAt;
        }
        if (stamp() >= wanted || (heardAt > trailingSince && stamp() >= wanted - PATIENCE_MICROS / 2)) {
            trailingSince = NEVER;
        }
        if (stamp() < wanted) {
            trailingSince = Math.min(trailingSince, node.now());
        }
        long silenceMicros = Math.clamp(3 * usualGapMicros, PATIENCE_MICROS, IDLE_PATIENCE_MICROS);
        long lackMicros = node.now() >= hastyAt ? HASTE_MICROS : PATIENCE_MICROS;
        long overdueAt = Math.min(heardAt + silenceMicros, trailingSince == NEVER ? NEVER : trailingSince + lackMicros);
        boolean overdue = sourceDown || node.now() >= overdueAt;
        hastyAt = overdue ? node.now() + HASTE_GAP_MICROS : hastyAt;
        return Math.min(Math.min(renewAt, overdue ? NEVER : overdueAt), sources.turn(overdue, height()));
    }

    long height() {
        return received == null ? Subscribe.NO_HEIGHT : received.height();
    }

    private void renew() {
        // All feeds renew together, and so in few batches.
        renewAt = (Math.floorDiv(node.now(), RENEW_MICROS) + 1) * RENEW_MICROS;
        bytesSinceRenewal = 0;
        sources.tell(new Subscribe(Subscribe.Kind.RENEW, applied == null ? Subscribe.NO_HEIGHT : applied.height()));
    }

    private void take(int from, Blocks.Block block) {
        Header header = block.header();
        // A header of format 1, such as a new leader's first, does not say what changed. Its root may show that nothing
        // did.
        boolean old = header.format() < Header.FORMAT;
        if (old
                && !Arrays.equals(
                        header.root(), Objects.requireNonNull(received).root())) {
            startAt(header);
        } else if (Arrays.equals(header.previous(), digest)
                && (old ? block.changes().isEmpty() : header.covers(block.changes()))) {
            received = header;
            digest = header.digest();
            unapplied.add(block);
            plan.add(header.stamp(), block.bytes());
            unappliedBytes += block.bytes();
            if (outlet != null) {
                outlet.add(block);
            }
        } else {
            node.counters().increment(Counter.FEED_REJECTIONS);
            if (stuckSince == NEVER) {
                LOG.warn(
                        "height {} from {} does not continue the digests of its group",
                        header.height(),
                        node.topology().nodeName(from));
            }
            if (isStuck()) {
                startAt(header);
            }
        }
    }

    /** Notes that what has arrived does not continue the chain, and returns whether nothing has for too long. */
    private boolean isStuck() {
        stuckSince = Math.min(stuckSince, node.now());
        return node.now() - stuckSince >= (resumedAt > 0 ? RESUMED_GAP_MICROS : GAP_MICROS);
    }

    private void startAt(Header base) {
        if (received != null) {
            node.counters().increment(Counter.FEED_RESTARTS);
            LOG.info(
                    "has lost track of {} after height {}, and starts again at {}",
                    Topology.groupName(group),
                    height(),
                    base.height());
        }
        received = base;
        applied = base;
        digest = base.digest();
        unapplied.clear();
        unappliedBytes = 0;
        rows.startAt(base.height(), base.stamp());
        files.startAt(base);
        resumedAt = 0;
        filler.reset();
        if (outlet != null) {
            outlet.restart();
        }
    }
}
