package dev.stillframe.core.updates.block;

import dev.stillframe.api.Outcome;
import dev.stillframe.api.Row;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.DeletedRecords;
import dev.stillframe.core.codec.DeletedRecords.Encoded;
import dev.stillframe.core.codec.UnknownFields;
import dev.stillframe.core.group.catalog.Invocation;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.catalog.RolledBackFields;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.call.Result;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Keeps, in all that one run of an update stores or sends, the fields that only other versions of its application know. */
final class KeptFields {
    private final UnknownFields unknown = new UnknownFields();

    /** The types of the rows that the run has deleted and not put back, by their keys. */
    private final Map<byte[], Codec> deleted = new TreeMap<>(Arrays::compareUnsigned);

    /** What the run has sent, or put where no row was. */
    private final List<Encoded> placed = new ArrayList<>();

    private final Rows state;
    private final Release release;

    /** Under cluster version 2 they are dropped, since replicas of 0.2.0 reproduce the block. */
    private final boolean keeping;

    KeptFields(Task task, Rows state, boolean keeping) {
        Invocation call = task.invocation();
        this.state = state;
        this.release = call.shard().placement().release();
        this.keeping = keeping;
        if (task.letter() != null) {
            unknown.noteMessage(
                    call.method().argument(), call.argument(), task.letter().argument());
            if (task.outcome() instanceof Outcome.Done<?> done
                    && task.letter().reply() instanceof Result.Value(byte[] reply)) {
                unknown.noteMessage(call.method().reply(), done.value(), reply);
            }
        }
    }

    boolean appliesTo(Codec codec) {
        return keeping && UnknownFields.canBeIn(codec);
    }

    void noteDelete(TableType table, byte[] key) {
        if (appliesTo(table.value())) {
            deleted.put(key, table.value());
        }
    }

    /** The row whose place a put takes. Deleting it first erases only the fields that were removed on purpose. */
    byte @Nullable [] replacedAt(byte[] key, Transaction transaction) {
        boolean putBack = deleted.remove(key) != null;
        return putBack && RolledBackFields.exist(state, release) ? state.get(key) : transaction.peek(key);
    }

    /** Whether the run may have moved a row without a field that a rollback has hidden. */
    boolean mayHaveMovedWithout() {
        if (deleted.isEmpty() || placed.isEmpty() || !RolledBackFields.exist(state, release)) {
            return false;
        }
        List<Encoded> rows = new ArrayList<>();
        deleted.forEach((key, codec) -> {
            byte[] bytes = state.get(key);
            if (bytes != null) {
                rows.add(new Encoded(codec, bytes));
            }
        });
        return RolledBackFields.includeAny(state, release, DeletedRecords.doubtful(rows, placed));
    }

    @Nullable
    Object readRow(TableType table, byte[] bytes) {
        Object value = table.value().fromBytes(bytes);
        unknown.noteRow(table.value(), value, bytes);
        return value;
    }

    List<Row<Object, Object>> noteRows(TableType table, List<Row<Object, Object>> rows, List<Entry> stored) {
        for (int i = 0; i < rows.size(); i++) {
            unknown.noteRow(table.value(), rows.get(i).value(), stored.get(i).value());
        }
        return rows;
    }

    @Nullable
    Object readAnswer(Codec codec, byte[] bytes) {
        Object value = codec.fromBytes(bytes);
        unknown.noteMessage(codec, value, bytes);
        return value;
    }

    /** The bytes to store in the place of a row, if any. Null if they might lack a field that a rollback has hidden. */
    byte @Nullable [] restore(Codec codec, @Nullable Object value, byte[] bytes, byte @Nullable [] replaced) {
        if (!appliesTo(codec)) {
            return bytes;
        }
        UnknownFields.Restored restored = unknown.restore(codec, value, bytes, replaced);
        if (replaced == null) {
            placed.add(new Encoded(codec, restored.bytes()));
        }
        return !restored.doubtful().isEmpty() && RolledBackFields.includeAny(state, release, restored.doubtful())
                ? null
                : restored.bytes();
    }
}
