package dev.stillframe.core.fetch;

import dev.stillframe.core.cache.RowCache;
import dev.stillframe.core.ledger.Range;
import dev.stillframe.core.ledger.StateKeys;
import dev.stillframe.core.metrics.Counter;
import dev.stillframe.core.node.Node;
import dev.stillframe.core.state.Entry;
import dev.stillframe.core.wire.Encoder;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Copies those of one group's tables that are small for how often this node misses in them. A read waits a whole round
 * trip for a single missing row, so a cache that has nearly all of a table saves far less time than one that has it all.
 *
 * <p>A copy is only rows that were cached ahead of their use, so it is as exact as any. If changes or a gap in their
 * stream have emptied it, the misses return, and the table is copied again.
 */
final class Copier {
    /** About how many rows can be copied for the cost of fetching one. */
    private static final int ROWS_PER_MISS = 16;

    private static final int LEAST_MISSES = 16;
    private static final int MOST_TABLES = 256;
    private static final long PERIOD_MICROS = 20_000_000;
    private static final long PATIENCE_MICROS = 200_000;

    private static final class Table {
        long misses;
        long rows;
        long reservedBytes;

        /** Whether it has been copied, or found no room, in this period. */
        boolean resting;

        boolean isWorthCopying() {
            return misses >= LEAST_MISSES && misses * ROWS_PER_MISS >= rows;
        }
    }

    /** The table that is being measured or copied, and its part that has been asked for. */
    private static final class Job {
        final long prefix;
        final Table table;
        final byte[] end;
        byte[] from;
        boolean measured;
        long id;
        long frame;
        long askAt;

        Job(long prefix, Table table) {
            this.prefix = prefix;
            this.table = table;
            this.from = new Encoder().i64(prefix).toBytes();
            this.end = StateKeys.after(from);
        }
    }

    private final Node node;
    private final Feed feed;
    private final Copies copies;
    private final Map<Long, Table> tables = new LinkedHashMap<>();
    private @Nullable Job job;
    private long periodEndsAt;

    Copier(Node node, Feed feed, Copies copies) {
        this.node = node;
        this.feed = feed;
        this.copies = copies;
    }

    /** Hears that a row had to be fetched. */
    void missed(byte[] key) {
        long prefix = StateKeys.tableOf(key);
        if (prefix == StateKeys.NO_TABLE || (tables.size() == MOST_TABLES && !tables.containsKey(prefix))) {
            return;
        }
        Table table = tables.computeIfAbsent(prefix, _ -> new Table());
        table.misses++;
        if (job == null && !table.resting && table.isWorthCopying()) {
            job = new Job(prefix, table);
        }
    }

    /** What to ask for beside this turn's fetches, if anything. A copy goes on only while its group is being read. */
    @Nullable
    Copy next() {
        if (node.now() >= periodEndsAt) {
            endPeriod();
        }
        if (job == null || node.now() < job.askAt || feed.height() == 0) {
            return null;
        }
        job.askAt = node.now() + PATIENCE_MICROS;
        job.id = node.host().random().nextLong();
        job.frame = feed.stamp();
        return new Copy(job.id, job.frame, new Range(job.from, job.end, Integer.MAX_VALUE - 1, false));
    }

    void receive(Copied part) {
        if (job == null || part.id() != job.id) {
            return;
        }
        List<Entry> rows = part.rows();
        if (rows.isEmpty() || !(job.measured || admit(job, part))) {
            job.table.resting = job.table.isWorthCopying();
            job = null;
            return;
        }
        if (feed.rememberAll(rows, job.frame, part.height())) {
            node.counters().add(Counter.ROWS_COPIED, rows.size());
            job.from = Arrays.copyOf(rows.getLast().key(), rows.getLast().key().length + 1);
        }
        job.id++;
        job.askAt = 0;
    }

    /** Judges a table by its first part, and returns whether to copy it. */
    private boolean admit(Job first, Copied part) {
        Table table = first.table;
        first.measured = true;
        table.rows = part.restRows();
        long bytes = table.rows
                * (RowCache.ENTRY_OVERHEAD_BYTES
                        + Range.bytesOf(part.rows()) / part.rows().size());
        if (!table.isWorthCopying()) {
            return false;
        }
        copies.release(table.reservedBytes);
        table.reservedBytes = copies.reserve(bytes) ? bytes : 0;
        feed.setCopied(first.prefix, table.reservedBytes > 0);
        return table.reservedBytes > 0;
    }

    /** Forgets the misses, and gives up the copies that nobody has read since the last time. */
    private void endPeriod() {
        periodEndsAt = node.now() + PERIOD_MICROS;
        for (Iterator<Map.Entry<Long, Table>> each = tables.entrySet().iterator(); each.hasNext(); ) {
            Map.Entry<Long, Table> entry = each.next();
            Table table = entry.getValue();
            if (!feed.takeUse(entry.getKey()) && table.misses == 0 && (job == null || job.table != table)) {
                copies.release(table.reservedBytes);
                feed.setCopied(entry.getKey(), false);
                each.remove();
            }
            table.misses = 0;
            table.resting = false;
        }
    }
}
