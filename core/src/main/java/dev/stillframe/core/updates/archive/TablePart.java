package dev.stillframe.core.updates.archive;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.KeyPrefix;
import dev.stillframe.core.codec.KeyRanges;
import dev.stillframe.core.codec.StoredJson;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.run.Arguments;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Refusal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of a table, in the group that holds it.
 *
 * @param keys those that were selected
 */
record TablePart(Shard shard, TableType table, Range keys, Limits limits) {
    static TablePart of(Shard shard, TableType table, Selection wanted, Limits limits) {
        KeyPrefix from = parse(shard, table, wanted.start(), limits);
        KeyPrefix to = parse(shard, table, wanted.end(), limits);
        String advice = KeyRanges.whyUnfit(table.key(), from, to);
        if (advice != null) {
            throw new ArchiveRefusal("this range of " + table + " would miss rows. " + advice);
        }
        byte[] prefix = keyOf(shard, table, parse(shard, table, wanted.prefix(), limits));
        byte[] start = keyOf(shard, table, from);
        byte[] end = to == null ? StateKeys.after(prefix) : keyOf(shard, table, to);
        Comparator<byte[]> order = Arrays::compareUnsigned;
        var keys = new Range(
                Collections.max(List.of(prefix, start), order),
                Collections.min(List.of(StateKeys.after(prefix), end), order),
                Integer.MAX_VALUE,
                false);
        return new TablePart(shard, table, keys, limits);
    }

    private static byte[] keyOf(Shard shard, TableType table, @Nullable KeyPrefix start) {
        Encoder key = new Encoder().i64(shard.prefixOf(table));
        return (start == null ? key : key.raw(start.bytes())).toBytes();
    }

    private static @Nullable KeyPrefix parse(Shard shard, TableType table, @Nullable String json, Limits limits) {
        try {
            return json == null
                    ? null
                    : Arguments.convert(
                            shard,
                            limits,
                            Code.BAD_REQUEST,
                            () -> KeyPrefix.of(table.key(), json.getBytes(StandardCharsets.UTF_8)));
        } catch (Refusal e) {
            throw new ArchiveRefusal(json + " is not the JSON of a key of " + table + ": "
                    + e.failure().message());
        }
    }

    long prefix() {
        return shard.prefixOf(table);
    }

    boolean selects(byte[] key) {
        return Arrays.compareUnsigned(keys.from(), key) <= 0 && Arrays.compareUnsigned(key, keys.to()) < 0;
    }

    /** Whether a resharding has turned one of the two into the other, or into a part of it. */
    boolean isReshardedFrom(TablePart earlier) {
        int fewer = Math.min(shard.count(), earlier.shard.count());
        return shard.count() != earlier.shard.count()
                && shard.group() == earlier.shard.group()
                && shard.index() % fewer == earlier.shard.index() % fewer
                && table.identity().equals(earlier.table.identity());
    }

    /** The key that another part's row has here. */
    byte[] keyLike(byte[] other) {
        return new Encoder()
                .i64(prefix())
                .raw(other, Long.BYTES, other.length - Long.BYTES)
                .toBytes();
    }

    List<String> columns() {
        return Stream.concat(columnsOf("key", table.key().asValue()), columnsOf("value", table.value()))
                .toList();
    }

    private static Stream<String> columnsOf(String part, Codec type) {
        return type.fieldNames().isEmpty()
                ? Stream.of(part)
                : type.fieldNames().stream().map(field -> part + "." + field);
    }

    /** The JSON fields that name a row. */
    String nameOf(byte[] key) {
        var in = new Decoder(key, Long.BYTES, key.length - Long.BYTES);
        return "\"shard\":\"" + String.valueOf(JsonStringEncoder.getInstance().quoteAsString(shard.name()))
                + "\",\"key\":"
                + json("a key", () -> table.key().asValue().toJson(table.key().read(in)));
    }

    /** As a read would find it. */
    String jsonOf(byte[] key, byte[] value) {
        return jsonOfRow(key, () -> table.value().toJson(table.value().fromBytes(value)));
    }

    /** As it was stored, since a bad version's constructor would hide the very damage that it has done. */
    String storedJsonOf(byte[] key, byte[] value) {
        return jsonOfRow(key, () -> StoredJson.of(table.value(), value));
    }

    private String jsonOfRow(byte[] key, Supplier<byte[]> conversion) {
        try {
            return json("a row", conversion);
        } catch (ArchiveRefusal e) {
            throw new ArchiveRefusal(e.getMessage() + ". It is {" + nameOf(key) + "}");
        }
    }

    private String json(String what, Supplier<byte[]> conversion) {
        try {
            return new String(Arguments.convert(shard, limits, Code.SERVICE_ERROR, conversion), StandardCharsets.UTF_8);
        } catch (Refusal e) {
            throw new ArchiveRefusal(
                    what + " of " + table + " cannot be decoded: " + e.failure().message());
        }
    }
}
