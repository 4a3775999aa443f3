package dev.stillframe.core.runtime.link;

import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.thread.Owner;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.host.Host;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.metrics.Counters;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Gathers a turn's messages, so that each peer gets one batch whichever requests they belong to. */
public final class Outbox {
    private static final int KEPT_BUFFER_BYTES = 64 << 10;

    /** A batch of this size leaves at once. Every peer may have one open, and nothing else bounds their sum. */
    private static final int FULL_BATCH_BYTES = 256 << 10;

    /** How long parked messages wait for a ride. It is more than the time between a busy group's blocks. */
    private static final long PARKED_MICROS = 30_000;

    private final Owner owner = Owner.current();
    private final Host host;
    private final int self;
    private final Settings settings;
    private final LongSupplier clock;
    private final Counters counters;
    private final @Nullable Encoder[] batches;
    private final Routes routes;
    private final BitSet open = new BitSet();
    private final BitSet parked = new BitSet();
    private final ArrayDeque<byte[]> ownBatches = new ArrayDeque<>();
    private Encoder scratch = new Encoder();
    private long parkedAt;

    public Outbox(Settings settings, Host host, LongSupplier clock, Counters counters) {
        this.host = host;
        this.self = settings.self();
        this.settings = settings;
        this.clock = clock;
        this.counters = counters;
        this.batches = new Encoder[settings.nodeRoom()];
        this.routes = new Routes(settings, host, this);
    }

    public Routes routes() {
        return routes;
    }

    public void send(int node, LinkMessage message) {
        owner.check();
        message.write(scratch.truncate(0));
        send(node, message.tag(), scratch);
        if (scratch.size() > KEPT_BUFFER_BYTES) {
            scratch = new Encoder();
        }
    }

    public void send(Route route, LinkMessage message) {
        owner.check();
        send(route.detour(), route.detour() == route.node() ? message : Via.of(self, route.node(), message));
    }

    public void send(Route route, Tag tag, Encoder body) {
        if (route.detour() == route.node()) {
            send(route.node(), tag, body);
        } else {
            send(route.detour(), new Via(self, route.node(), tag, body.toBytes()));
        }
    }

    /** What is sent to a node that has left is lost. */
    public void send(int node, Tag tag, Encoder body) {
        owner.check();
        if (!settings.topology().hasNode(node)) {
            return;
        }
        Encoder batch = batches[node];
        if (batch == null) {
            batch = new Encoder(256);
            batches[node] = batch;
        }
        if (!open.get(node) && !parked.get(node)) {
            batch.truncate(0).i64(0);
        }
        open.set(node);
        parked.clear(node);
        batch.u8(tag.ordinal()).varint(body.size()).raw(body.buffer(), 0, body.size());
        if (batch.size() >= FULL_BATCH_BYTES) {
            flush(node);
        }
    }

    /** Leaves a message for the next batch that goes to another node anyway. If none does, it goes after a while. */
    public void park(int node, LinkMessage message) {
        boolean going = open.get(node);
        parkedAt = parked.isEmpty() ? host.monotonicMicros() : parkedAt;
        send(node, message);
        if (!going && open.get(node)) {
            open.clear(node);
            parked.set(node);
        }
    }

    /** When to call {@link #sendParked}, on the monotonic clock. */
    public long parkedUntil() {
        return parked.isEmpty() ? Long.MAX_VALUE : parkedAt + PARKED_MICROS;
    }

    public void sendParked() {
        open.or(parked);
        parked.clear();
    }

    /** Whether a batch is going to this node anyway, so that another message would ride for free. */
    public boolean isOpen(int node) {
        return open.get(node);
    }

    /** The next batch that this node has sent to itself. */
    public byte @Nullable [] pollOwn() {
        if (open.get(self)) {
            flush(self);
        }
        return ownBatches.poll();
    }

    public boolean isEmpty() {
        return open.isEmpty() && ownBatches.isEmpty();
    }

    public boolean hasOwn() {
        return open.get(self) || !ownBatches.isEmpty();
    }

    /** Sends every batch. */
    public void flush() {
        owner.check();
        for (int node = open.nextSetBit(0); node >= 0; node = open.nextSetBit(node + 1)) {
            flush(node);
        }
    }

    private void flush(int node) {
        owner.check();
        Encoder batch = Objects.requireNonNull(batches[node]);
        open.clear(node);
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
