package dev.stillframe.core.runtime.link;

import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.host.Host;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Carries batches from seat to seat over the links between processes. Where either process is a shared node, all the batches
 * of a round go in one bundle: for each, its sender, its receiver and its counted bytes. Between other processes a batch needs
 * no address, and goes as it is.
 */
public final class Bundles {
    /** A bundle of this size leaves at once. */
    public static final int FULL_BYTES = 60 << 10;

    private static final int KEPT_BUFFER_BYTES = 256 << 10;

    /** Takes a batch for a seat of this process. The array is only lent. */
    @FunctionalInterface
    public interface Receiver {
        void receive(int from, int to, byte[] batch, int offset, int length);
    }

    private record Local(int from, int to, byte[] batch) {}

    private final Settings settings;
    private final Host host;
    private final Receiver receiver;
    private final @Nullable Encoder[] bundles;
    private final BitSet open = new BitSet();
    private final ArrayDeque<Local> local = new ArrayDeque<>();

    /** The settings and the host are those of the process's own seat. */
    public Bundles(Settings settings, Host host, Receiver receiver) {
        this.settings = settings;
        this.host = host;
        this.receiver = receiver;
        this.bundles = new Encoder[settings.nodeRoom()];
    }

    /** Copies the batch before it returns. */
    public void send(int from, int to, byte[] batch, int length) {
        int process = settings.topology().holderOf(to);
        if (process == settings.self()) {
            local.add(new Local(from, to, Arrays.copyOf(batch, length)));
            return;
        }
        if (!isBundled(process)) {
            host.send(process, batch, length);
            return;
        }
        // A link may drop a large frame for want of room, which must not take other groups' heartbeats along.
        if (open.get(process) && bundleFor(process).size() + length > FULL_BYTES) {
            flush(process);
        }
        open.set(process);
        if (bundleFor(process)
                        .varint(from)
                        .varint(to)
                        .varint(length)
                        .raw(batch, 0, length)
                        .size()
                >= FULL_BYTES) {
            flush(process);
        }
    }

    /** Takes what another process has sent. A process speaks only for the seats that it has in this epoch. */
    public void receive(int process, byte[] bytes, int length) {
        Topology topology = settings.topology();
        if (process >= topology.nodes()) {
            return;
        }
        if (!isBundled(process)) {
            if (!topology.isHeld(process)) {
                receiver.receive(process, settings.self(), bytes, 0, length);
            }
            return;
        }
        for (Decoder in = new Decoder(bytes, 0, length); in.remaining() > 0; ) {
            int from = (int) in.varint();
            int to = (int) in.varint();
            int size = in.count();
            int offset = in.skip(size);
            if (topology.hasNode(from) && topology.holderOf(from) == process) {
                receiver.receive(from, to, bytes, offset, size);
            }
        }
    }

    /** Hands over what this process's seats have sent each other. */
    public void deliverLocal() {
        int count = local.size();
        for (int i = 0; i < count; i++) {
            Local next = local.remove();
            receiver.receive(next.from(), next.to(), next.batch(), 0, next.batch().length);
        }
    }

    /** Sends each other process its bundle. */
    public void flush() {
        for (int process = open.nextSetBit(0); process >= 0; process = open.nextSetBit(process + 1)) {
            flush(process);
        }
    }

    private void flush(int process) {
        Encoder bundle = Objects.requireNonNull(bundles[process]);
        open.clear(process);
        host.send(process, bundle.buffer(), bundle.size());
        bundles[process] = bundle.size() > KEPT_BUFFER_BYTES ? null : bundle.truncate(0);
    }

    private Encoder bundleFor(int process) {
        Encoder bundle = bundles[process];
        if (bundle == null) {
            bundle = new Encoder();
            bundles[process] = bundle;
        }
        return bundle;
    }

    /** Both ends agree on this whatever their epochs, since a shared node's number never stands for anything else. */
    private boolean isBundled(int process) {
        return settings.topology().isShared(process) || settings.topology().isShared(settings.self());
    }
}
