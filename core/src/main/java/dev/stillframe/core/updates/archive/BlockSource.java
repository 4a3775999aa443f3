package dev.stillframe.core.updates.archive;

import dev.stillframe.core.group.consensus.Raft;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Heights;
import dev.stillframe.core.runtime.frame.Frames;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.Block;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Gives a continuous backup the certified blocks that this replica has in memory anyway. It keeps nothing for the backup, so one
 * that is slow or dead costs the replica no memory and no disk.
 */
public final class BlockSource {
    /** Stands for the newest certified frame or height. */
    public static final long NEWEST = Long.MAX_VALUE;

    private static final int BATCH_BYTES = 512 << 10;
    private static final int HEADER_BYTES = 200;
    private static final Failure NOT_SERVING =
            new Failure(Code.UNAVAILABLE, "the replica is recovering, or its group is apart");

    private final Node node;
    private final Ledger ledger;
    private final Raft raft;
    private final Frames frames;
    private final BooleanSupplier serving;
    private long savedFrame;

    public BlockSource(Node node, Ledger ledger, Raft raft, Frames frames, BooleanSupplier serving) {
        this.node = node;
        this.ledger = ledger;
        this.raft = raft;
        this.frames = frames;
        this.serving = serving;
    }

    /** Answers with a {@link FrameOffer}. While that is undecided, ask again for its frame. */
    public void offer(long wanted, Consumer<byte[]> done, Consumer<Failure> refused) {
        node.timers().refresh();
        if (!serving.getAsBoolean()) {
            refused.accept(NOT_SERVING);
            return;
        }
        long frame = Math.min(wanted, ledger.certified().stamp());
        Heights all = new Heights(0);
        node.topology().groupNumbers().forEach(group -> all.add(group, 0));
        var offer = new FrameOffer(frame, node.topology().groupNumbers(), frames.orders(frame, all));
        if (offer.isUndecided()) {
            frames.seek(frame, all);
        }
        done.accept(offer.toBytes());
    }

    /** Answers with a {@link BlockBatch} of the blocks after a height. A worker copies them. */
    public void blocksAfter(long height, Consumer<byte[]> done, Consumer<Failure> refused) {
        if (!serving.getAsBoolean()) {
            refused.accept(NOT_SERVING);
            return;
        }
        Header certified = ledger.certified().header();
        List<Supplier<BlockBatch.LogEntry>> entries = new ArrayList<>();
        long bytes = 0;
        for (long last = height; last < certified.height() && bytes < BATCH_BYTES; last++) {
            long next = last + 1;
            // The window's oldest height may have come from a checkpoint, without its changes.
            AppliedBlock held = next > ledger.oldest().height() ? ledger.atHeight(next) : null;
            if (held != null) {
                var block = new Block(held.header(), new byte[0], held.internal(), held.changes());
                entries.add(() -> new BlockBatch.LogEntry(block.header().term(), block.toPayload()));
                bytes += (long) HEADER_BYTES
                        + held.internal().bytes()
                        + held.changes().bytes();
            } else if (next >= raft.firstIndex() && next <= raft.lastIndex()) {
                var entry = new BlockBatch.LogEntry(raft.termAt(next), raft.payload(next));
                entries.add(() -> entry);
                bytes += (long) HEADER_BYTES + entry.payload().length;
            } else {
                break;
            }
        }
        List<Integer> groups = node.topology().groupNumbers();
        node.host()
                .fillWorker()
                .submit(
                        () -> new BlockBatch(
                                        groups,
                                        certified,
                                        entries.stream().map(Supplier::get).toList())
                                .toBytes(),
                        done);
    }

    /** Hears of the newest frame to which the backup can restore, or 0. */
    public void noteSaved(long frame) {
        savedFrame = frame == 0 ? savedFrame : frame;
    }

    public void addGauges(Map<String, Long> gauges) {
        if (savedFrame > 0) {
            gauges.put("backup_lag_ms", Math.max(0, node.clock().now() - savedFrame) / 1000);
        }
    }
}
