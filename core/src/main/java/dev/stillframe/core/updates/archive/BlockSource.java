package dev.stillframe.core.updates.archive;

import dev.stillframe.core.group.consensus.Raft;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.frame.Frames;
import dev.stillframe.core.runtime.frame.WholeFrame;
import dev.stillframe.core.runtime.host.Worker;
import dev.stillframe.core.runtime.metrics.Gauge;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.Block;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Gives an archive the certified blocks that this replica has in memory anyway. It keeps nothing for the archive, so one that is slow
 * or dead costs the replica no memory and no disk.
 */
public final class BlockSource {
    /** A frame that takes longer stands for no time. */
    private static final long FRAME_PATIENCE_MICROS = 1000 * Moment.REACH_MS;

    private static final int BATCH_BYTES = 512 << 10;
    private static final int HEADER_BYTES = 200;

    /** After so long with no question, the archive has turned to another replica, and what it said here may be over. */
    private static final long NEWS_MICROS = 10_000_000;

    private static final int MOST_OPEN = 4;
    private static final Failure NOT_SERVING =
            new Failure(Code.UNAVAILABLE, "the replica is recovering, or its group has yet to rejoin the others");

    /**
     * @param cluster a name that no other cluster has, not even one that was restored from this one
     * @param needsKeys whether it refuses calls that bear no key
     */
    public record Origin(String cluster, boolean needsKeys) {}

    private final Node node;
    private final Ledger ledger;
    private final Raft raft;
    private final Frames frames;
    private final BooleanSupplier serving;
    private final LongConsumer savedStamps;
    private OptionalLong restorableAt = OptionalLong.empty();
    private long failedBases;
    private long askedAt;
    private int open;

    /** @param savedStamps hears of blocks of this group that an archive has */
    public BlockSource(
            Node node, Ledger ledger, Raft raft, Frames frames, BooleanSupplier serving, LongConsumer savedStamps) {
        this.savedStamps = savedStamps;
        this.node = node;
        this.ledger = ledger;
        this.raft = raft;
        this.frames = frames;
        this.serving = serving;
    }

    /** The {@link Answer} is not JSON. */
    public void answer(AskArchive ask, Origin origin, Consumer<Response> done) {
        node.timers().refresh();
        restorableAt = OptionalLong.of(node.now() - 1000 * ask.progress().behindMs());
        failedBases = ask.progress().failedBases();
        askedAt = node.now();
        AskArchive.Saved saved = ask.saved();
        if (saved != null && saved.cluster().equals(origin.cluster())) {
            savedStamps.accept(saved.stamp());
        }
        if (!serving.getAsBoolean()) {
            done.accept(NOT_SERVING);
            return;
        }
        if (open >= MOST_OPEN) {
            done.accept(Overload.OPERATORS.failure("this replica is already answering " + MOST_OPEN + " archives"));
            return;
        }
        open++;
        Consumer<Response> counted = response -> {
            open--;
            done.accept(response);
        };
        if (ask.after() == AskArchive.FRAME) {
            List<Integer> groups = node.topology().groupNumbers();
            var settings = new SavedSettings(origin.needsKeys(), node.limits());
            LongConsumer offer = frame ->
                    counted.accept(new Answer(new FrameOffer(origin.cluster(), settings, frame, groups).toBytes()));
            new WholeFrame(node, frames, node.now() + FRAME_PATIENCE_MICROS, offer, counted).seekFresh(0);
        } else {
            node.host().fillWorker().submit(batchAfter(ask.after()), bytes -> counted.accept(new Answer(bytes)));
        }
    }

    /** A replica that no archive has asked reports 0. */
    public void addGauges(Map<Gauge, Long> gauges) {
        gauges.put(
                Gauge.ARCHIVE_LAG_MS,
                restorableAt.isEmpty() ? 0 : Math.max(1, (node.now() - restorableAt.getAsLong()) / 1000));
        gauges.put(Gauge.ARCHIVE_FAILED_BASES, node.now() - askedAt < NEWS_MICROS ? failedBases : 0);
    }

    /** It only collects references, and leaves the copying to the job. */
    private Worker.Job<byte[]> batchAfter(long height) {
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
        return () -> new BlockBatch(
                        groups, certified, entries.stream().map(Supplier::get).toList())
                .toBytes();
    }
}
