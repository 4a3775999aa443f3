package dev.stillframe.core.reads.kept;

import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.reads.store.GroupRows;
import dev.stillframe.core.reads.store.Piece;
import dev.stillframe.core.reads.store.Store;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Puts what one group's file holds into the store, where no lane sees it yet. A worker reads ahead. For the replica's thread. */
final class Replay {
    private static final Logger LOG = LoggerFactory.getLogger(Replay.class);
    private static final long MOST_BATCH_BYTES = 2 << 20;
    private static final int BATCHES_IN_HEAP = 256;

    private record Batch(List<Entry.Read> entries, boolean last) {}

    final int group;
    final RowsFile file;

    private final Node node;
    private final Store store;
    private final GroupRows rows;
    private final long batchBytes;
    private final ArrayDeque<Entry.Read> unapplied = new ArrayDeque<>();
    private long unappliedBytes;
    private @Nullable Contents contents;
    private boolean reading;
    private boolean ended;

    Replay(Node node, Store store, int group) {
        this.node = node;
        this.store = store;
        this.group = group;
        this.rows = store.group(group);
        this.file = new RowsFile(node.host().disk(), group, false);
        this.batchBytes = Math.min(MOST_BATCH_BYTES, node.settings().heapBytes() / BATCHES_IN_HEAP);
    }

    boolean isOver() {
        return ended && unapplied.isEmpty();
    }

    /** Null if the file has no sound start. */
    @Nullable
    Contents contents() {
        return contents;
    }

    /** Returns the bytes of the entry that it has applied, or 0 if it waits for the disk. */
    long step() {
        if (!reading && !ended && unappliedBytes < batchBytes) {
            reading = true;
            node.host().fillWorker().submit(this::read, this::receive);
        }
        Entry.Read entry = unapplied.poll();
        if (entry == null) {
            return 0;
        }
        unappliedBytes -= entry.bytes();
        switch (entry) {
            case Entry.Start(int _, long _, Header header) -> contents = new Contents(file, header);
            case Entry.Block block -> {
                Objects.requireNonNull(contents).note(block);
                rows.restore(block.changes());
            }
            case Entry.Restored(Piece piece, long bytes) -> {
                Objects.requireNonNull(contents).noteRows(piece.table(), piece.to());
                node.counters().add(Counter.STORE_RESTORED_BYTES, rows.restore(piece) ? bytes : 0);
            }
        }
        return entry.bytes();
    }

    private void receive(Batch batch) {
        reading = false;
        ended = batch.last();
        unapplied.addAll(batch.entries());
        unappliedBytes += batch.entries().stream().mapToLong(Entry::bytes).sum();
    }

    /** On a worker. */
    private Batch read() {
        List<Entry.Read> entries = new ArrayList<>();
        try {
            for (long bytes = 0; bytes < batchBytes; bytes += entries.getLast().bytes()) {
                Entry.Read entry = file.next(store);
                if (entry == null) {
                    return new Batch(entries, true);
                }
                entries.add(entry);
            }
            return new Batch(entries, false);
        } catch (IOException | MalformedException e) {
            LOG.warn("cannot use all of {}: {}", RowsFile.nameOf(group), e.getMessage());
            return new Batch(entries, true);
        }
    }
}
