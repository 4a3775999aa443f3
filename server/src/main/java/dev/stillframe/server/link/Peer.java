package dev.stillframe.server.link;

import java.io.EOFException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The links to one other node. There are two only for a moment, after both ends have dialled at once. */
final class Peer {
    private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int MAX_WAITING_BYTES = 4 << 20;
    private static final int MAX_WAITING_BATCHES = 256;
    private static final int IDLE_SWEEPS = 60;

    /** Both ends settle on the link that the lower-numbered node dialled. */
    private final boolean prefersDialled;

    private final ArrayDeque<byte[]> waiting = new ArrayDeque<>(0);
    private long waitingBytes;
    private @Nullable Link dialled;
    private @Nullable Link accepted;
    private @Nullable Link spare;
    private boolean dialling;
    private @Nullable Future<?> pendingDial;
    private long backoffNanos;
    private int idleSweeps;

    Peer(boolean prefersDialled) {
        this.prefersDialled = prefersDialled;
    }

    /** The established link to send on, if there is one. */
    @Nullable
    Link link() {
        return accepted == null || (prefersDialled && dialled != null) ? dialled : accepted;
    }

    void used() {
        idleSweeps = 0;
    }

    long backlogBytes() {
        Link link = link();
        return link == null ? waitingBytes : link.backlogBytes();
    }

    /** Keeps a batch until there is a link, and returns how many older ones had to go. */
    int hold(byte[] batch, int length) {
        int dropped = 0;
        while (!waiting.isEmpty()
                && (waitingBytes + length > MAX_WAITING_BYTES || waiting.size() >= MAX_WAITING_BATCHES)) {
            waitingBytes -= waiting.remove().length;
            dropped++;
        }
        waiting.add(Arrays.copyOf(batch, length));
        waitingBytes += length;
        return dropped;
    }

    boolean isDialling() {
        return dialling;
    }

    /** Returns how long to wait first. The jitter keeps a whole cluster from dialling in step. */
    long beginDialling() {
        dialling = true;
        return backoffNanos == 0 ? 0 : ThreadLocalRandom.current().nextLong(backoffNanos / 2, backoffNanos);
    }

    void awaits(Future<?> dial) {
        pendingDial = dial;
    }

    /** Returns whether a dial was waiting, and must be begun again. */
    boolean endBackoff() {
        backoffNanos = Math.min(backoffNanos, MIN_BACKOFF_NANOS);
        return pendingDial != null && !pendingDial.isDone() && pendingDial.cancel(false);
    }

    /** Whether the last dial failed, and no link has been made since. */
    boolean isUnreachable() {
        return backoffNanos > 0;
    }

    void dialFailed() {
        dialling = false;
        if (link() == null) {
            backoffNanos = Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
            waiting.clear();
            waitingBytes = 0;
        }
    }

    void dialSucceeded(Link link) {
        dialling = false;
        dialled = link;
        sendWaiting(link);
    }

    /** A peer dials only when it has no link, so any that it dialled before is dead. */
    void accept(Link link) {
        Link dead = accepted;
        accepted = link;
        if (dead != null) {
            dead.close(null);
        }
        sendWaiting(link);
    }

    private void sendWaiting(Link link) {
        backoffNanos = 0;
        waitingBytes = 0;
        used();
        for (byte[] batch = waiting.poll(); batch != null; batch = waiting.poll()) {
            link.send(batch, batch.length);
        }
    }

    /** The seat is empty or has a new holder, so every link to it so far is to the wrong machine. */
    void ousted() {
        Stream.of(dialled, accepted)
                .filter(Objects::nonNull)
                .forEach(link -> link.close(new EOFException("it was replaced or removed")));
    }

    void forget(Link link) {
        dialled = link.equals(dialled) ? null : dialled;
        accepted = link.equals(accepted) ? null : accepted;
    }

    /** Closes idle links, and a second link one sweep after seeing it, when both ends have stopped using it. */
    void sweep() {
        Link link = link();
        if (link != null && ++idleSweeps > IDLE_SWEEPS) {
            link.retire();
        }
        Link unused = !prefersDialled && accepted != null ? dialled : null;
        if (unused != null && unused.equals(spare)) {
            unused.retire();
        }
        spare = unused;
    }
}
