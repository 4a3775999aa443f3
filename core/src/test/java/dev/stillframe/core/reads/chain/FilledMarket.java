package dev.stillframe.core.reads.chain;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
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
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A store with all of Quillmarket's first rows, made by its own {@code fill} updates with no cluster. */
final class FilledMarket {
    static final int GROUPS = 12;
    static final long FRAME = 1;

    private static final int PIECE_ROWS = 4096;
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

    final int products;
    final int users;
    final int sellers;
    final Catalog catalog;
    final Store store = new Store(16L << 30, 1L << 30);

    FilledMarket(byte[] jar, int products) throws InvalidApplication {
        this.products = products;
        this.users = products / 10;
        this.sellers = products / 50;
        Release release = new Release("quillmarket", Release.versionOf(jar), 1);
        this.catalog = new Catalog(List.of(new Placement(release, Program.load(jar, 1), GROUPS)), Homes.NONE);
        for (int group = 0; group < GROUPS; group++) {
            store.group(group).startAt(1, FRAME);
        }
        catalog.shards().parallelStream()
                .forEach(shard -> IDS.get(shard.service().name()).forEach(ids -> fill(shard, ids)));
    }

    private void fill(Shard shard, String ids) {
        Map<TableType, List<Entry>> tables = new HashMap<>();
        Update cx = (Update) Proxy.newProxyInstance(
                Update.class.getClassLoader(),
                new Class<?>[] {Update.class},
                (_, call, with) -> switch (call.getName()) {
                    case "shard" -> shard.index();
                    case "shards" -> shard.program().service((Class<?>) with[0]).shards();
                    case "shardOf" -> {
                        ServiceType service = shard.program().service((Class<?>) with[0]);
                        yield service.shardOf(service.shardHash(with[1]), service.shards());
                    }
                    case "put" -> {
                        TableType table = Tables.own(shard, (Table<?, ?>) with[0]);
                        yield tables.computeIfAbsent(table, _ -> new ArrayList<>())
                                .add(new Entry(
                                        Tables.keyOf(shard, table, with[1]),
                                        table.value().toBytes(with[2])));
                    }
                    default -> throw new UnsupportedOperationException(call.getName());
                });
        ServiceMethod fill = shard.service().method("fill");
        String json = "{'data':{'seed':1,'products':%d,'users':%d,'sellers':%d,'stock':50},'ids':'%s','from':0,'to':%d}"
                .formatted(products, users, sellers, ids, Integer.MAX_VALUE);
        Object argument = fill.argument().fromJson(json.replace('\'', '"').getBytes(UTF_8));
        fill.run(cx, argument, null, new Allowance(Long.MAX_VALUE, Long.MAX_VALUE));
        tables.forEach((table, rows) -> keep(shard.group(), shard.prefixOf(table), rows));
    }

    private synchronized void keep(int group, long table, List<Entry> rows) {
        rows.sort(Comparator.comparing(Entry::key, Arrays::compareUnsigned));
        GroupRows held = store.group(group);
        byte[] from = held.table(table).unfilledFrom();
        for (int first = 0; first < rows.size(); first += PIECE_ROWS) {
            int end = Math.min(rows.size(), first + PIECE_ROWS);
            Piece piece = store.piece(table, from);
            for (Entry row : rows.subList(first, end)) {
                piece.row(row.key(), row.key().length, row.value(), 0, row.value().length);
            }
            from = end == rows.size() ? null : rows.get(end).key();
            if (!held.fill(piece.finish(from), FRAME, List.of())) {
                throw new IllegalStateException("the store is full");
            }
        }
    }
}
