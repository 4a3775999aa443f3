package dev.stillframe.core.group.catalog;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A group in which a deployment may have put a new shard, unknown to this group if that missed the second round. Its row stays
 * until this group runs a release with that shard there, or hears that the try which noted it will have no second round.
 *
 * @param attempt names that try. Each has rows of its own, since one may fail while another goes on
 */
public record PossibleHome(int group, String shard, long attempt) {
    private static final byte[] SPACE = PlatformRow.POSSIBLE_HOMES.key().toBytes();

    public static PossibleHome of(Shard shard, long attempt) {
        return new PossibleHome(shard.group(), shard.name(), attempt);
    }

    /** The name of a shard that may lie in the group, if there is one. */
    public static @Nullable String anyShardIn(Rows state, int group) {
        Homes homes = Homes.of(state);
        return all(state).stream()
                .filter(home -> home.leadsTo(group, homes))
                .map(PossibleHome::shard)
                .findFirst()
                .orElse(null);
    }

    /** Forgets those that this group's own catalog now tells of. */
    public static void settle(WritableRows state, Placement activated) {
        Map<String, Integer> groups = activated.shards().collect(Collectors.toMap(Shard::name, Shard::group));
        for (PossibleHome home : all(state)) {
            Integer group = groups.get(home.shard);
            if (group != null && home.leadsTo(group, activated.homes())) {
                home.forget(state);
            }
        }
    }

    public static void abandon(WritableRows state, List<Long> attempts) {
        all(state).stream().filter(home -> attempts.contains(home.attempt)).forEach(home -> home.forget(state));
    }

    /** The groups that run the shard may have moved it since. */
    private boolean leadsTo(int other, Homes homes) {
        return other == group || other == homes.groupOf(shard, group);
    }

    /** The row with the space's bare key is the {@link Reservation}. */
    static Stream<Entry> rowsOf(Rows state) {
        return StateKeys.under(state, SPACE, Integer.MAX_VALUE).stream().filter(row -> row.key().length > SPACE.length);
    }

    private static List<PossibleHome> all(Rows state) {
        return rowsOf(state)
                .map(Entry::key)
                .map(key -> read(new Decoder(key, SPACE.length, key.length - SPACE.length)))
                .toList();
    }

    public void note(WritableRows state) {
        state.put(key(), shard.getBytes(StandardCharsets.UTF_8));
    }

    private void forget(WritableRows state) {
        state.delete(key());
    }

    private static PossibleHome read(Decoder in) {
        return new PossibleHome(in.below(Topology.MOST_GROUPS), in.string(), in.i64());
    }

    private byte[] key() {
        return PlatformRow.POSSIBLE_HOMES
                .key()
                .varint(group)
                .string(shard)
                .i64(attempt)
                .toBytes();
    }
}
