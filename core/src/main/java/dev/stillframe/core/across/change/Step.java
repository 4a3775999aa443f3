package dev.stillframe.core.across.change;

import dev.stillframe.core.base.cluster.Epoch;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;

/**
 * An epoch that the cluster has agreed on. No other will have its number, so anyone may be told of it.
 *
 * @param founding the first state of its new groups on nodes that already run, or else empty
 * @param wishId of the wish that it was agreed for, whose place another may have taken since
 */
public record Step(Epoch epoch, byte[] founding, long wishId) {
    public Topology topology() {
        return epoch.topology();
    }

    static Step read(Decoder in) {
        return new Step(Epoch.read(in), in.bytes(), in.i64());
    }

    void write(Encoder out) {
        epoch.write(out);
        out.bytes(founding).i64(wishId);
    }
}
