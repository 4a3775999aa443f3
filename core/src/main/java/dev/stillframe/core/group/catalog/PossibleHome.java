package dev.stillframe.core.group.catalog;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * A group in which a deployment may have put a new shard, unknown to this group if that missed the second round. Its row stays
 * until this group runs a release with that shard there, or hears that the try which noted it will have no second round.
 */
public record PossibleHome(int group, String shard) {
    public static PossibleHome of(Shard shard) {
        return new PossibleHome(shard.group(), shard.name());
    }

    /** The name of a shard that may lie in the group, if there is one. */
    public static @Nullable String anyShardIn(Rows state, int group) {
        return StateKeys.under(state, keysOf(group).toBytes(), 1).stream()
                .map(row -> new String(row.value(), StandardCharsets.UTF_8))
                .findAny()
                .orElse(null);
    }

    public boolean isNoted(Rows state) {
        return state.get(key()) != null;
    }

    public void note(WritableRows state) {
        state.put(key(), shard.getBytes(StandardCharsets.UTF_8));
    }

    public void forget(WritableRows state) {
        if (isNoted(state)) {
            state.delete(key());
        }
    }

    static PossibleHome read(Decoder in) {
        return new PossibleHome(in.below(Topology.MOST_GROUPS), in.string());
    }

    void write(Encoder out) {
        out.varint(group).string(shard);
    }

    private byte[] key() {
        return keysOf(group).string(shard).toBytes();
    }

    private static Encoder keysOf(int group) {
        return StateKeys.Space.RESERVATION.key().varint(group);
    }
}
