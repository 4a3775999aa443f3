package dev.stillframe.core.app;

import static dev.stillframe.core.codec.JsonMembers.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.api.Context;
import dev.stillframe.api.Rejected;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.Document;
import dev.stillframe.core.codec.JsonMembers;
import dev.stillframe.core.codec.KeyPrefix;
import dev.stillframe.core.codec.NamedField;
import dev.stillframe.core.sandbox.Meter;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * An admin's change of one row, or of one field of it.
 *
 * <p>The invariant: it writes only if the row or the field has the value that it expects, and writes no other field. A row that is
 * already as wanted is left alone, so a change may be repeated.
 */
public final class RowChange implements Document {
    public static final String CHANGED = "changed";
    public static final String UNCHANGED = "unchanged";

    /** The code of its rejection if the row has neither the expected value nor the wanted one. */
    public static final String DIFFERS = "row_differs";

    private static final List<String> MEMBERS =
            List.of("key", "shard", "field", "value", "delete", "was", "force", "by");
    private static final int MOST_SHOWN_CHARS = 300;

    /** Null stands for no row. */
    record Effect(@Nullable Object before, @Nullable Object after) {}

    final TableType table;
    final Object key;
    final String fieldName;

    /** Null unless each of several shards keeps the table for itself. */
    final @Nullable Integer shard;

    private final byte[] json;
    private final NamedField field;
    private final @Nullable Object value;
    private final @Nullable Object was;
    private final boolean forced;

    /** This runs records' constructors. */
    RowChange(TableType table, byte[] json) {
        var given = new JsonMembers(json, MEMBERS);
        require(given.has("key"), "a change needs a key");
        this.table = table;
        this.json = json;
        this.key = Objects.requireNonNull(given.read("key", text -> KeyPrefix.wholeOf(table.key(), text)));
        this.fieldName = Objects.requireNonNullElse(given.text("field"), "");
        this.field = new NamedField(table.value(), fieldName);
        this.shard = table.isKeptByEachShard() ? RowQuery.shardIn(given, table) : null;
        this.forced = given.flag("force");
        var _ = given.text("by");
        boolean deletes = given.flag("delete");
        require(deletes != given.has("value"), deletes ? "a deletion takes no value" : "a change needs a value");
        require(!deletes || field.isWhole(), "only a whole row can be deleted. To empty a field, put null in it");
        require(!forced || !given.has("was"), "a change that is forced expects no value: leave out was, or force");
        require(
                forced || given.has("was") || (field.isWhole() && !deletes),
                "say which value it must have now, with was or --if-was, or else force the change");
        require(
                shard != null || !table.isKeptByEachShard(),
                "each shard keeps " + table + " for itself, so name a shard, such as " + table.service() + "-0");
        this.value = given.read("value", field.codec()::fromJson);
        this.was =
                given.read("was", text -> isNoRow(text) ? null : field.codec().fromJson(text));
        require(deletes || value != null || !field.isWhole(), "a row's value cannot be null: delete the row");
    }

    private boolean isNoRow(byte[] text) {
        return field.isWhole() && Arrays.equals(text, "null".getBytes(UTF_8));
    }

    @Override
    public byte[] json() {
        return json;
    }

    OptionalLong shardHash() {
        RowOwner owner = table.owner();
        return owner == null ? OptionalLong.empty() : OptionalLong.of(owner.hashOf(key));
    }

    @SuppressWarnings("unchecked")
    String make(Update cx) {
        if (shard != null && shard != cx.shard()) {
            throw new Rejected("bad_change", "this change names another shard than the one that it was sent to");
        }
        Effect effect = effectIn(cx);
        if (effect == null) {
            return UNCHANGED;
        }
        var declared = (Table<Object, Object>) table.declared;
        if (effect.after() == null) {
            cx.delete(declared, key);
        } else {
            cx.put(declared, key, effect.after());
        }
        return CHANGED;
    }

    /**
     * Null if the row is as wanted.
     *
     * @throws Rejected if it may not be changed
     */
    @Nullable
    Effect effectIn(Context cx) {
        Object before = IndexReads.get(cx, table, key);
        if (!field.isIn(before)) {
            throw new Rejected(
                    DIFFERS, before == null ? "there is no such row" : "what holds " + fieldName + " is null");
        }
        boolean expected =
                forced || (field.isWhole() ? areAlike(before, was) : lookAlike(field.codec(), field.in(before), was));
        Object after = replacedIn(before, expected);
        if (expected ? areEqual(table.value(), before, after) : areAlike(before, after)) {
            return null;
        }
        if (!expected) {
            throw differs(before);
        }
        return new Effect(before, after);
    }

    /** The JSON of what the field holds in a row, or null if that is the wanted value. A constructor may make another of it. */
    byte @Nullable [] departureIn(@Nullable Object row) {
        if (field.isWhole() || !field.isIn(row)) {
            return field.isWhole() ? null : "null".getBytes(UTF_8);
        }
        return lookAlike(field.codec(), field.in(row), value)
                ? null
                : field.codec().toJson(field.in(row));
    }

    private @Nullable Object replacedIn(@Nullable Object before, boolean expected) {
        int frames = Meter.current().frames;
        try {
            return field.replacedIn(before, value);
        } catch (RuntimeException thrown) {
            String reason = ServiceMethod.describe(Meter.caught(thrown, frames, 0));
            throw expected
                    ? new Rejected("bad_change", "the row's constructor refuses it: " + reason)
                    : differs(before);
        }
    }

    private Rejected differs(@Nullable Object row) {
        if (row == null) {
            return new Rejected(DIFFERS, "there is no such row");
        }
        String now = new String(field.codec().toJson(field.in(row)), UTF_8);
        return new Rejected(
                DIFFERS,
                (field.isWhole() ? was == null ? "the row exists, and is " : "the row is " : fieldName + " is ")
                        + (now.length() > MOST_SHOWN_CHARS ? now.substring(0, MOST_SHOWN_CHARS) + "..." : now));
    }

    /** Of rows, where null stands for none. */
    private boolean areAlike(@Nullable Object one, @Nullable Object other) {
        return (one == null) == (other == null) && lookAlike(table.value(), one, other);
    }

    /** An admin can tell values only by their JSON, in which a null {@code Optional} is as an empty one. */
    private static boolean lookAlike(Codec codec, @Nullable Object one, @Nullable Object other) {
        return areEqual(codec, one, other) || Arrays.equals(codec.toJson(one), codec.toJson(other));
    }

    /** A record's own {@code equals} may call different values equal, and an array's calls equal ones different. */
    private static boolean areEqual(Codec codec, @Nullable Object one, @Nullable Object other) {
        return (one == null || other == null) ? one == other : Arrays.equals(codec.toBytes(one), codec.toBytes(other));
    }
}
