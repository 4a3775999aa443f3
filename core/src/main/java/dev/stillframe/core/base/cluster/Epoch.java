package dev.stillframe.core.base.cluster;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;

/**
 * One version of the cluster's membership, as the controller hands it to a process.
 *
 * @param machines the addresses, zones and keys of the nodes that it brings, which only a host can read. It is empty if it brings none
 */
public record Epoch(Topology topology, Signers signers, byte[] machines) {
    public long number() {
        return topology.epoch();
    }

    public Epoch with(Signers changed) {
        return new Epoch(topology, changed, machines);
    }

    public static Epoch read(Decoder in) {
        return new Epoch(Topology.read(in), Signers.read(in), in.bytes());
    }

    public void write(Encoder out) {
        topology.write(out);
        signers.write(out);
        out.bytes(machines);
    }
}
