package dev.stillframe.core.app;

import dev.stillframe.api.IndexRange;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.KeyCodec;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a local index of a table with a shard key. The invariant is that each begins with the shard key of its row. So all the entries
 * that begin with one shard key lie in one shard, in every layout, and no resharding can part equal keys or bring them together.
 */
final class LocalKeys {
    private final RowOwner owner;
    private final KeyCodec key;

    /** The name of the key's first component. Null if the key is the shard key itself. */
    private final @Nullable String first;

    /** @throws IllegalArgumentException if a key of this type cannot begin with the shard key */
    LocalKeys(RowOwner owner, Class<?> keyType, KeyCodec key) {
        RecordComponent[] components = keyType.isRecord() ? keyType.getRecordComponents() : new RecordComponent[0];
        this.owner = owner;
        this.key = key;
        if (boxed(keyType) == boxed(owner.type())) {
            this.first = null;
        } else if (components.length > 0 && boxed(components[0].getType()) == boxed(owner.type())) {
            this.first = components[0].getName();
        } else {
            throw new IllegalArgumentException("is local, and its table is sharded by " + owner
                    + ", so its own key must be a record that begins with that "
                    + owner.type().getSimpleName());
        }
    }

    private static Class<?> boxed(Class<?> type) {
        return MethodType.methodType(type).wrap().returnType();
    }

    /** Whether the bytes of an index's key begin with the shard key of a row. */
    boolean isOwnedBy(Object rowKey, Encoder indexKey) {
        return begins(indexKey.buffer(), indexKey.size(), prefixOf(owner.shardKeyOf(rowKey)));
    }

    /** The one shard that can have entries from {@code low} up to {@code high}, which are the bytes of these keys. */
    OptionalInt shardOf(IndexRange.Keys keys, byte[] low, byte @Nullable [] high, int shards) {
        Object shardKey = switch (keys) {
            case IndexRange.At at -> shardKeyIn(at.key());
            case IndexRange.Between between -> between.from() == null ? null : shardKeyIn(between.from());
            case IndexRange.Prefix prefix ->
                first == null || prefix.components().isEmpty()
                        ? null
                        : prefix.components().getFirst();
        };
        if (shardKey == null) {
            return OptionalInt.empty();
        }
        byte[] prefix = prefixOf(shardKey);
        byte[] end = IndexReads.after(prefix);
        boolean endsWithin = end == null || (high != null && Arrays.compareUnsigned(high, end) <= 0);
        return begins(low, low.length, prefix) && endsWithin
                ? OptionalInt.of(owner.shardOfOwner(shardKey, shards))
                : OptionalInt.empty();
    }

    private @Nullable Object shardKeyIn(Object indexKey) {
        return first == null ? indexKey : key.asValue().field(indexKey, first);
    }

    private byte[] prefixOf(@Nullable Object shardKey) {
        if (first == null || shardKey == null) {
            return key.toBytes(shardKey);
        }
        var out = new Encoder(24);
        key.writePrefix(new Object[] {shardKey}, out);
        return out.toBytes();
    }

    private static boolean begins(byte[] bytes, int length, byte[] prefix) {
        return length >= prefix.length && Arrays.equals(bytes, 0, prefix.length, prefix, 0, prefix.length);
    }
}
