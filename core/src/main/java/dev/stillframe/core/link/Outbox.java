package dev.stillframe.core.link;

import dev.stillframe.core.cluster.Settings;
import dev.stillframe.core.host.Host;
import dev.stillframe.core.metrics.Counter;
import dev.stillframe.core.metrics.Counters;
import dev.stillframe.core.wire.Encoder;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a turn's messages, so that each peer gets one batch whichever requests they belong to. On a grid they go to
 * the {@link Router}'s next step, and all but a group's own wait for their link's {@link Slots slot}.
 */
public final class Outbox {
    private static final int KEPT_BUFFER_BYTES = 64 << 10;

    /** A batch of this size leaves at once. Every peer may have one open, and nothing else bounds their sum. */
    private static final int FULL_BATCH_BYTES = 256 << 10;

    private final Host host;
    private final int self;
    private final Settings settings;
    private final Router router;
    private final Bypasses bypasses;
    private final Soundings soundings;
    private final Slots slots;
    private final LongSupplier monotonic;
    private final LongSupplier clock;
    private final LongSupplier patience;
    private final Counters counters;
    private final @Nullable Encoder[] batches;
    private final long[] dueAt;
    private final BitSet open = new BitSet();
    private final BitSet urgent = new BitSet();
    private final ArrayDeque<byte[]> ownBatches = new ArrayDeque<>();
    private Encoder scratch = new Encoder();
    private Encoder hopScratch = new Encoder();

    /** {@code patience} gives the microseconds for which {@link #sendSoon} may wait. */
    public Outbox(
            Settings settings,
            Host host,
            LongSupplier monotonic,
            LongSupplier clock,
            LongSupplier patience,
            Counters counters) {
        this.host = host;
        this.self = settings.self();
        this.settings = settings;
        this.router = new Router(settings);
        this.bypasses = new Bypasses(settings.topology(), monotonic, this::append);
        this.soundings = new Soundings(settings.topology(), monotonic);
        this.slots = new Slots(settings);
        this.monotonic = monotonic;
        this.clock = clock;
        this.patience = patience;
        this.counters = counters;
        this.dueAt = new long[settings.nodeRoom()];
        this.batches = new Encoder[settings.nodeRoom()];
    }

    public void send(int node, LinkMessage message) {
        message.write(scratch.truncate(0));
        send(node, message.tag(), scratch);
        if (scratch.size() > KEPT_BUFFER_BYTES) {
            scratch = new Encoder();
        }
    }

    /** On a busy node, lets the message wait a moment for a batch that goes there anyway. */
    public void sendSoon(int node, LinkMessage message) {
        if (!settings.topology().hasNode(node)) {
            return;
        }
        boolean wasUrgent = urgent.get(node);
        boolean wasOpen = open.get(node);
        send(node, message);
        if (!settings.hasGrid() && !wasUrgent) {
            urgent.clear(node);
            dueAt[node] = wasOpen ? dueAt[node] : monotonic.getAsLong() + patience.getAsLong();
        }
    }

    /** Ends the wait of all that was sent soon. */
    public void hurry() {
        if (!settings.hasGrid()) {
            urgent.or(open);
        }
    }

    public void send(Route route, LinkMessage message) {
        send(route.detour(), route.detour() == route.node() ? message : Via.of(self, route.node(), message));
    }

    /** What is sent to a node that has left is lost. */
    public void send(int node, Tag tag, Encoder body) {
        if (!settings.topology().hasNode(node)) {
            return;
        }
        int next = router.next(node);
        Bypasses.Way way = next == node ? Bypasses.Way.DIRECT : bypasses.wayTo(node);
        if (way != Bypasses.Way.GRID) {
            append(node, tag, body.buffer(), 0, body.size());
        }
        if (way != Bypasses.Way.DIRECT) {
            advance(next, Hop.of(self, node, tag, body));
        }
    }

    /** Sounds the way to a node that is reached through relays, and tries the direct link if that is affordable. */
    public void bypass(int node, boolean saturated) {
        if (!settings.hasGrid() || node == self || router.isNeighbour(node)) {
            return;
        }
        if (soundings.takeTurn(node)) {
            ping(node, monotonic.getAsLong());
        }
        boolean wayFailed = soundings.haveFailed(settings.topology().groupOf(node));
        bypasses.ask(node, wayFailed ? Bypass.INSIST : Bypass.ASK, saturated);
    }

    public Bypasses bypasses() {
        return bypasses;
    }

    /** Takes a message that is not for this node one step further. */
    public void pass(Hop hop) {
        counters.increment(Counter.MESSAGES_PASSED);
        if (hop.returning() && hop.origin() == self) {
            append(hop.target(), hop.inner(), hop.buffer(), hop.offset(), hop.length());
            return;
        }
        int next = router.next(hop.destination());
        if (!hop.returning() && router.isDeadEnd(next)) {
            append(router.next(hop.origin()), hop.on(Hop.Leg.RETURNING));
        } else {
            advance(next, hop);
        }
    }

    public void receive(int from, Ping ping) {
        if (ping.echo()) {
            soundings.echoed(from, ping.sentAt());
            router.echoed(from, monotonic.getAsLong() - ping.sentAt(), ping.usualMicros());
        } else {
            send(from, new Ping(ping.sentAt(), true, router.usualMicros()));
        }
    }

    public Router router() {
        return router;
    }

    /** A held reply waits for the slowest of all seals, so even a rare pair of slow corners is worth a longer way. */
    private void advance(int next, Hop hop) {
        int step = hop.leg() == Hop.Leg.ONWARD && next != hop.target() ? router.aside(next) : next;
        append(step, step == next ? hop : hop.on(Hop.Leg.ASIDE));
    }

    private void append(int node, LinkMessage message) {
        message.write(hopScratch.truncate(0));
        append(node, message.tag(), hopScratch.buffer(), 0, hopScratch.size());
        if (hopScratch.size() > KEPT_BUFFER_BYTES) {
            hopScratch = new Encoder();
        }
    }

    private void append(int node, Tag tag, byte[] body, int offset, int length) {
        Encoder batch = batches[node];
        if (batch == null) {
            batch = new Encoder(256);
            batches[node] = batch;
        }
        if (!open.get(node)) {
            open.set(node);
            batch.truncate(0).i64(0);
        }
        if (!settings.hasGrid() || (tag != Tag.HOP && tag != Tag.PING && isSibling(node))) {
            urgent.set(node);
        }
        batch.u8(tag.ordinal()).varint(length).raw(body, offset, length);
        if (batch.size() >= FULL_BATCH_BYTES) {
            flush(node);
        }
    }

    /** Whether a batch is going to this node anyway, so that another message would ride for free. */
    public boolean isOpen(int node) {
        return urgent.get(node);
    }

    /** The next batch that this node has sent to itself. */
    public byte @Nullable [] pollOwn() {
        if (open.get(self)) {
            flush(self);
        }
        return ownBatches.poll();
    }

    public boolean hasOwn() {
        return open.get(self) || !ownBatches.isEmpty();
    }

    /** Sends the batches that may go, and returns the monotonic time by which it must be called again. */
    public long flush() {
        long now = monotonic.getAsLong();
        long nextAt = router.turn(now, neighbour -> ping(neighbour, now));
        boolean onGrid = settings.hasGrid();
        for (int node = open.nextSetBit(0); node >= 0; node = open.nextSetBit(node + 1)) {
            if (urgent.get(node) || (onGrid ? slots.take(node, clock.getAsLong()) : dueAt[node] <= now)) {
                flush(node);
            } else {
                nextAt = Math.min(nextAt, onGrid ? now + slots.microsUntilNext(clock.getAsLong()) : dueAt[node]);
            }
        }
        return nextAt;
    }

    private void ping(int node, long now) {
        send(node, new Ping(now, false, router.usualMicros()));
    }

    private boolean isSibling(int node) {
        return settings.topology().groupOf(node) == settings.group();
    }

    private void flush(int node) {
        Encoder batch = Objects.requireNonNull(batches[node]);
        open.clear(node);
        urgent.clear(node);
        batch.setI64(0, clock.getAsLong());
        if (batch.size() > KEPT_BUFFER_BYTES) {
            batches[node] = null;
        }
        if (node == self) {
            ownBatches.add(batch.toBytes());
            return;
        }
        counters.increment(Counter.BATCHES_SENT);
        counters.add(Counter.BYTES_SENT, batch.size());
        host.send(node, batch.buffer(), batch.size());
    }
}
