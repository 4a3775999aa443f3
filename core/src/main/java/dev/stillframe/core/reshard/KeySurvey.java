package dev.stillframe.core.reshard;

import dev.stillframe.core.app.TableType;
import dev.stillframe.core.call.Answer;
import dev.stillframe.core.call.Json;
import dev.stillframe.core.call.Refusal;
import dev.stillframe.core.catalog.Catalog;
import dev.stillframe.core.catalog.Shard;
import dev.stillframe.core.cluster.Limits;
import dev.stillframe.core.ledger.StateKeys;
import dev.stillframe.core.state.Entry;
import dev.stillframe.core.state.Rows;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Tells an operator which parts of a service's rows could be their shard key, going by the first rows of this group's shards.
 * It only helps to choose: the resharding checks the choice against every row.
 */
public final class KeySurvey {
    private static final int ROWS = 200;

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
                own.forEach(shard -> sample.put(
                        shard, StateKeys.ofTable(state, shard.prefixOf(table), Math.ceilDiv(ROWS, own.size()))));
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
