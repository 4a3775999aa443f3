package dev.stillframe.bench.stages;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import dev.stillframe.bench.market.Layout;
import dev.stillframe.bench.market.Market;
import dev.stillframe.bench.workload.Data;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.core.app.Allowance;
import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.run.Tables;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.reads.store.GroupRows;
import dev.stillframe.core.reads.store.Piece;
import dev.stillframe.core.reads.store.Store;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A store with all of Quillmarket's first rows. Its own {@code fill} updates make them, nearly in the order of their keys. */
final class FilledMarket {
    static final long FRAME = 1;

    private static final int PIECE_ROWS = 4096;
    private static final Comparator<Entry> BY_KEY = Comparator.comparing(Entry::key, Arrays::compareUnsigned);

    /** Room for the rows of a product, and for its share of all others. */
    private static final long PRODUCT_BYTES = 1600;

    private static final Map<String, List<String>> IDS = Map.of(
            "storefront", List.of("USERS"),
            "catalog", List.of("PRODUCTS", "TERMS", "SELLERS"),
            "pricing", List.of("PRODUCTS"),
            "inventory", List.of("PRODUCTS"),
            "reputation", List.of("PRODUCTS", "SELLERS"),
            "sellers", List.of("SELLERS"),
            "auth", List.of("USERS", "SELLERS"),
            "promotions", List.of("SELLERS", "REGIONS"),
            "tax", List.of("REGIONS"));

    final Catalog catalog;
    final Store store;

    /** By group, about a million rows in all, from every table. */
    final Map<Integer, List<Entry>> someRows = new TreeMap<>();

    private final Market market;

    FilledMarket(byte[] jar, Market market) throws InvalidApplication {
        this.market = market;
        this.store = new Store((1L << 30) + PRODUCT_BYTES * market.data().products(), 1L << 30);
        Layout layout = market.layout();
        Release release = new Release("quillmarket", Release.versionOf(jar), layout.spread());
        this.catalog = new Catalog(
                List.of(new Placement(release, Program.load(jar, layout.spread()), layout.groups())), Homes.NONE);
        for (int group = 0; group < layout.groups(); group++) {
            store.group(group).startAt(1, FRAME);
        }
        catalog.shards().parallelStream()
                .forEach(
                        shard -> requireNonNull(IDS.get(shard.service().name())).forEach(ids -> fill(shard, ids)));
    }

    private void fill(Shard shard, String ids) {
        Map<TableType, List<Entry>> tables = new HashMap<>();
        ServiceType service = shard.service();
        InvocationHandler calls = (_, call, with) -> switch (call.getName()) {
            case "shard" -> shard.index();
            case "shards" -> shard.count();
            case "shardOf" -> service.shardOf((Integer) with[1], shard.count());
            case "put" -> {
                TableType table = Tables.own(shard, (Table<?, ?>) with[0]);
                List<Entry> rows = tables.computeIfAbsent(table, _ -> new ArrayList<>());
                byte[] key = Tables.keyOf(shard, table, with[1]);
                if (rows.size() == 2 * PIECE_ROWS) {
                    rows.sort(BY_KEY);
                    keep(
                            shard,
                            table,
                            rows.subList(0, PIECE_ROWS),
                            rows.get(PIECE_ROWS).key());
                }
                yield rows.add(new Entry(key, table.value().toBytes(with[2])));
            }
            default -> throw new UnsupportedOperationException(call.getName());
        };
        var cx = (Update) Proxy.newProxyInstance(Update.class.getClassLoader(), new Class<?>[] {Update.class}, calls);
        ServiceMethod fill = requireNonNull(service.method("fill"));
        Data data = market.data();
        String json =
                "{'data':{'seed':%s,'products':%s,'users':%s,'sellers':%s,'stock':%s},'ids':'%s','from':0,'to':%s}"
                        .formatted(
                                market.seed(),
                                data.products(),
                                data.users(),
                                data.sellers(),
                                data.stock(),
                                ids,
                                Integer.MAX_VALUE);
        Object argument = fill.argument().fromJson(json.replace('\'', '"').getBytes(UTF_8));
        fill.run(cx, argument, null, new Allowance(Long.MAX_VALUE, Long.MAX_VALUE));
        tables.forEach((table, rows) -> {
            rows.sort(BY_KEY);
            keep(shard, table, rows, null);
        });
    }

    /** Moves a table's next rows into the store. */
    private synchronized void keep(Shard shard, TableType table, List<Entry> rows, byte @Nullable [] nextKey) {
        GroupRows held = store.group(shard.group());
        long id = shard.prefixOf(table);
        Piece piece =
                store.piece(id, requireNonNull(requireNonNull(held.table(id)).unfilledFrom()));
        for (Entry row : rows) {
            piece.row(row.key(), row.key().length, row.value(), 0, row.value().length);
        }
        for (int row = 0; row < rows.size(); row += 1 + market.data().products() / 200_000) {
            someRows.computeIfAbsent(shard.group(), _ -> new ArrayList<>()).add(rows.get(row));
        }
        rows.clear();
        if (!held.fill(piece.finish(nextKey), FRAME, List.of())) {
            throw new ClusterException("the rows do not fit in memory: give a smaller --scale");
        }
    }
}
