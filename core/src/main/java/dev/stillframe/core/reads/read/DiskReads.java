package dev.stillframe.core.reads.read;

import dev.stillframe.core.reads.store.PageRead;
import dev.stillframe.core.reads.store.PageSet;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.metrics.Counters;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** One lane's reads of the store's disk. The lane runs other reads meanwhile, and does without a disk that is too busy or too slow. */
final class DiskReads {
    /** Who may still begin a round: each only while the rounds under way hold less than its part of the lane's room. */
    enum Claim {
        /** What it has had would be wasted. */
        LATER_ROUND(1),
        COMPILED_READ(2),
        /** The general engine asks row by row, and gets less done with them. */
        SINGLE_LOOKUP(4);

        private final int part;

        Claim(int part) {
            this.part = part;
        }
    }

    private static final long PATIENCE_MICROS = 100_000;
    private static final long MOST_BYTES = 16 << 20;
    private static final int HEAP_PART = 64;

    /** What has been read goes to the store's writer this often, so that it is seldom woken. */
    private static final long REPORT_MICROS = 5_000;

    private static final class Round {
        final PageSet pages;
        final long bytes;
        final long untilMicros;
        final Consumer<Boolean> done;
        boolean over;

        Round(PageSet pages, long untilMicros, Consumer<Boolean> done) {
            this.pages = pages;
            this.bytes = pages.heapBytes();
            this.untilMicros = untilMicros;
            this.done = done;
        }
    }

    private final Lane lane;
    private final Counters counters;
    private final long roomBytes;
    private final ArrayDeque<Round> rounds = new ArrayDeque<>();
    private final AtomicBoolean reportUnderWay = new AtomicBoolean();
    private List<PageRead> unreported = new ArrayList<>();
    private long unreportedBytes;
    private long reportAt;
    private long heldBytes;

    /** The rounds that it has stopped waiting for. Until they have ended, the disk is given no more. */
    private int overdue;

    DiskReads(Lane lane) {
        this.lane = lane;
        this.counters = lane.reads.node.counters();
        this.roomBytes = Math.min(MOST_BYTES, lane.reads.node.settings().heapBytes() / HEAP_PART);
    }

    /** Reads the pages that a set lacks, or else returns false. {@code done} hears whether they came in time. If not, the set is of no more use. */
    boolean begin(PageSet pages, Claim first, Consumer<Boolean> done) {
        Claim claim = pages.rounds() == 0 ? first : Claim.LATER_ROUND;
        if (overdue > 0 || heldBytes >= roomBytes / claim.part) {
            counters.increment(Counter.STORE_DISK_BYPASSES);
            return false;
        }
        Round round = new Round(pages, lane.clock() + PATIENCE_MICROS, done);
        rounds.add(round);
        heldBytes += round.bytes;
        counters.increment(Counter.STORE_DISK_ROUNDS);
        counters.add(Counter.STORE_DISK_READS, pages.lacking());
        pages.beginRound(() -> lane.post(() -> ended(round)));
        return true;
    }

    /** Ends a turn, and returns when it needs another. */
    long flush(long now) {
        while (!rounds.isEmpty() && (rounds.getFirst().over || rounds.getFirst().untilMicros <= now)) {
            Round round = rounds.removeFirst();
            if (!round.over) {
                round.over = true;
                overdue++;
                counters.increment(Counter.STORE_DISK_BYPASSES);
                round.done.accept(false);
            }
        }
        if (!unreported.isEmpty() && now >= reportAt) {
            report(now);
        }
        return Math.min(
                rounds.isEmpty() ? Long.MAX_VALUE : rounds.getFirst().untilMicros,
                unreported.isEmpty() ? Long.MAX_VALUE : reportAt);
    }

    private void ended(Round round) {
        heldBytes -= round.bytes;
        for (PageRead read : round.pages.endRound()) {
            if (unreportedBytes < roomBytes / 2) {
                unreportedBytes += read.heapBytes();
                unreported.add(read);
            }
        }
        if (round.over) {
            overdue--;
        } else {
            round.over = true;
            round.done.accept(true);
        }
    }

    private void report(long now) {
        reportAt = now + REPORT_MICROS;
        if (reportUnderWay.compareAndSet(false, true)) {
            List<PageRead> reads = unreported;
            unreported = new ArrayList<>();
            unreportedBytes = 0;
            lane.toReplica(() -> {
                lane.reads.store.disk().hear(reads);
                reportUnderWay.set(false);
            });
        }
    }
}
