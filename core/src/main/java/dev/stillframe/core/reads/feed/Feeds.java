package dev.stillframe.core.reads.feed;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.reads.kept.KeptRows;
import dev.stillframe.core.reads.store.GroupRows;
import dev.stillframe.core.reads.store.Store;
import dev.stillframe.core.reads.store.Table;
import dev.stillframe.core.runtime.frame.Frames;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.metrics.Gauge;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a node's store up with the groups: all of them on a reader, and elsewhere those that it reads enough. */
public final class Feeds {
    private static final Logger LOG = LoggerFactory.getLogger(Feeds.class);
    private static final long PLAN_MICROS = 500_000;
    private static final long WATCH_MICROS = 10_000;
    private static final long DISK_MICROS = 1_000;

    /** With a lookup at least this often, a table that gets none is taken to be of no use. Checks of health do not come to that. */
    private static final long BUSY_LOOKUP_MICROS = 1_000;

    /** What one turn of a voter applies, so that a bulk load cannot hold up consensus. It takes about 3 ms. */
    private static final long TURN_BYTES = 256 << 10;
    /** With no vote, the feed comes first. The limit only lets the node be heard from while it catches up. */
    private static final long VOTELESS_TURN_BYTES = 8 * TURN_BYTES;
    /** Where there are readers, another node follows no more groups than this: each is work for that group's followers too. */
    private static final int MOST_FOR_A_STAND_IN = 2;

    /** An acting reader begins to follow this many groups in one plan, since each may need a new link. */
    private static final int MOST_NEW_FEEDS = 6;

    /** Between the steps of building a hash index on a voter, so that they take about a quarter of its thread. */
    private static final long HASH_PAUSE_MICROS = 4_000;

    /** Enough to keep the threads that check them busy. */
    private static final int MOST_PIECES = 8;

    private static final long LONG_FILL_BYTES = 1 << 20;

    /** How long a group that is down keeps a new reader from being ready, and how long a fill may that gets no further. */
    private static final long SILENT_MICROS = 2_000_000;

    private static final long LONGEST_STALL_MICROS = 120_000_000;

    /** With fewer bytes of blocks between two plans, and no reads, a node has time to spare. */
    private static final long IDLE_BYTES = 256 << 10;

    private final Node node;
    private final Store store;
    private final Frames frames;
    private final FeedRelay relay;
    private final ActingReader acting;
    private final @Nullable Feed[] byGroup;
    private final @Nullable Interest[] interests;
    private final List<Feed> followed = new ArrayList<>();
    private final ArrayDeque<Feed> unapplied = new ArrayDeque<>();
    private final KeptRows kept;

    /** By group. It has no feed meanwhile. */
    private final Map<Integer, Resumption> resumptions = new TreeMap<>();

    private final long startedAt;

    /** When a new reader last came further, and the most that it has held. */
    private long gainedAt;

    private long mostHeldBytes;
    private long appliedBytes;
    private long plannedAt;
    private long planAt;
    private long watchAt;
    private long watchedAt;
    private long hashAt;
    private long missingBytes;
    /** By an acting reader, until the next plan. */
    private int mostFollowed;

    private boolean beingRead;
    private boolean warm;
    private BooleanSupplier hasColdCode = () -> false;

    public Feeds(Node node, Store store, Frames frames) {
        this.node = node;
        this.store = store;
        this.frames = frames;
        this.relay = new FeedRelay(node);
        this.acting = new ActingReader(node);
        this.byGroup = new Feed[node.settings().groupRoom()];
        this.interests = new Interest[byGroup.length];
        this.kept = new KeptRows(node, store);
        this.startedAt = node.now();
        this.gainedAt = node.now();
        this.plannedAt = node.now();
    }

    /** It is no relay meanwhile, or the readers that cover for it would stall whenever it does. */
    public void spareWhile(BooleanSupplier coldCode) {
        hasColdCode = coldCode;
    }

    public ActingReader acting() {
        return acting;
    }

    /** Whether a reader has once held its full share. Any other node has nothing to wait for. */
    public boolean isWarm() {
        return warm || !node.settings().isReader();
    }

    public void receive(int from, Blocks blocks) {
        Resumption resumption = resumptions.isEmpty() || !node.topology().isVoter(from)
                ? null
                : resumptions.get(node.topology().groupOf(from));
        if (resumption != null && resumption.isContinuedBy(from, blocks)) {
            resumptions.remove(resumption.group);
            resumption.leaveAllBut(from);
            follow(Feed.resumed(node, store, kept.of(resumption.group), resumption, from));
        }
        Feed feed = feedOf(from);
        if (feed != null) {
            feed.receive(from, blocks);
            queue(feed);
        }
    }

    public void receive(int from, RelayedBlocks relayed) {
        Feed feed = feedOfGroup(relayed.group());
        if (feed != null) {
            feed.receive(from, relayed);
            watchAt = relayed.isRefusal() ? node.now() : watchAt;
            queue(feed);
        }
    }

    public void receive(int from, RelaySubscribe message) {
        Feed feed = feedOfGroup(message.group());
        if (feed != null && feed.outlet != null) {
            feed.outlet.receive(from, message.subscribe());
        } else if (message.subscribe().kind() != Subscribe.Kind.STOP) {
            node.send(from, RelayedBlocks.refusal(message.group()));
        }
    }

    public void receive(int from, TableSizes sizes) {
        Feed feed = feedOf(from);
        if (feed != null) {
            planAt = feed.filler.isListed() ? planAt : Math.min(planAt, node.now() + WATCH_MICROS);
            feed.filler.receive(sizes);
        }
    }

    public void receive(int from, ProvenPiece piece) {
        Feed feed = feedOf(from);
        if (feed != null) {
            feed.filler.receive(from, piece);
        }
    }

    public void linkDown(int peer) {
        if (feedOf(peer) != null || node.topology().isReader(peer)) {
            followed.forEach(feed -> feed.linkDown(peer));
            watchAt = node.now();
        }
    }

    public void turn() {
        boolean heard = !unapplied.isEmpty();
        relay.turn();
        apply();
        if (kept.isRestoring() || !resumptions.isEmpty()) {
            resume();
        }
        if (store.disk().turn(node.now())) {
            node.timers().wakeIn(DISK_MICROS);
        }
        // A node that follows nothing is not woken for this. Its fetches wake it.
        boolean dormant = followed.isEmpty() && !node.settings().isReader();
        if (dormant ? node.now() >= planAt : node.timers().isDue(planAt)) {
            plan();
        }
        kept.turn();
        if (followed.isEmpty()) {
            return;
        }
        if (heard && (beingRead || !warm)) {
            watchAt = Math.min(watchAt, node.now() + WATCH_MICROS);
        }
        // Any turn may bring a seal whose block has not come.
        if (node.timers().isDue(watchAt) || (beingRead && node.now() >= watchedAt + WATCH_MICROS)) {
            watch();
        }
        if (missingBytes > 0 && !store.disk().isBehind()) {
            fill();
        }
        if (node.timers().isDue(hashAt) && store.hashIndexes().step()) {
            hashAt = node.now() + (node.settings().hasGroup() ? HASH_PAUSE_MICROS : 0);
            node.timers().wakeAt(hashAt);
        }
    }

    /** See {@link KeptRows#foundStamp}. */
    public OptionalLong keptStamp(int group) {
        return kept.foundStamp(group);
    }

    public void gauges(ObjLongConsumer<Gauge> gauge) {
        gauge.accept(Gauge.STORE_BYTES, store.usedBytes());
        gauge.accept(Gauge.STORE_CAPACITY_BYTES, store.capacityBytes());
        gauge.accept(Gauge.STORE_DISK_BYTES, store.disk().usedBytes());
        gauge.accept(Gauge.STORE_HASH_BYTES, store.hashIndexes().sizeBytes());
        gauge.accept(Gauge.STORE_RESULT_BYTES, store.results().usedBytes());
        gauge.accept(Gauge.STORE_HOT_BYTES, store.hotBytes());
        gauge.accept(Gauge.STORE_VERSION_BYTES, store.versionBytes());
        gauge.accept(Gauge.STORE_HEAP_BYTES, store.heapBytes());
        gauge.accept(Gauge.STORE_UNFILLED_BYTES, missingBytes);
        kept.gauges(gauge);
        List<Table> tables =
                followed.stream().flatMap(feed -> feed.rows.tables().stream()).toList();
        long whole =
                tables.stream().filter(table -> table.unfilledFrom() == null).count();
        gauge.accept(Gauge.STORE_WHOLE_TABLES, whole);
        gauge.accept(Gauge.STORE_OTHER_TABLES, tables.size() - whole);
        gauge.accept(Gauge.ACTING_READER, isActing() ? 1 : 0);
        gauge.accept(Gauge.FEED_GROUPS, followed.size());
        gauge.accept(Gauge.FEED_RELAYED, relay.subscriptions());
        gauge.accept(
                Gauge.FEED_UNAPPLIED_BYTES,
                followed.stream().mapToLong(Feed::unappliedBytes).sum());
        long oldest = followed.stream()
                .flatMap(feed -> Stream.ofNullable(feed.applied()))
                .mapToLong(Header::stamp)
                .min()
                .orElse(Long.MAX_VALUE);
        gauge.accept(Gauge.FEED_LAG_MS, Math.max(0, node.clock().now() - oldest) / 1000);
    }

    public List<String> warnings() {
        List<String> warnings = new ArrayList<>();
        if (!isWarm() && isResuming()) {
            warnings.add("it is loading the rows that it kept, and catching up");
        } else if (!isWarm()) {
            warnings.add(
                    "it is filling its store, and has about " + Math.ceilDiv(missingBytes, 1 << 20) + " MiB to go");
        }
        for (Feed feed : followed) {
            if (feed.silentMicros() > SILENT_MICROS && node.settings().isReader()) {
                warnings.add("no replica of " + Topology.groupName(feed.group) + " is sending it blocks");
            }
        }
        for (Resumption resumption : resumptions.values()) {
            if (resumption.silentMicros() > SILENT_MICROS) {
                warnings.add("no replica of " + Topology.groupName(resumption.group) + " is sending it blocks");
            }
        }
        return warnings;
    }

    private @Nullable Feed feedOf(int peer) {
        return node.topology().isVoter(peer) ? byGroup[node.topology().groupOf(peer)] : null;
    }

    private @Nullable Feed feedOfGroup(int group) {
        return node.topology().hasGroup(group) ? byGroup[group] : null;
    }

    private void queue(Feed feed) {
        if (!feed.queued) {
            feed.queued = true;
            unapplied.add(feed);
        }
    }

    private void resume() {
        if (kept.restore(turnBytes(), (group, last) -> resumptions.put(group, new Resumption(node, group, last)))) {
            gainedAt = node.now();
        }
        for (Resumption resumption : List.copyOf(resumptions.values())) {
            int group = resumption.group;
            boolean wanted = node.settings().isReader() && node.topology().hasGroup(group);
            if (!wanted || !resumption.turn(frames.sealOf(group))) {
                LOG.info(
                        "drops the rows that it kept of {}: no replica goes on from their height {}, which is too old or of another history",
                        Topology.groupName(group),
                        resumption.kept.height());
                resumptions.remove(group);
                resumption.leaveAllBut(Topology.NO_NODE);
                store.group(group).stop();
                kept.of(group).startAt(null);
                planAt = node.now();
            }
        }
    }

    private boolean isResuming() {
        return kept.isRestoring()
                || resumptions.values().stream().anyMatch(each -> each.silentMicros() <= SILENT_MICROS)
                || followed.stream().anyMatch(feed -> isCatchingUp(feed) && feed.silentMicros() <= SILENT_MICROS);
    }

    private boolean isCatchingUp(Feed feed) {
        return node.topology().hasGroup(feed.group) && feed.isCatchingUp(frames.sealOf(feed.group));
    }

    private long turnBytes() {
        return node.settings().hasGroup() ? TURN_BYTES : VOTELESS_TURN_BYTES;
    }

    /** Groups take turns, so that one which is being loaded delays no other. */
    private void apply() {
        long bytes = 0;
        long mostBytes = turnBytes();
        while (!unapplied.isEmpty() && bytes < mostBytes) {
            Feed feed = unapplied.removeFirst();
            long blockBytes = feed.applyNext();
            bytes += blockBytes;
            if (blockBytes > 0) {
                interestIn(feed.group).applied(blockBytes);
            }
            feed.queued = false;
            if (feed.unappliedBytes() > 0) {
                queue(feed);
            }
            Header applied = feed.applied();
            if (applied != null) {
                frames.followed(feed.group, applied.stamp());
            }
        }
        appliedBytes += bytes;
        if (!unapplied.isEmpty()) {
            node.timers().wakeIn(0);
        }
    }

    private void watch() {
        watchedAt = node.now();
        watchAt = Long.MAX_VALUE;
        for (Feed feed : followed) {
            if (node.topology().hasGroup(feed.group)) {
                // Seals come by another way, and so tell a late source from a late group, where no other would help.
                long wanted = beingRead ? frames.sealOf(feed.group) : 0;
                watchAt = Math.min(watchAt, Math.min(feed.watch(wanted), feed.filler.watch()));
            }
        }
        watchAt = Math.max(watchAt, node.now() + WATCH_MICROS);
        node.timers().wakeAt(watchAt);
    }

    /** Keeps a few pieces under way, of the tables that rank highest. */
    private void fill() {
        long busy = followed.stream().filter(feed -> feed.filler.isBusy()).count();
        for (int most = mostPieces(); busy < most; busy++) {
            Filler best = followed.stream()
                    .filter(feed -> node.topology().hasGroup(feed.group) && feed.filler.mayAsk())
                    .map(feed -> feed.filler)
                    .min(Comparator.comparingInt(filler -> Objects.requireNonNull(filler.next()).rank))
                    .orElse(null);
            if (best == null) {
                break;
            }
            best.ask();
        }
        if (followed.stream().allMatch(feed -> feed.filler.next() == null)) {
            missingBytes = 0;
            checkWarm();
        }
    }

    /** An acting reader copies in the time that its replicas leave. */
    private int mostPieces() {
        if (!isActing() || node.load().isAtEase()) {
            return MOST_PIECES;
        }
        return node.load().isSaturated() ? 0 : 1;
    }

    private boolean isActing() {
        return acting.isActive(node.now());
    }

    /** Chooses the groups to follow and the tables to hold, by the reads since the last time. */
    private void plan() {
        long elapsedMicros = node.now() - plannedAt;
        plannedAt = node.now();
        planAt = node.now() + PLAN_MICROS;
        beingRead = false;
        store.disk().review();
        store.hashIndexes().review();
        List<Holding> tables = new ArrayList<>();
        List.copyOf(followed).stream()
                .filter(feed -> !node.topology().hasGroup(feed.group))
                .forEach(this::unfollow);
        mostFollowed = followed.size() + (node.load().isSaturated() ? 0 : MOST_NEW_FEEDS);
        long reads = 0;
        for (int group : node.topology().groupNumbers()) {
            reads += review(group, elapsedMicros, tables);
        }
        if (reads * BUSY_LOOKUP_MICROS > elapsedMicros) {
            tables.forEach(table -> table.othersWereRead(elapsedMicros));
        }
        List<Holding> chosen = Share.choose(tables, store, node.settings().isReader() || isActing(), node.now());
        Set<Holding> staying = new HashSet<>(chosen);
        tables.stream()
                .filter(table -> table.isBegun() && !staying.contains(table))
                .forEach(Holding::drop);
        missingBytes = 0;
        for (Holding table : chosen) {
            if (!table.isWhole()) {
                table.filler.want(table);
                missingBytes += Math.max(1, table.bytes() - table.table.wholeBytes());
            }
        }
        checkWarm();
        boolean filling = !warm && (missingBytes > LONG_FILL_BYTES || kept.isRestoring());
        boolean slow = filling || hasColdCode.getAsBoolean();
        followed.forEach(feed -> relay.review(feed, isCatchingUp(feed) || slow));
        kept.review(warm, !beingRead && appliedBytes < IDLE_BYTES);
        appliedBytes = 0;
        if (!followed.isEmpty()) {
            node.timers().wakeAt(planAt);
        }
    }

    /** Returns how many reads the group has had. */
    private long review(int group, long elapsedMicros, List<Holding> tables) {
        if (kept.isRestoring(group) || resumptions.containsKey(group)) {
            return 0;
        }
        GroupRows rows = store.group(group);
        Feed feed = byGroup[group];
        boolean asked = rows.takeAsked();
        beingRead |= asked;
        long reads = 0;
        Collection<Holding> holdings = feed == null ? List.of() : feed.filler.review();
        for (Holding holding : holdings) {
            reads += holding.count(node.now(), elapsedMicros);
        }
        if (feed == null && asked) {
            reads = rows.tables().stream().mapToLong(Table::takeReads).sum();
        }
        boolean room =
                node.topology().readers().isEmpty() || followed.size() - (feed == null ? 0 : 1) < MOST_FOR_A_STAND_IN;
        boolean follows = node.settings().isReader()
                || (isActing() && (feed != null || followed.size() < mostFollowed))
                || (room && (asked || feed != null) && interestIn(group).follows(reads, node.now()));
        if (feed == null && follows) {
            follow(Feed.anew(node, store, kept.of(group), group));
        } else if (feed != null && !follows) {
            unfollow(feed);
        } else if (feed != null && feed.filler.isListed()) {
            tables.addAll(holdings);
        }
        return reads;
    }

    private void follow(Feed feed) {
        byGroup[feed.group] = feed;
        followed.add(feed);
        watchAt = node.now();
    }

    private void unfollow(Feed feed) {
        frames.unfollowed(feed.group);
        relay.close(feed);
        feed.stop();
        byGroup[feed.group] = null;
        followed.remove(feed);
        unapplied.remove(feed);
    }

    private Interest interestIn(int group) {
        Interest interest = interests[group];
        if (interest == null) {
            interest = new Interest();
            interests[group] = interest;
        }
        return interest;
    }

    private void checkWarm() {
        if (warm || !node.settings().isReader()) {
            return;
        }
        long heldBytes = store.usedBytes() + store.disk().usedBytes();
        if (heldBytes > mostHeldBytes + mostHeldBytes / 100) {
            mostHeldBytes = heldBytes;
            gainedAt = node.now();
        }
        boolean filled = !isResuming()
                && followed.size() + resumptions.size()
                        >= node.topology().groupNumbers().size()
                && followed.stream().allMatch(feed -> feed.silentMicros() > SILENT_MICROS || feed.filler.isFull());
        if ((filled && followed.stream().anyMatch(feed -> feed.filler.isFull()))
                || node.now() - gainedAt > LONGEST_STALL_MICROS) {
            warm = true;
            LOG.info(
                    "holds {} MiB of rows after {} ms, and took {} MiB from its disk",
                    heldBytes >> 20,
                    (node.now() - startedAt) / 1000,
                    node.counters().get(Counter.STORE_RESTORED_BYTES) >> 20);
        }
    }
}
