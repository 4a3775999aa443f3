package dev.stillframe.core.group.ledger;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import dev.stillframe.core.runtime.node.Node;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * How much data a replica may hold. The pages of a state take up to 2.3 times its size. So rows get a third of the disk and queues
 * a twelfth, and what is left over is always enough to log deletes and to clean after them. The replicas of a shared node
 * divide that room by its {@link DiskLedger}.
 *
 * <p>Only a leader refuses anything, so replicas with other disks still agree. It goes by its own disk, or by that of a majority if
 * that is smaller: a follower that is short of room says so. The replica's thread owns this, and any may read the limits.
 */
public final class DiskRoom {
    /** For the log, and for what is written between two looks at the disk. A tiny disk gives half of itself. */
    private static final long SPARE_BYTES = 256 << 20;

    private static final int DISK_PER_ROW_BYTE = 3;
    private static final int ROWS_PER_QUEUE_BYTE = 4;
    private static final long LEAST_QUEUE_BYTES = 64 << 20;
    /** Cleaning deletes up to four bytes of files for each byte that is overwritten, and as many again may await the collector. */
    private static final int FREE_PER_WINDOW_BYTE = 8;

    private static final long LEAST_WINDOW_BYTES = 4 << 20;
    private static final long LOOK_MICROS = 500_000;
    private static final long FORGET_MICROS = 6 * LOOK_MICROS;

    /** A follower's room for rows. */
    public record Shortage(long rowBytes) implements LinkMessage {
        public static Shortage read(Decoder in) {
            return new Shortage(Math.max(0, in.i64()));
        }

        @Override
        public Tag tag() {
            return Tag.SHORTAGE;
        }

        @Override
        public void write(Encoder out) {
            out.i64(rowBytes);
        }
    }

    /** What a disk has room for at one moment. */
    public record Look(long capacityBytes, long fileBytes) {
        public static Look at(Disk disk) throws IOException {
            return new Look(disk.capacityBytes(), disk.fileBytes());
        }
    }

    private record Heard(long rowBytes, long atMicros) {}

    private final Node node;
    private final boolean bounded;
    private final Map<Integer, Heard> followers = new HashMap<>();
    private final DiskLedger ledger;
    private long ownBytes;
    private boolean halfFull;
    private long freeBytes;
    private long lookAt;
    private long stateBytes;
    private volatile long groupBytes;

    public DiskRoom(Node node, Look look) {
        this.node = node;
        this.ledger = DiskLedger.of(node.host());
        this.bounded = look.capacityBytes() < Long.MAX_VALUE;
        measured(look);
    }

    /** The most for rows, timers, jars and failed messages. */
    public long rowBytes() {
        return Math.min(groupBytes, node.limits().get(Limit.DATA_MIB) << 20);
    }

    /** The most for what goes away by itself: queued messages, and the replies that are kept for retries. */
    public long queueBytes() {
        return Math.min(jammedQueueBytes(), Math.max(LEAST_QUEUE_BYTES, rowBytes() / ROWS_PER_QUEUE_BYTE));
    }

    /** What jammed queues may take to get moving. Only the disk bounds that, since their messages have been accepted. */
    public long jammedQueueBytes() {
        return groupBytes / ROWS_PER_QUEUE_BYTE;
    }

    /** The most that may have been overwritten since the oldest snapshot. */
    public long windowBytes() {
        return Math.max(LEAST_WINDOW_BYTES, freeBytes / ledger.replicas() / FREE_PER_WINDOW_BYTE);
    }

    /** Where {@link #rowBytes} comes from. */
    public String describe() {
        return rowBytes() < groupBytes
                ? node.limits().describe(Limit.DATA_MIB)
                : (groupBytes >> 20) + " MiB, " + (ledger.isShared() ? "its part of " : "") + "a third of the disk";
    }

    /** What of a state counts against {@link #queueBytes}, given the size of each space. */
    public static long queuedIn(ToLongFunction<PlatformRow> bytesOf) {
        return bytesOf.applyAsLong(PlatformRow.OUTGOING)
                + bytesOf.applyAsLong(PlatformRow.KEYED_BUNDLES)
                + bytesOf.applyAsLong(PlatformRow.ATTEMPT_BUNDLES);
    }

    /** What of a state counts against {@link #rowBytes}. */
    public static long rowsIn(Snapshot state) {
        return state.estimateBytes() - queuedIn(kind -> kind.bytesIn(state));
    }

    /** Whether a state is within a tenth of the limit, or would be with so much more. */
    public boolean isNearlyFull(Snapshot state, long moreBytes) {
        return rowsIn(state) + moreBytes > rowBytes() / 10 * 9;
    }

    /** Whether the files of this node's replicas take more of its disk than is left. */
    public boolean isHalfFull() {
        return halfFull;
    }

    public void receive(int from, Shortage shortage) {
        followers.put(from, new Heard(shortage.rowBytes(), node.now()));
        combine();
    }

    /** {@code leader} is a replica's number, or negative. */
    public void turn(long stateBytes, int leader) {
        this.stateBytes = stateBytes;
        if (node.now() < lookAt) {
            return;
        }
        combine();
        lookAt = bounded ? Long.MAX_VALUE : node.now() + LOOK_MICROS;
        if (bounded) {
            Disk disk = node.host().disk();
            node.host().pageWorker().submit(() -> Look.at(disk), look -> {
                lookAt = node.now() + LOOK_MICROS;
                measured(look);
            });
        }
        if (leader >= 0 && node.sibling(leader) != node.self() && ownBytes / 8 < stateBytes + SPARE_BYTES) {
            node.send(node.sibling(leader), new Shortage(ownBytes));
        }
    }

    private void measured(Look look) {
        ledger.note(node.self(), look.fileBytes(), stateBytes);
        long diskBytes = look.capacityBytes() + ledger.fileBytesBeside(node.self());
        freeBytes = look.capacityBytes() - look.fileBytes();
        halfFull = freeBytes < diskBytes / 2;
        ownBytes = ledger.partOf(node.self(), Math.max(diskBytes / 2, diskBytes - SPARE_BYTES) / DISK_PER_ROW_BYTE);
        combine();
    }

    private void combine() {
        followers.values().removeIf(heard -> node.now() - heard.atMicros() > FORGET_MICROS);
        long ofMajority = followers.values().stream()
                .mapToLong(Heard::rowBytes)
                .sorted()
                .skip(node.topology().voting() - (long) node.topology().majority())
                .findFirst()
                .orElse(ownBytes);
        groupBytes = Math.min(ownBytes, ofMajority);
    }
}
