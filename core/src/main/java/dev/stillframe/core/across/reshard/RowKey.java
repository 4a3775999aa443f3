package dev.stillframe.core.across.reshard;

import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.group.state.Entry;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A part of a table's rows that may be their shard key: {@code key} or {@code value}, or a field such as {@code key.user}. */
record RowKey(TableType table, String name) {
    private static final String KEY = "key";
    private static final String VALUE = "value";

    /** The likeliest first. */
    static List<RowKey> all(TableType table) {
        return Stream.concat(partsOf(KEY, table.key().asValue()), partsOf(VALUE, table.value()))
                .map(name -> new RowKey(table, name))
                .toList();
    }

    private static Stream<String> partsOf(String whole, Codec codec) {
        return Stream.concat(Stream.of(whole), codec.fieldNames().stream().map(field -> whole + "." + field));
    }

    boolean isInKey() {
        return name.startsWith(KEY);
    }

    /** Empty if it is null or cannot be a shard key, or the row cannot be read. This runs the constructors of records. */
    OptionalLong hashIn(Entry row, Limits limits) {
        try {
            return table.service().program().metered(Budget.of(limits).allowance(), () -> {
                Object part = partOf(row);
                return part == null
                        ? OptionalLong.empty()
                        : OptionalLong.of(table.service().shardHash(part));
            });
        } catch (RuntimeException | AssertionError _) {
            return OptionalLong.empty();
        }
    }

    private @Nullable Object partOf(Entry row) {
        Object whole = isInKey()
                ? table.key().read(new Decoder(row.key(), Long.BYTES, row.key().length - Long.BYTES))
                : table.value().fromBytes(row.value());
        int dot = name.indexOf('.');
        return dot < 0 || whole == null
                ? whole
                : (isInKey() ? table.key().asValue() : table.value()).field(whole, name.substring(dot + 1));
    }
}
