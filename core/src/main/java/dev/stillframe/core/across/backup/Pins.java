package dev.stillframe.core.across.backup;

import dev.stillframe.core.across.rejoin.HistoryLoss;
import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.checkpoint.Checkpoint;
import dev.stillframe.core.group.checkpoint.CheckpointFile;
import dev.stillframe.core.group.checkpoint.PinnedState;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.state.PageLoader;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Heights;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.frame.Frames;
import dev.stillframe.core.runtime.frame.Verdict;
import dev.stillframe.core.runtime.node.Node;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The state that a backup is copying from this replica. Nothing else outlives the window of snapshots, so there is one
 * pin at a time, and it goes when its reader falls silent or it has come to cost too much memory.
 */
public final class Pins {
    public static final long SILENCE_MICROS = 10_000_000;

    private static final String TAKEN = "another backup is being copied from this node";
    private static final String OUT_OF_ORDER =
            "some groups did not hear each other at that frame, so the order of their updates is unknown";
    private static final long SEAL_PATIENCE_MICROS = 3_000_000;
    private static final int HEAP_PERCENT = 20;

    private static final class Pin {
        final long frame;
        final Consumer<Response> pinned;

        @Nullable
        PinnedState state;

        long expiresAt;
        boolean encoding;

        Pin(long frame, Consumer<Response> pinned, long expiresAt) {
            this.frame = frame;
            this.pinned = pinned;
            this.expiresAt = expiresAt;
        }
    }

    private final Node node;
    private final Ledger ledger;
    private final Frames frames;
    private final BooleanSupplier serving;
    private @Nullable Pin pin;

    public Pins(Node node, Ledger ledger, Frames frames, BooleanSupplier serving) {
        this.node = node;
        this.ledger = ledger;
        this.frames = frames;
        this.serving = serving;
    }

    /** Whether a refusal passes by itself, as after a restart, so that a backup at a later frame can succeed. */
    public static boolean isPassing(String refusal) {
        return refusal.contains(TAKEN) || refusal.contains(OUT_OF_ORDER);
    }

    /**
     * Pins a frame as soon as it is sealed, and answers with its height, digest and number of parts. It also names the
     * groups that it knows by then, since one that was added after the backup began may hold a shard at that frame.
     */
    public void pin(long frame, Consumer<Response> done) {
        node.timers().refresh();
        if (pin != null) {
            done.accept(Overload.OPERATORS.failure(TAKEN));
        } else {
            pin = new Pin(frame, done, node.now() + SEAL_PATIENCE_MICROS);
        }
    }

    /** Encodes a part of the pinned state's {@link CheckpointFile}. Asking for the last one lets go of the state. */
    public void part(long frame, int index, Consumer<byte[]> done, Consumer<Failure> refused) {
        node.timers().refresh();
        Pin held = pin;
        Checkpoint checkpoint =
                held == null || held.frame != frame || held.state == null ? null : held.state.checkpoint();
        if (held == null || checkpoint == null) {
            refused.accept(new Failure(
                    Code.NOT_FOUND,
                    "that frame is not pinned. A pin goes after " + SILENCE_MICROS / 1_000_000
                            + " s of silence, once " + (mostBytes() >> 20)
                            + " MiB has been overwritten, or once the old pages that it keeps have nearly filled the disk: back up"
                            + " while fewer rows are written, or add room"));
        } else if (held.encoding || index >= CheckpointFile.parts(checkpoint)) {
            refused.accept(new Failure(Code.BAD_REQUEST, "ask for one part at a time, and for none past the last"));
        } else {
            held.encoding = true;
            held.expiresAt = node.now() + SILENCE_MICROS;
            pin = index + 1 == CheckpointFile.parts(checkpoint) ? null : held;
            node.host()
                    .bulkWorker()
                    .submit(
                            () -> CheckpointFile.writePart(checkpoint, index, new Encoder())
                                    .toBytes(),
                            part -> {
                                held.encoding = false;
                                done.accept(part);
                            });
        }
    }

    public void turn() {
        Pin held = pin;
        node.memory().holds(Memory.Holder.BACKUP, held == null || held.state == null ? 0 : held.state.bytes());
        if (held == null) {
            return;
        }
        boolean expired = node.timers().isDue(held.expiresAt);
        if (held.state != null) {
            pin = expired
                            || held.state.bytes() > mostBytes()
                            || node.host().disk().isCrowdedByOldSnapshots()
                    ? null
                    : held;
        } else if (expired || ledger.hasSealed(held.frame)) {
            takeIfInOrder(held, expired);
        }
    }

    /** A backup is a read of every group, and must not show an update without one that was acknowledged before it. */
    private void takeIfInOrder(Pin wanted, boolean expired) {
        Heights all = new Heights(0);
        node.topology().groupNumbers().forEach(group -> all.add(group, 0));
        Verdict verdict = frames.orders(wanted.frame, all);
        if (verdict == Verdict.STAND || !ledger.hasSealed(wanted.frame)) {
            take(wanted);
        } else if (verdict == Verdict.WAIT && !expired) {
            frames.seek(wanted.frame, all);
        } else {
            pin = null;
            wanted.pinned.accept(new Failure(Code.UNAVAILABLE, OUT_OF_ORDER));
        }
    }

    private void take(Pin wanted) {
        AppliedBlock block = serving.getAsBoolean() ? ledger.atFrame(wanted.frame) : null;
        if (block == null || HistoryLoss.keepsQuarantined(block)) {
            pin = null;
            wanted.pinned.accept(new Failure(Code.UNAVAILABLE, "it has not sealed that frame, or no longer holds it"));
            return;
        }
        wanted.state = ledger.pin(block);
        wanted.expiresAt = node.now() + SILENCE_MICROS;
        Checkpoint checkpoint = wanted.state.checkpoint();
        new PageLoader(node.host()).read(() -> CheckpointFile.parts(checkpoint), parts -> {
            String json = "{\"height\":" + block.height() + ",\"digest\":\""
                    + HexFormat.of().formatHex(block.digest()) + "\",\"parts\":"
                    + parts
                    + ",\"groups\":" + node.topology().groupNumbers() + "}";
            wanted.pinned.accept(new Answer(json.getBytes(StandardCharsets.UTF_8)));
        });
    }

    private long mostBytes() {
        return Math.min(
                node.settings().heapBytes() / 100 * HEAP_PERCENT, node.memory().largeBytes());
    }
}
