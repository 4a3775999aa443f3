package dev.stillframe.core.app;

import dev.stillframe.core.codec.Codecs;
import dev.stillframe.core.codec.KeyBounds;
import dev.stillframe.core.codec.KeyCodec;
import dev.stillframe.core.codec.UnsupportedTypeException;
import java.lang.reflect.RecordComponent;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The shard key that a table declares. It is always part of the table's key, so a row cannot change owners, and two owners'
 * rows never have one key, whichever shards they share. What takes a key runs its record's accessors.
 */
public final class RowOwner {
    private static final String BELONGS_IN = " belongs in ";
    private static final int MOST_SHOWN_BYTES = 200;
    private static final Set<Class<?>> WHOLE_NUMBERS =
            Set.of(byte.class, short.class, int.class, long.class, Byte.class, Short.class, Integer.class, Long.class);

    private final TableType table;

    /** Empty for the whole key. */
    private final String field;

    private final Class<?> type;
    private final KeyCodec codec;

    private RowOwner(TableType table, String field, Class<?> type, Codecs codecs) throws UnsupportedTypeException {
        this.table = table;
        this.field = field;
        this.type = type;
        this.codec = codecs.keyOf(type);
    }

    /**
     * Null if the table declares no shard key, or its service has no shards.
     *
     * @throws IllegalArgumentException if its key has no such field
     */
    static @Nullable RowOwner of(TableType table) throws UnsupportedTypeException {
        return of(table, table.declared.shardKey().orElse(null));
    }

    /** Whether a table's key has this {@link #field}. */
    public static boolean isPossible(TableType table, String field) {
        return field.isEmpty()
                || fieldsOf(table.declared.keyType()).stream()
                        .anyMatch(each -> each.getName().equals(field));
    }

    /** The shard key that another version has declared for the same rows. */
    public static @Nullable RowOwner formerly(TableType table, String field) {
        try {
            return of(table, field);
        } catch (UnsupportedTypeException e) {
            throw new IllegalStateException("each field of a key is a key", e);
        }
    }

    private static @Nullable RowOwner of(TableType table, @Nullable String field) throws UnsupportedTypeException {
        if (field == null) {
            return null;
        }
        Class<?> type = field.isEmpty() ? table.declared.keyType() : typeOf(field, table.declared.keyType());
        return table.service().isSharded()
                ? new RowOwner(table, field, type, table.service().program().codecs())
                : null;
    }

    private static Class<?> typeOf(String field, Class<?> key) {
        List<RecordComponent> fields = fieldsOf(key);
        return fields.stream()
                .filter(each -> each.getName().equals(field))
                .findAny()
                .orElseThrow(() -> new IllegalArgumentException("is sharded by " + field + ", but its key, "
                        + key.getSimpleName() + ", has no such field. Put the shard key in the table's key, "
                        + (fields.isEmpty()
                                ? "or use shardedByKey() if it is the whole key"
                                : "or name one of "
                                        + fields.stream()
                                                .map(RecordComponent::getName)
                                                .toList())))
                .getType();
    }

    /** @throws IllegalArgumentException if the service's methods declare other shard keys than this */
    void requireAgreement(List<Signature> methods) {
        List<Class<?>> types = methods.stream()
                .<Class<?>>map(Signature::keyType)
                .filter(Objects::nonNull)
                .toList();
        if (!types.isEmpty() && types.stream().noneMatch(key -> hashedAs(key) == hashedAs(type))) {
            throw new IllegalArgumentException("is sharded by " + this + ", of type " + type.getSimpleName()
                    + ", but no method has a @ShardKey of that type, so none would find its rows");
        }
        // Stored rows cannot show this mistake if the wrong field has few values, which may all pick the right shards.
        List<String> names = methods.stream()
                .map(Signature::keyComponent)
                .filter(Objects::nonNull)
                .map(RecordComponent::getName)
                .toList();
        for (RecordComponent other : fieldsOf(table.declared.keyType())) {
            if (!field.isEmpty()
                    && !names.contains(field)
                    && names.contains(other.getName())
                    && hashedAs(other.getType()) == hashedAs(type)) {
                throw new IllegalArgumentException("is sharded by " + this + ", but the service's methods mark "
                        + other.getName() + " as their @ShardKey. Declare that, or mark a component named " + field
                        + " in a method that writes the table");
            }
        }
    }

    private static List<RecordComponent> fieldsOf(Class<?> key) {
        return key.isRecord() ? Arrays.asList(key.getRecordComponents()) : List.of();
    }

    private static Class<?> hashedAs(Class<?> type) {
        if (type.isRecord()) {
            RecordComponent[] fields = type.getRecordComponents();
            return fields.length == 1 ? hashedAs(fields[0].getType()) : Record.class;
        }
        Class<?> boxed = type == char.class ? Character.class : type == boolean.class ? Boolean.class : type;
        return WHOLE_NUMBERS.contains(type) ? Long.class : boxed;
    }

    public long hashOf(Object key) {
        return codec.shardHash(shardKeyOf(key));
    }

    @Nullable
    Object shardKeyOf(Object key) {
        return field.isEmpty() ? key : table.key().asValue().field(key, field);
    }

    Class<?> type() {
        return type;
    }

    /** Which of so many shards has a shard key's rows. */
    int shardOfOwner(@Nullable Object shardKey, int shards) {
        return table.service().shardOf(codec.shardHash(shardKey), shards);
    }

    /** Which of so many shards a row belongs in. */
    public int shardOf(Object key, int shards) {
        return table.service().shardOf(hashOf(key), shards);
    }

    /**
     * Why an update may not write a row, or null if it may. One with a shard key may write only that key's rows, since
     * another key shares its shard by chance, and only until the next split.
     */
    public @Nullable String whyNotWritten(Object key, OptionalLong updateKeyHash, int shard, int shards) {
        if (updateKeyHash.isEmpty()) {
            return whyNotIn(key, shard, shards);
        }
        return updateKeyHash.getAsLong() == hashOf(key)
                ? whyNotIn(key, updateKeyHash.getAsLong(), shard, shards)
                : describe(key) + " has another shard key than this update, since the table is sharded by " + this;
    }

    /** Null if the row belongs in that shard. */
    public @Nullable String whyNotIn(Object key, int shard, int shards) {
        return whyNotIn(key, hashOf(key), shard, shards);
    }

    /** The same of all the rows whose keys have these leading components. */
    public @Nullable String whyNotAllPrefixedIn(Object[] leading, int shard, int shards) {
        OptionalLong hash = table.key().shardHashFixedBy(leading, field);
        if (hash.isEmpty()) {
            return "the rows with this prefix" + lieEverywhere();
        }
        return table.service().shardOf(hash.getAsLong(), shards) == shard
                ? null
                : "this prefix of " + table + belongsElsewhere(hash.getAsLong(), shard, shards);
    }

    /** The same of all the rows that a range has room for. They must have one shard key, since others share a shard by chance. */
    public @Nullable String whyNotAllIn(KeyBounds range, int shard, int shards) {
        Object bound = range.boundThatFixes(field, table.key());
        if (bound == null) {
            return "the rows in this range" + lieEverywhere();
        }
        String elsewhere = whyNotIn(bound, shard, shards);
        return elsewhere == null ? null : "at the scan's bound, " + elsewhere;
    }

    private String lieEverywhere() {
        return " of " + table + " may lie in any shard, since the table is sharded by " + this;
    }

    private @Nullable String whyNotIn(Object key, long hash, int shard, int shards) {
        return table.service().shardOf(hash, shards) == shard
                ? null
                : describe(key) + belongsElsewhere(hash, shard, shards);
    }

    /** Whether a failure's message says that a row which was sought in one shard belongs in another. */
    public static boolean sendsOn(String failure, String from, String to) {
        return failure.contains(BELONGS_IN + to + ", not in " + from + ",");
    }

    private String belongsElsewhere(long hash, int shard, int shards) {
        ServiceType service = table.service();
        return BELONGS_IN + service + "-" + service.shardOf(hash, shards) + ", not in " + service + "-" + shard
                + ", since the table is sharded by " + this;
    }

    /** Empty for the whole key. */
    public String field() {
        return field;
    }

    public boolean isDeclaredAs(@Nullable RowOwner other) {
        return other != null && field.equals(other.field);
    }

    private String describe(Object key) {
        byte[] json = table.key().asValue().toJsonWithin(key, MOST_SHOWN_BYTES);
        return (json == null ? "a row" : "the row " + new String(json, StandardCharsets.UTF_8)) + " of " + table;
    }

    @Override
    public String toString() {
        return field.isEmpty() ? "its key" : "its key's " + field;
    }
}
