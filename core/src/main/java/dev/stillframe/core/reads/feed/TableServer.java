package dev.stillframe.core.reads.feed;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.RangeProof;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.reads.store.GroupRows;
import dev.stillframe.core.reads.store.Piece;
import dev.stillframe.core.reads.store.Table;
import dev.stillframe.core.runtime.host.Worker;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Lists this group's tables, and cuts pieces of them, for nodes that are filling their stores. A worker does the reading. */
public final class TableServer {
    /** Each keeps a snapshot alive. */
    private static final int MOST_JOBS = 8;

    private static final int SAMPLE_ROWS = 64;
    private static final int SAMPLE_BYTES = 64 << 10;

    private final Node node;
    private final Ledger ledger;
    private final BooleanSupplier serving;
    private int jobs;

    public TableServer(Node node, Ledger ledger, BooleanSupplier serving) {
        this.node = node;
        this.ledger = ledger;
        this.serving = serving;
    }

    /** A replica that cannot help says nothing, and is asked again. */
    public void list(int from) {
        if (isFree()) {
            Snapshot state = ledger.certified().state();
            answer(from, () -> sizesOf(state));
        }
    }

    public void receive(int from, AskPiece ask) {
        AppliedBlock block =
                isFree() && ask.height() <= ledger.certified().height() ? ledger.atHeight(ask.height()) : null;
        if (block == null) {
            node.send(from, new ProvenPiece(ask.id(), new byte[0]));
            return;
        }
        Snapshot state = block.state();
        answer(from, () -> {
            Encoder proof = new Encoder(1024);
            RangeProof.write(state, ask.from(), ask.to(), ask.bytes(), ask.mostValueBytes(), proof);
            return new ProvenPiece(ask.id(), proof.toBytes());
        });
    }

    private boolean isFree() {
        return serving.getAsBoolean() && jobs < MOST_JOBS;
    }

    private void answer(int to, Worker.Job<LinkMessage> job) {
        jobs++;
        node.host().fillWorker().submit(job, message -> {
            jobs--;
            node.send(to, message);
        });
    }

    private static TableSizes sizesOf(Snapshot state) {
        List<TableSizes.Size> sizes = new ArrayList<>();
        byte[] beyondAll = new byte[Rows.MAX_KEY_BYTES];
        Arrays.fill(beyondAll, (byte) 0xFF);
        byte[] next = {(byte) 0x80};
        while (sizes.size() < GroupRows.MOST_TABLES) {
            List<Entry> first = state.scan(next, beyondAll, 1, 0, false);
            if (first.isEmpty()) {
                break;
            }
            long table = StateKeys.tableOf(first.getFirst().key());
            byte[] prefix = Table.prefixOf(table);
            next = StateKeys.after(prefix);
            List<Entry> sample = state.scan(prefix, next, SAMPLE_ROWS, SAMPLE_BYTES, false);
            long rows = Math.max(sample.size(), state.estimateRows(prefix, next));
            sizes.add(new TableSizes.Size(table, rows * Piece.bytesOf(table, sample) / sample.size()));
        }
        return new TableSizes(sizes);
    }
}
