package dev.stillframe.core.across.witness;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.frame.Horizon;
import dev.stillframe.core.runtime.frame.NamedSeal;
import dev.stillframe.core.runtime.node.Node;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A witness's row of the last block that has changed each of the groups which it remembers. It keeps that of the last few names too,
 * since a group may have gone on without this witness, and its new seals would wipe out the only sign of its loss.
 */
public final class WitnessedSeals {
    private static final byte[] KEY = PlatformRow.WITNESSED_SEALS.key().toBytes();

    private static final int MOST_NAMES = 3;

    private final Node node;
    private final Horizon horizon;

    public WitnessedSeals(Node node, Horizon horizon) {
        this.node = node;
        this.horizon = horizon;
    }

    public static byte[] key() {
        return KEY.clone();
    }

    /** The row with what a leader has heard since it was stored, or null if that is nothing. */
    public byte @Nullable [] newerRow(Rows state) {
        Map<Integer, List<NamedSeal>> seals = read(state.get(KEY));
        boolean newer = false;
        for (int group : horizon.witnesses().rememberedBy(node.group())) {
            NamedSeal heard = horizon.namedSeal(group);
            List<NamedSeal> stored = seals.getOrDefault(group, List.of());
            if (heard.stamp() > (stored.isEmpty() ? 0 : stored.getFirst().stamp())) {
                Stream<NamedSeal> former = stored.stream().filter(seal -> seal.name() != heard.name());
                seals.put(
                        group,
                        Stream.concat(Stream.of(heard), former)
                                .limit(MOST_NAMES)
                                .toList());
                newer = true;
            }
        }
        if (!newer) {
            return null;
        }
        seals.keySet().removeIf(node.topology()::hasRemoved);
        Encoder out = new Encoder().varint(seals.size());
        seals.forEach((group, its) -> out.varint(group).list(its, NamedSeal::write));
        return out.toBytes();
    }

    /** Whether some changes are of no other row. If this row counted as a change, two idle witnesses would keep each other writing. */
    public static boolean isAllOf(Changes changes) {
        for (Changes.Cursor row = changes.cursor(); row.next(); ) {
            if (!Arrays.equals(row.key(), KEY)) {
                return false;
            }
        }
        return true;
    }

    /** Each group's seals, newest first. */
    static Map<Integer, List<NamedSeal>> read(byte @Nullable [] row) {
        Map<Integer, List<NamedSeal>> seals = new TreeMap<>();
        if (row != null) {
            Decoder in = new Decoder(row);
            for (int left = in.count(); left > 0; left--) {
                seals.put(in.below(Topology.MOST_GROUPS), in.list(NamedSeal::read));
            }
        }
        return seals;
    }
}
