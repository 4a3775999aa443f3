package dev.stillframe.bench.model;

import dev.stillframe.bench.market.Market;
import dev.stillframe.bench.market.Service;
import dev.stillframe.bench.market.Shard;
import dev.stillframe.bench.market.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The seeded rows, but for those that a test has set. */
public final class SetRows implements Rows {
    private final Market market;
    private final Map<List<?>, long[]> set = new HashMap<>();

    public SetRows(Market market) {
        this.market = market;
    }

    public SetRows with(Table table, int id, long... row) {
        set.put(List.of(table, id), row);
        return this;
    }

    @Override
    public long[] get(Table table, int id) {
        return set.getOrDefault(List.of(table, id), market.firstRow(table, id));
    }

    @Override
    public void called(Shard shard) {}

    @Override
    public void called(Service service, int key) {}
}
