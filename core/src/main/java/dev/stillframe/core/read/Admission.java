package dev.stillframe.core.read;

import dev.stillframe.core.call.Code;
import dev.stillframe.core.call.Failure;
import dev.stillframe.core.call.Refusal;
import dev.stillframe.core.cluster.Memory;
import dev.stillframe.core.node.Node;
import org.jspecify.annotations.Nullable;

/**
 * Decides how many reads a node runs itself. One that is saturated passes the excess to others, since it may be merely
 * cold, slow or leading a busy group. If they are saturated too, it soon stops asking, and refuses the excess at once
 * to keep the rest prompt.
 */
final class Admission {
    private static final int CROWDED_OPEN = 6;
    private static final int CROWDED_RUNNING = 5;
    private static final int MOST_OPEN = 2048;

    /** With this many reads under way, a saturated node looks for another to take the next. */
    private static final int SHARED_FROM = 16;

    /** A saturated node runs as many reads as it took in this time, which is then about how long each takes. */
    private static final long QUEUE_MICROS = 80_000;

    /** There, a read that never queues can take as long. */
    private static final long GRID_QUEUE_MICROS = 160_000;

    private static final int LEAST_QUEUE = 64;

    /** An offer costs this much credit. Each read earns 1, and an offer that was answered twice its cost. */
    private static final int OFFER_COST = 32;

    private static final int MOST_CREDIT = 256 * OFFER_COST;

    /** Parsed, an argument can take this many times the room of its JSON. */
    private static final int PARSED_PER_ARGUMENT_BYTE = 7;

    private static final int HEAP_PER_ARGUMENT_BYTE = 64;

    private static final int SMALL_ARGUMENT_BYTES = 1024;

    private final Node node;
    private final long queueMicros;
    private int running;
    private long argumentBytes;
    private long windowStart;
    private int taken;
    private int takenBefore;
    private int credit = MOST_CREDIT;

    Admission(Node node) {
        this.node = node;
        this.queueMicros = node.settings().hasGrid() ? GRID_QUEUE_MICROS : QUEUE_MICROS;
    }

    /** Takes a read from a client or a peer, beside those that are open here or relayed. */
    void open(int open, int argumentLength) throws Refusal {
        long bytes = ifLarge(argumentLength);
        if (bytes > 0 && !hasRoom(bytes)) {
            throw new Refusal(Code.OVERLOADED, "this node has too many large reads under way");
        }
        if (open >= CROWDED_OPEN) {
            node.load().crowded(node.now());
        }
        if (open >= MOST_OPEN) {
            throw new Refusal(tooBusy(open));
        }
        count(bytes);
    }

    private boolean hasRoom(long bytes) {
        return (argumentBytes == 0 || argumentBytes + bytes <= node.settings().heapBytes() / HEAP_PER_ARGUMENT_BYTE)
                && node.memory().hasRoom(PARSED_PER_ARGUMENT_BYTE * bytes);
    }

    private void count(long moreBytes) {
        argumentBytes += moreBytes;
        node.memory().holds(Memory.Holder.READ_ARGUMENTS, PARSED_PER_ARGUMENT_BYTE * argumentBytes);
    }

    boolean isCrowded() {
        return running >= CROWDED_RUNNING;
    }

    boolean wantsHelp() {
        return running >= SHARED_FROM && node.load().isSaturated();
    }

    /** Whether to offer a new read to another node. One that comes back has cost both, and waited for nothing. */
    boolean takeOffer() {
        credit = Math.min(credit + 1, MOST_CREDIT);
        if (!wantsHelp() || credit < OFFER_COST) {
            return false;
        }
        credit -= OFFER_COST;
        return true;
    }

    void helped() {
        credit = Math.min(credit + 2 * OFFER_COST, MOST_CREDIT);
    }

    /** Counts a read as running here until it has {@link #ended}, or says why it may not. */
    @Nullable
    Failure begin() {
        if (node.now() - windowStart >= queueMicros) {
            takenBefore = (int) (takenBefore + taken * queueMicros / (node.now() - windowStart)) / 2;
            taken = 0;
            windowStart = node.now();
        }
        if (node.load().isSaturated() && running >= Math.max(LEAST_QUEUE, takenBefore)) {
            return tooBusy(running);
        }
        taken++;
        running++;
        return null;
    }

    void ended() {
        running--;
    }

    private static Failure tooBusy(int reads) {
        return new Failure(Code.OVERLOADED, "this node is too busy, with " + reads + " reads under way");
    }

    void close(int argumentLength) {
        count(-ifLarge(argumentLength));
    }

    private static int ifLarge(int length) {
        return length > SMALL_ARGUMENT_BYTES ? length : 0;
    }
}
