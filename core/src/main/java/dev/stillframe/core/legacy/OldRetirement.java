package dev.stillframe.core.legacy;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.BlockRun;

/** Release 0.2.0 began a group's removal for no epoch, so one that was given up never ended. It now ends with the present epoch. */
record OldRetirement(Node node) implements Step {
    @Override
    public boolean advance(BlockRun run) {
        byte[] key = PlatformRow.RETIREMENT.key().toBytes();
        byte[] stamp = run.state().get(key);
        if (stamp != null && stamp.length == Long.BYTES) {
            run.state()
                    .put(
                            key,
                            new Encoder()
                                    .raw(stamp)
                                    .i64(node.topology().epoch())
                                    .toBytes());
        }
        return true;
    }
}
