package dev.stillframe.core.fetch;

import dev.stillframe.core.chain.Chains;
import dev.stillframe.core.chain.Extras;
import dev.stillframe.core.chain.Terms;
import dev.stillframe.core.frame.Horizon;
import dev.stillframe.core.ledger.AppliedBlock;
import dev.stillframe.core.ledger.Ledger;
import dev.stillframe.core.ledger.Range;
import dev.stillframe.core.link.Tag;
import dev.stillframe.core.metrics.Counter;
import dev.stillframe.core.node.Node;
import dev.stillframe.core.state.Entry;
import dev.stillframe.core.state.RowBatch;
import dev.stillframe.core.wire.Decoder;
import dev.stillframe.core.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;

/** Serves this group's certified rows and changes to other nodes, and runs the calls that they move here. */
public final class RowServer {
    private static final int FULL_ANSWER_BYTES = 2 << 20;

    private static final int MOST_WAITING = 4096;
    private static final int MOST_CHAINS = 4096;
    private static final long LONGEST_WAIT_MICROS = 100_000;

    /** A fetch that can be answered, whose rows are in a {@link RowBatch} from number {@code first} on. */
    private record Ready(int from, Fetch fetch, AppliedBlock block, int first) {}

    /** A fetch that waits for this turn's others, or a moment longer for this replica to seal its frame. */
    private record Waiting(int from, Fetch fetch, long untilMicros) {}

    private final Node node;
    private final Ledger ledger;
    private final Horizon horizon;
    private final Chains chains;
    private final LongFunction<Extras.Gate> gates;
    private final BooleanSupplier serving;
    private final List<Waiting> waiting = new ArrayList<>();

    private Encoder answer = new Encoder();

    /** {@code gates} makes the gate of a replicated read, given its deadline. */
    public RowServer(
            Node node,
            Ledger ledger,
            Horizon horizon,
            Chains chains,
            LongFunction<Extras.Gate> gates,
            BooleanSupplier serving) {
        this.node = node;
        this.ledger = ledger;
        this.horizon = horizon;
        this.chains = chains;
        this.gates = gates;
        this.serving = serving;
    }

    public void fetch(int from, Fetch fetch) {
        horizon.beEager();
        boolean patient = expectsSeals() && waiting.size() < MOST_WAITING;
        waiting.add(new Waiting(from, fetch, node.now() + (patient ? LONGEST_WAIT_MICROS : 0)));
    }

    public void follow(int from, Follow follow) {
        if (serving.getAsBoolean()) {
            node.send(from, Changes.after(follow.height(), ledger));
        }
    }

    /** A replica that cannot help says nothing, since nobody waits for a copy. */
    public void copy(int from, Copy copy) {
        AppliedBlock block = serving.getAsBoolean() ? ledger.atFrame(copy.frame()) : null;
        if (block != null) {
            Range rest = copy.rest();
            List<Entry> rows = rest.scan(block.state(), Copy.PART_BYTES);
            boolean first = rest.from().length == Long.BYTES;
            long restRows = rows.isEmpty() || !first ? 0 : block.state().estimateRows(rest.from(), rest.to());
            node.send(from, new Copied(copy.id(), block.height(), Math.max(restRows, rows.size()), rows));
        }
    }

    public void move(int from, Move move) {
        Terms terms = Terms.read(new Decoder(move.terms()), node.now());
        boolean able = ledger.hasSealed(terms.frame()) ? serving.getAsBoolean() : expectsSeals();
        boolean tooOld = terms.frame() < ledger.oldest().stamp();
        if (!able || tooOld || chains.count() >= MOST_CHAINS) {
            node.send(from, new Behind(move.id(), tooOld, expectsSeals()));
        } else {
            Extras.Gate gate = move.replicated() ? gates.apply(terms.deadlineAt()) : null;
            chains.ask(
                    move.question(),
                    terms,
                    new Extras(false, move.proving(), gate, true),
                    conclusion -> node.send(from, new Moved(move.id(), conclusion)));
        }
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
                    new Behind(fetch.id(), fetch.frame() < ledger.oldest().stamp(), expectsSeals()));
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
