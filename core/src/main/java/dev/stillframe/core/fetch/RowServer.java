package dev.stillframe.core.fetch;

import dev.stillframe.core.frame.Horizon;
import dev.stillframe.core.ledger.AppliedBlock;
import dev.stillframe.core.ledger.Ledger;
import dev.stillframe.core.link.Tag;
import dev.stillframe.core.metrics.Counter;
import dev.stillframe.core.node.Node;
import dev.stillframe.core.state.RowBatch;
import dev.stillframe.core.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Serves this group's certified rows  to other nodes. */
public final class RowServer {
    private static final int FULL_ANSWER_BYTES = 2 << 20;

    private static final int MOST_WAITING = 4096;

    private static final long LONGEST_WAIT_MICROS = 100_000;

    /** A fetch that can be answered, whose rows are in a {@link RowBatch} from number {@code first} on. */
    private record Ready(int from, Fetch fetch, AppliedBlock block, int first) {}

    /** A fetch that waits for this turn's others, or a moment longer for this replica to seal its frame. */
    private record Waiting(int from, Fetch fetch, long untilMicros) {}

    private final Node node;
    private final Ledger ledger;
    private final Horizon horizon;

    private final BooleanSupplier serving;
    private final List<Waiting> waiting = new ArrayList<>();

    private Encoder answer = new Encoder();

    public RowServer(Node node, Ledger ledger, Horizon horizon, BooleanSupplier serving) {

        this.node = node;
        this.ledger = ledger;
        this.horizon = horizon;

        this.serving = serving;
    }

    public void fetch(int from, Fetch fetch) {
        horizon.beEager();
        boolean patient = expectsSeals() && waiting.size() < MOST_WAITING;
        waiting.add(new Waiting(from, fetch, node.now() + (patient ? LONGEST_WAIT_MICROS : 0)));
    }

    public void turn() {
        if (waiting.isEmpty()) {
            return;
        }
        RowBatch rows = new RowBatch();
        List<Ready> ready = new ArrayList<>();
        waiting.removeIf(asked -> take(asked, rows, ready));
        ready.forEach(fetch -> serve(fetch, rows));
    }

    private boolean expectsSeals() {
        return serving.getAsBoolean() && horizon.isInTouch();
    }

    /** Returns whether the fetch is dealt with: declined, or added to those that are ready. */
    private boolean take(Waiting asked, RowBatch rows, List<Ready> ready) {
        Fetch fetch = asked.fetch();
        if (!ledger.hasSealed(fetch.frame()) && !node.timers().isDue(asked.untilMicros())) {
            return false;
        }
        AppliedBlock block = serving.getAsBoolean() ? ledger.atFrame(fetch.frame()) : null;
        if (block == null) {
            node.send(
                    asked.from(),
                    new Behind(fetch.id(), fetch.frame() < ledger.oldest().stamp(), expectsSeals(), false));
            return true;
        }
        ready.add(new Ready(asked.from(), fetch, block, rows.size()));
        for (byte[] key : fetch.keys()) {
            rows.add(block.state(), key);
        }
        return true;
    }

    private void serve(Ready ready, RowBatch rows) {
        Fetch fetch = ready.fetch();
        AppliedBlock block = ready.block();
        answer.truncate(0).i64(fetch.id()).varint(block.height());
        int served = 0;
        while (served < fetch.keys().size() && answer.size() < FULL_ANSWER_BYTES) {
            rows.copyValue(ready.first() + served++, answer);
        }
        for (Fetch.Scan scan : fetch.scans()) {
            if (answer.size() < FULL_ANSWER_BYTES) {
                answer.list(
                        scan.range().scan(block.state(), scan.maxBytes()),
                        (row, out) -> out.bytes(row.key()).bytes(row.value()));
                served++;
            }
        }
        node.counters().add(Counter.ROWS_SERVED, served);
        node.outbox().send(ready.from(), Tag.FETCHED, answer);
        if (answer.size() > FULL_ANSWER_BYTES / 16) {
            answer = new Encoder();
        }
    }
}
