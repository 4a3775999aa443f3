package dev.stillframe.core.group.run;

import dev.stillframe.api.Row;
import dev.stillframe.api.Table;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Translates between a service's tables and the keys, ranges and entries of its group's state. */
public final class Tables {
    private Tables() {}

    public static TableType own(Shard shard, Table<?, ?> table) {
        TableType type = shard.service().table(table);
        if (type == null) {
            throw new IllegalArgumentException("table " + table + " is not in a static final field of "
                    + shard.service().name());
        }
        return type;
    }

    public static byte[] keyOf(Shard shard, TableType table, Object key) {
        return writeKey(shard, table, key, new Encoder(32)).toBytes();
    }

    /** Writes a row's key in the place of what a buffer held. */
    public static Encoder writeKey(Shard shard, TableType table, Object key, Encoder out) {
        table.key().write(key, out.truncate(0).i64(shard.prefixOf(table)));
        return checked(table, out);
    }

    /** A row's key, by which it can be found again. Throws if a constructor makes another of it. */
    public static Object findableKey(TableType table, byte[] row) {
        Object key = table.key().read(new Decoder(row, Long.BYTES, row.length - Long.BYTES));
        byte[] again = table.key().toBytes(key);
        if (!Arrays.equals(again, 0, again.length, row, Long.BYTES, row.length)) {
            throw new IllegalArgumentException("a constructor changes its key, so it could not be found");
        }
        return key;
    }

    public static List<Row<Object, Object>> decode(TableType table, List<Entry> entries) {
        List<Row<Object, Object>> rows = new ArrayList<>(entries.size());
        for (Entry entry : entries) {
            rows.add(decode(table, entry));
        }
        return Collections.unmodifiableList(rows);
    }

    public static Row<Object, Object> decode(TableType table, Entry row) {
        return decode(table, new Decoder(row.key()), row.value(), 0, row.value().length);
    }

    public static Row<Object, Object> decode(TableType table, Decoder key, byte[] value, int offset, int length) {
        key.skip(Long.BYTES);
        return new Row<>(
                table.key().read(key), Objects.requireNonNull(table.value().fromBytes(value, offset, length)));
    }

    static Range range(
            Shard shard, TableType table, @Nullable Object from, @Nullable Object to, int limit, boolean backward) {
        byte[] prefix = new Encoder(Long.BYTES).i64(shard.prefixOf(table)).toBytes();
        return new Range(
                from == null ? prefix : keyOf(shard, table, from),
                to == null ? StateKeys.after(prefix) : keyOf(shard, table, to),
                checked(limit),
                backward);
    }

    /** The rows whose keys begin with these components. */
    static Range prefixed(Shard shard, TableType table, Object[] components, int limit) {
        Encoder out = new Encoder(32).i64(shard.prefixOf(table));
        table.key().writePrefix(components, out);
        byte[] prefix = checked(table, out).toBytes();
        return new Range(prefix, StateKeys.after(prefix), checked(limit), false);
    }

    /** The last row between these bytes. Unlike a forward range's, whose parts are learnt from, they may end within a part of a key. */
    static Range lastBetween(Shard shard, TableType table, byte[] from, byte[] to) {
        long prefix = shard.prefixOf(table);
        return new Range(
                new Encoder().i64(prefix).raw(from).toBytes(),
                new Encoder().i64(prefix).raw(to).toBytes(),
                1,
                true);
    }

    /** The rows between the bytes of keys. A null bound is open. */
    static Range between(Shard shard, TableType table, byte[] from, byte @Nullable [] to, int limit, boolean backward) {
        byte[] prefix = new Encoder().i64(shard.prefixOf(table)).toBytes();
        return new Range(
                checked(table, new Encoder().raw(prefix).raw(from)).toBytes(),
                to == null
                        ? StateKeys.after(prefix)
                        : checked(table, new Encoder().raw(prefix).raw(to)).toBytes(),
                limit,
                backward);
    }

    private static Encoder checked(TableType table, Encoder out) {
        if (out.size() > StateKeys.MAX_BYTES) {
            throw new IllegalArgumentException(
                    "a key of " + table.name() + " is longer than " + StateKeys.MAX_BYTES + " bytes");
        }
        return out;
    }

    private static int checked(int limit) {
        if (limit < 0) {
            throw new IllegalArgumentException("the limit of a scan is negative");
        }
        return Math.min(limit, Integer.MAX_VALUE - 1);
    }
}
