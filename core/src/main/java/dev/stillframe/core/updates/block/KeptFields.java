package dev.stillframe.core.updates.block;

import dev.stillframe.api.Outcome;
import dev.stillframe.api.Row;
import dev.stillframe.core.across.message.Letter;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.HiddenValues;
import dev.stillframe.core.codec.UnknownFields;
import dev.stillframe.core.codec.UnknownFields.Source;
import dev.stillframe.core.group.catalog.Invocation;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.catalog.RolledBackFields;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.call.Result;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Keeps, in all that one run of an update stores or sends, the fields that only other versions of its application know. */
final class KeptFields {
    private record Deleted(TableType table, byte @Nullable [] row) {}

    private final UnknownFields unknown = new UnknownFields();

    private final HiddenValues hidden = new HiddenValues();

    /** The rows that the run has deleted and not put back, by their keys. */
    private final Map<byte[], Deleted> deleted = new TreeMap<>(Arrays::compareUnsigned);

    /** The keys of the rows that the run has read, while it is guarding. */
    private final Set<byte[]> seen = new TreeSet<>(Arrays::compareUnsigned);

    private final Transaction transaction;
    private final Rows state;
    private final Release release;

    /** Under cluster version 2 they are dropped, since replicas of 0.2.0 reproduce the block. */
    private final boolean keeping;

    /** Whether a rollback has hidden fields, none of which may be lost. */
    private final boolean guarding;

    KeptFields(Task task, Transaction transaction, boolean keeping) {
        Invocation call = task.invocation();
        this.transaction = transaction;
        this.state = transaction.base();
        this.release = call.shard().placement().release();
        this.keeping = keeping;
        this.guarding = keeping && RolledBackFields.exist(state, release);
        if (task.letter() != null) {
            boolean own = guarding && task.letter().maker() == fingerprint();
            noteLetter(
                    call.method().argument(),
                    call.argument(),
                    task.letter().argument(),
                    own && task.letter().reply() == null);
            if (task.outcome() instanceof Outcome.Done<?> done
                    && task.letter().reply() instanceof Result.Value(byte[] reply)) {
                noteLetter(call.method().reply(), done.value(), reply, own);
            }
        }
    }

    boolean appliesTo(Codec codec) {
        return keeping && UnknownFields.canBeIn(codec);
    }

    /** Before the transaction deletes it. */
    void noteDelete(TableType table, byte[] key) {
        if (guarding && appliesTo(table.value())) {
            hidden.take(table.value(), transaction.peek(key));
            deleted.putIfAbsent(key, new Deleted(table, transaction.peek(key)));
        }
    }

    /** The row whose place a put is about to take. Deleting it first erases only the fields that were removed on purpose. */
    byte @Nullable [] replacedAt(TableType table, byte[] key) {
        byte[] row = transaction.peek(key);
        if (guarding) {
            hidden.take(table.value(), row);
            hidden.writesTo(table.name(), key, seen.contains(key));
        }
        return deleted.remove(key) != null ? state.get(key) : row;
    }

    /** Whether the run may have made a record anew without a field that a rollback has hidden. */
    boolean mayHaveLostOne() {
        deleted.forEach((key, gone) -> {
            hidden.writesTo(gone.table().name(), key, true);
            hidden.replace(gone.table().value(), gone.row(), null);
        });
        return guarding && RolledBackFields.includeAny(state, release, hidden.doubtfulTags());
    }

    @Nullable
    Object readRow(TableType table, byte[] key, byte[] bytes) {
        Object value = table.value().fromBytes(bytes);
        noteRow(table, key, value, bytes);
        return value;
    }

    List<Row<Object, Object>> noteRows(TableType table, List<Row<Object, Object>> rows, List<Entry> stored) {
        for (int i = 0; i < rows.size(); i++) {
            noteRow(
                    table,
                    stored.get(i).key(),
                    rows.get(i).value(),
                    stored.get(i).value());
        }
        return rows;
    }

    @Nullable
    Object readAnswer(Codec codec, byte[] bytes) {
        Object value = codec.fromBytes(bytes);
        unknown.note(codec, value, bytes, Source.MADE);
        return value;
    }

    /** The bytes to send, or to store in the place of a row, if any. */
    byte[] restore(Codec codec, @Nullable Object value, byte[] bytes, byte @Nullable [] replaced) {
        if (!appliesTo(codec)) {
            return bytes;
        }
        byte[] whole = unknown.restore(codec, value, bytes, replaced, guarding ? hidden : null);
        if (guarding) {
            hidden.leave(codec, whole);
            hidden.replace(codec, replaced, whole);
        }
        return whole;
    }

    /** The {@link Letter#maker} of the value that was just restored. */
    long makerOf(Codec codec) {
        return guarding && appliesTo(codec) && unknown.wereAllMade() ? fingerprint() : Letter.ANY_MAKER;
    }

    /** The first 8 bytes of the release's version, and never {@link Letter#ANY_MAKER}. */
    private long fingerprint() {
        return HexFormat.fromHexDigitsToLong(release.version(), 0, 16) | 1;
    }

    private void noteRow(TableType table, byte[] key, @Nullable Object value, byte[] bytes) {
        Codec codec = table.value();
        unknown.note(codec, value, bytes, Source.ROW);
        if (guarding && appliesTo(codec)) {
            seen.add(key);
            hidden.read(table.name(), key, codec, bytes);
        }
    }

    private void noteLetter(Codec codec, @Nullable Object value, byte[] bytes, boolean madeByThisRelease) {
        unknown.note(codec, value, bytes, guarding && !madeByThisRelease ? Source.ANY_VERSION : Source.MADE);
        if (guarding) {
            hidden.receive(codec, bytes);
        }
    }
}
