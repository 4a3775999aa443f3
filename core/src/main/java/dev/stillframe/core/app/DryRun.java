package dev.stillframe.core.app;

import dev.stillframe.api.Context;
import dev.stillframe.api.Pending;
import dev.stillframe.api.ReadMethod;
import dev.stillframe.api.Rejected;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.BadValueException;
import dev.stillframe.core.codec.Document;
import dev.stillframe.core.codec.JsonParts;
import dev.stillframe.core.sandbox.Meter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Says what {@link RowChange}s would do, each by itself, at one frame. */
public final class DryRun {
    /** The outcome of one that no row would take. */
    public static final String INVALID = "invalid";

    /** That of one whose unique key another row has, as when it is made. */
    public static final String KEY_TAKEN = "key_taken";

    /** The member that has the field's value, if the row's constructor would not leave it the wanted one. */
    public static final String BECOMES = "becomes";

    private DryRun() {}

    /** An array of outcomes for an array of changes. */
    static Document ofAll(Context cx, TableType table, Document changes, ReadMethod<RowChange, Document> look) {
        List<Pending<Document>> outcomes = new ArrayList<>();
        int frames = Meter.current().frames;
        Meter.charge(changes.json().length, changes.json().length);
        for (byte[] json : elementsOf(changes)) {
            try {
                var change = new RowChange(table, json);
                outcomes.add(cx.askShard(shardOf(change, cx), look, change));
            } catch (BadValueException thrown) {
                var _ = Meter.caught(thrown, frames, 0);
                Document invalid = outcome(new LinkedHashMap<>(), INVALID, thrown.getMessage());
                outcomes.add(() -> invalid);
            }
            Meter.current().proceed();
        }
        List<byte[]> all = new ArrayList<>();
        for (Pending<Document> outcome : outcomes) {
            Document answer = outcome.get();
            Meter.current().proceed();
            all.add(answer.json());
        }
        return new Document.Text(JsonParts.arrayOf(all));
    }

    private static List<byte[]> elementsOf(Document changes) {
        try {
            return JsonParts.elementsOf(changes.json());
        } catch (BadValueException e) {
            throw new Rejected("bad_change", String.valueOf(e.getMessage()));
        }
    }

    private static int shardOf(RowChange change, Context cx) {
        ServiceType service = change.table.service();
        OptionalLong hash = change.shardHash();
        return hash.isPresent()
                ? service.shardOf(hash.getAsLong(), ((RowScan.Scanner) cx).shardCount())
                : RowQuery.requireShard(change.shard == null ? 0 : change.shard, service, cx);
    }

    /** In the row's shard. It names the row and the field in one spelling, so that two changes of them can be found. */
    static Document ofOne(Context cx, RowChange change) {
        Map<String, byte[]> names = new LinkedHashMap<>();
        names.put("shard", JsonParts.quoted(RowQuery.nameOf(change.table.service(), cx.shard())));
        names.put("key", change.table.key().asValue().toJson(change.key));
        names.put("field", JsonParts.quoted(change.fieldName));
        int frames = Meter.current().frames;
        try {
            RowChange.Effect effect = change.effectIn(cx);
            if (effect != null) {
                change.table.indexes().forEach(index -> requireRoom(cx, index, change.key, effect));
            }
            byte[] becomes =
                    change.departureIn(effect == null ? IndexReads.get(cx, change.table, change.key) : effect.after());
            if (becomes != null) {
                names.put(BECOMES, becomes);
            }
            return outcome(names, effect == null ? RowChange.UNCHANGED : RowChange.CHANGED, null);
        } catch (Rejected rejected) {
            var _ = Meter.caught(rejected, frames, 0);
            return outcome(names, rejected.code().isEmpty() ? "rejected" : rejected.code(), rejected.getMessage());
        }
    }

    private static void requireRoom(Context cx, IndexType index, Object key, RowChange.Effect effect) {
        TableType table = index.table();
        if (effect.after() == null) {
            return;
        }
        byte[] row = new Encoder().i64(0).raw(table.key().toBytes(key)).toBytes();
        IndexEntry wanted = index.entryOr(row, table.value().toBytes(effect.after()), thrown -> {
            throw new Rejected("bad_change", "the function of " + index + " fails: " + ServiceMethod.describe(thrown));
        });
        IndexEntry held = effect.before() == null
                ? null
                : index.entryOfStored(row, table.value().toBytes(effect.before()));
        if (wanted != null
                && index.isUnique()
                && !wanted.equals(held)
                && ((RowScan.Scanner) cx).isTaken(index, wanted)) {
            throw new Rejected(KEY_TAKEN, "this key of " + index + " is taken");
        }
    }

    private static Document outcome(Map<String, byte[]> members, String outcome, @Nullable String message) {
        members.put("outcome", JsonParts.quoted(outcome));
        if (message != null) {
            members.put("message", JsonParts.quoted(message));
        }
        return new Document.Text(JsonParts.objectOf(members));
    }
}
