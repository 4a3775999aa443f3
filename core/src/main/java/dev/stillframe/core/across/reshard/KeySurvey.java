package dev.stillframe.core.across.reshard;

import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.core.runtime.call.Refusal;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;

/**
 * Tells an operator which parts of a service's rows could be their shard key, going by a sample from this group's shards.
 * It only helps to choose: the resharding checks the choice against every row.
 */
public final class KeySurvey {
    private static final int ROWS = 200;
    private static final int LONGEST_PREFIX = 128;
    private static final long MOST_BYTES = 1 << 20;

    private KeySurvey() {}

    /** This runs service code. */
    public static Answer of(Rows state, Catalog catalog, String service, int group, Limits limits) throws Refusal {
        List<Shard> shards = Obstacles.shardsOf(catalog, service);
        List<Shard> own =
                shards.stream().filter(shard -> shard.group() == group).toList();
        return new Answer(Json.object(out -> {
            out.writeFieldName("holders");
            out.writeArray(shards.stream().mapToInt(Shard::group).toArray(), 0, shards.size());
            out.writeBooleanField("messages", Obstacles.hasMessages(state, shards));
            out.writeObjectFieldStart("tables");
            for (TableType table : shards.getFirst().service().tables()) {
                Map<Shard, List<Entry>> sample = new LinkedHashMap<>();
                own.forEach(shard ->
                        sample.put(shard, sampleOf(state, shard.prefixOf(table), Math.ceilDiv(ROWS, own.size()))));
                if (sample.values().stream().anyMatch(rows -> !rows.isEmpty())) {
                    out.writeObjectFieldStart(table.name());
                    for (RowKey key : RowKey.all(table)) {
                        out.writeNumberField(key.name(), differentValues(key, sample, limits));
                    }
                    out.writeEndObject();
                }
            }
            out.writeEndObject();
        }));
    }

    /**
     * Rows whose keys part as early as can be, since a table's first rows may all have one shard key. It takes the first row
     * under each prefix of one length, and lengthens that until there are enough.
     */
    private static List<Entry> sampleOf(Rows state, long table, int wanted) {
        byte[] start = new Encoder(Long.BYTES).i64(table).toBytes();
        byte[] end = StateKeys.after(start);
        Map<byte[], Entry> sample = new TreeMap<>(Arrays::compareUnsigned);
        long bytes = 0;
        for (int length = start.length + 1; length <= LONGEST_PREFIX && sample.size() < wanted; length++) {
            byte[] from = start;
            while (sample.size() < wanted && bytes < MOST_BYTES && Arrays.compareUnsigned(from, end) < 0) {
                List<Entry> next = state.scan(from, end, 1, 0, false);
                if (next.isEmpty()) {
                    break;
                }
                Entry row = next.getFirst();
                bytes += sample.put(row.key(), row) == null ? row.value().length : 0;
                from = StateKeys.after(Arrays.copyOf(row.key(), length));
            }
        }
        if (sample.size() < wanted) {
            StateKeys.ofTable(state, table, wanted).forEach(row -> sample.put(row.key(), row));
        }
        return List.copyOf(sample.values());
    }

    /** Or 0, if one of them does not pick the shard that its row is in. */
    private static int differentValues(RowKey key, Map<Shard, List<Entry>> sample, Limits limits) {
        Set<Long> hashes = new HashSet<>();
        for (Map.Entry<Shard, List<Entry>> rows : sample.entrySet()) {
            Shard shard = rows.getKey();
            for (Entry row : rows.getValue()) {
                OptionalLong hash = key.hashIn(row, limits);
                if (hash.isEmpty() || shard.service().shardOf(hash.getAsLong(), shard.count()) != shard.index()) {
                    return 0;
                }
                hashes.add(hash.getAsLong());
            }
        }
        return hashes.size();
    }
}
