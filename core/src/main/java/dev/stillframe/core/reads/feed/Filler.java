package dev.stillframe.core.reads.feed;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.state.RangeProof;
import dev.stillframe.core.reads.store.GroupRows;
import dev.stillframe.core.reads.store.Piece;
import dev.stillframe.core.reads.store.Store;
import dev.stillframe.core.reads.store.Table;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies one group's tables into the store, a piece at a time. Each piece is asked for at the height that the feed has
 * reached, is checked against that height's root on a worker, and then has the blocks since replayed on it.
 */
final class Filler {
    private static final Logger LOG = LoggerFactory.getLogger(Filler.class);
    private static final long PATIENCE_MICROS = 1_000_000;
    private static final long PAUSE_MICROS = 50_000;
    private static final long LIST_MICROS = 30_000_000;
    private static final long MOST_REPLAY_BYTES = 8 << 20;
    private static final int PIECES_IN_STORE = 256;
    private static final int LEAST_PIECE_BYTES = 64;

    /** A piece that has been asked for, and the blocks that have been applied since. */
    private static final class Job {
        final long id;
        final Holding holding;
        final Header header;
        final byte[] from;
        final long until;
        final List<GroupRows.Block> since = new ArrayList<>();
        long sinceBytes;
        boolean answered;

        Job(long id, Holding holding, Header header, byte[] from, long until) {
            this.id = id;
            this.holding = holding;
            this.header = header;
            this.from = from;
            this.until = until;
        }
    }

    private final Node node;
    private final Store store;
    private final Feed feed;
    private final Map<Long, Holding> holdings = new LinkedHashMap<>();
    private final ArrayDeque<Holding> wanted = new ArrayDeque<>();
    private @Nullable Job job;
    private boolean listed;
    private boolean listAwaited;
    private boolean planned;
    private long listAt;
    private long askAt;

    /** How many replicas beyond the feed's own it asks. It rises when one is silent, or sends false rows. */
    private int detour;

    Filler(Node node, Store store, Feed feed) {
        this.node = node;
        this.store = store;
        this.feed = feed;
    }

    /** Hears that the store has forgotten the group's rows. */
    void reset() {
        job = null;
        holdings.values().forEach(Holding::emptied);
    }

    boolean isListed() {
        return listed;
    }

    /** Whether the group's tables have been planned for, and those that were chosen are held. */
    boolean isFull() {
        return planned && next() == null;
    }

    boolean isBusy() {
        return job != null;
    }

    /** The table that it would copy next, if any. */
    @Nullable
    Holding next() {
        while (!wanted.isEmpty() && wanted.getFirst().isWhole()) {
            wanted.removeFirst();
        }
        return wanted.peek();
    }

    /** Every table that is known, to be planned for. Those that are {@link #want}ed afterwards are copied in that order. */
    Collection<Holding> review() {
        wanted.clear();
        planned = listed;
        feed.rows.table(Table.DEPLOYMENT);
        feed.rows.table(Table.SKEW);
        for (Table table : feed.rows.tables()) {
            holdingOf(table);
        }
        return holdings.values();
    }

    void want(Holding holding) {
        wanted.add(holding);
    }

    void applied(Blocks.Block block) {
        if (job != null) {
            job.since.add(new GroupRows.Block(block.header().stamp(), block.changes()));
            job.sinceBytes += block.bytes();
            job = job.sinceBytes > MOST_REPLAY_BYTES ? null : job;
        }
    }

    /** Asks for what is overdue, and returns when to be called again. */
    long watch() {
        if (feed.applied() != null && node.now() >= listAt) {
            listAt = node.now() + PATIENCE_MICROS / 4;
            detour += listAwaited ? 1 : 0;
            listAwaited = true;
            node.send(replica(), new AskTables());
        }
        if (job != null && !job.answered && node.now() >= job.until) {
            job = null;
            detour++;
        }
        return Math.min(
                feed.applied() == null ? Long.MAX_VALUE : listAt,
                job == null || job.answered ? Long.MAX_VALUE : job.until);
    }

    boolean mayAsk() {
        return job == null
                && feed.applied() != null
                && next() != null
                && node.timers().isDue(askAt);
    }

    void ask() {
        Holding holding = Objects.requireNonNull(next());
        Header header = Objects.requireNonNull(feed.applied());
        byte[] from = Objects.requireNonNull(holding.table.unfilledFrom());
        job = new Job(node.host().random().nextLong(), holding, header, from, node.now() + PATIENCE_MICROS);
        int bytes = Math.clamp(store.capacityBytes() / PIECES_IN_STORE, LEAST_PIECE_BYTES, AskPiece.MOST_BYTES);
        node.send(
                replica(),
                new AskPiece(job.id, header.height(), from, holding.table.end(), bytes, store.mostValueBytes()));
        node.timers().wakeAt(job.until);
    }

    void receive(TableSizes sizes) {
        listed = true;
        listAwaited = false;
        listAt = node.now() + LIST_MICROS;
        holdings.values().forEach(holding -> holding.listedBytes = 0);
        for (TableSizes.Size size : sizes.tables()) {
            Table table = feed.rows.table(size.table());
            if (table != null) {
                holdingOf(table).listedBytes = size.bytes();
            }
        }
        List<Holding> gone =
                holdings.values().stream().filter(Holding::isIdleAndEmpty).toList();
        for (Holding holding : gone) {
            holdings.remove(holding.table.id());
            wanted.remove(holding);
            job = job != null && job.holding == holding ? null : job;
            feed.rows.forget(holding.table);
        }
    }

    void receive(int from, ProvenPiece answer) {
        Job asked = job;
        if (asked == null || asked.id != answer.id() || asked.answered) {
            return;
        }
        if (answer.proof().length == 0) {
            pause();
            detour = 0;
            return;
        }
        asked.answered = true;
        Piece piece = store.piece(asked.holding.table.id(), asked.from);
        byte[] end = asked.holding.table.end();
        node.host().fillWorker().submit(() -> check(answer.proof(), asked, end, piece), good -> {
            if (job == asked) {
                install(from, asked, good ? piece : null);
            }
        });
    }

    private static boolean check(byte[] proof, Job asked, byte[] tableEnd, Piece piece) {
        try {
            byte[] end = RangeProof.read(new Decoder(proof), asked.header.root(), asked.from, tableEnd, piece);
            piece.finish(Arrays.equals(end, tableEnd) ? null : end);
            return true;
        } catch (MalformedException e) {
            return false;
        }
    }

    private void install(int from, Job asked, @Nullable Piece piece) {
        job = null;
        if (piece == null) {
            LOG.warn(
                    "rows from {} are not those of its certified state",
                    node.topology().nodeName(from));
            node.counters().increment(Counter.FEED_REJECTIONS);
            detour++;
            pause();
        } else if (wanted.contains(asked.holding) && Arrays.equals(asked.from, asked.holding.table.unfilledFrom())) {
            if (feed.rows.fill(piece, asked.header.stamp(), asked.since)) {
                node.counters().add(Counter.ROWS_COPIED, piece.rowCount());
            }
            if (!asked.holding.grew(node.now())) {
                wanted.remove(asked.holding);
            }
        }
    }

    private int replica() {
        List<Integer> nodes = node.topology().votersOf(feed.group);
        return nodes.get(Math.floorMod(nodes.indexOf(feed.replica()) + detour, nodes.size()));
    }

    private void pause() {
        job = null;
        askAt = node.now() + PAUSE_MICROS;
    }

    private Holding holdingOf(Table table) {
        return holdings.computeIfAbsent(table.id(), _ -> new Holding(this, feed.rows, table));
    }
}
