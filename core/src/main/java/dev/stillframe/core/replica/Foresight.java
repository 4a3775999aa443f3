package dev.stillframe.core.replica;

import dev.stillframe.core.across.message.Timer;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.ledger.Skew;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.group.work.ReadAhead;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.ReceiptTable;
import dev.stillframe.core.updates.reproduce.MissedRows;

/**
 * Reads from the disk what a replica's next blocks are known to need, so that no block waits for it: the rows that its leader has
 * missed, the receipts that are about to be forgotten, and the timers that are about to fall due. Nothing depends on it but speed.
 */
final class Foresight {
    private static final long PERIOD_MICROS = 1_000_000;
    private static final long AHEAD_MICROS = 3 * PERIOD_MICROS;
    private static final int MOST_ROWS = 8192;

    private final Node node;
    private final Ledger ledger;

    private int readingRows;
    private long dueAt;

    Foresight(Node node, Ledger ledger) {
        this.node = node;
        this.ledger = ledger;
    }

    void receive(MissedRows missed) {
        if (readingRows < MOST_ROWS) {
            readingRows += missed.ranges().size();
            ReadAhead.read(
                    node.host(),
                    ledger.newestState(),
                    missed.ranges(),
                    () -> readingRows -= missed.ranges().size());
        }
    }

    void turn() {
        if (node.now() < dueAt || !ledger.newestState().hasPagesOnDisk()) {
            return;
        }
        Snapshot state = ledger.newestState();
        Header tip = ledger.tip().header();
        long keyLifeMicros = node.limits().micros(Limit.IDEMPOTENCY_MS);
        dueAt = Long.MAX_VALUE;
        node.host()
                .pageWorker()
                .submit(
                        () -> readReceipts(state, tip, keyLifeMicros) + readTimers(state, tip),
                        _ -> dueAt = node.now() + PERIOD_MICROS);
    }

    private static long readReceipts(Snapshot state, Header tip, long keyLifeMicros) {
        return ReceiptTable.all(state).stream()
                .mapToLong(table -> table.countBefore(
                        state,
                        AHEAD_MICROS + (table.keyed() ? tip.tally().runningMicros() - keyLifeMicros : tip.stamp()),
                        MOST_ROWS))
                .sum();
    }

    private static long readTimers(Snapshot state, Header tip) {
        var until = new Timer.Place(Skew.of(state.get(Skew.key())).timeAt(tip.stamp()) + AHEAD_MICROS, 0);
        return Timer.activeShards(state).stream()
                .flatMap(shard -> Timer.between(state, shard, Timer.Place.FIRST, until))
                .limit(MOST_ROWS)
                .filter(timer -> Timer.find(state, timer.channel().from(), timer.id()) != null)
                .count();
    }
}
