package dev.stillframe.core.updates.archive;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.Header;
import java.util.List;

/**
 * Consecutive certified blocks of a group, as a replica gives them to an archive.
 *
 * @param groups those that the replica knows of
 * @param certified its newest certified block
 * @param entries none if it has no later block, or no longer has the next one
 */
record BlockBatch(List<Integer> groups, Header certified, List<LogEntry> entries) {
    /** An entry of consensus's own has no bytes. */
    @SuppressWarnings("ArrayRecordComponent")
    record LogEntry(long term, byte[] payload) {}

    static BlockBatch of(byte[] bytes) {
        var in = new Decoder(bytes);
        return new BlockBatch(
                in.list(each -> each.below(Topology.MOST_GROUPS)),
                Header.read(in),
                in.list(each -> new LogEntry(each.varint(), each.bytes())));
    }

    byte[] toBytes() {
        Encoder out = new Encoder().list(groups, (group, to) -> to.varint(group));
        certified.write(out);
        return out.list(entries, (entry, to) -> to.varint(entry.term()).bytes(entry.payload()))
                .toBytes();
    }
}
