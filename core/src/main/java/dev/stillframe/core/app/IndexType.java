package dev.stillframe.core.app;

import dev.stillframe.api.Context;
import dev.stillframe.api.Index;
import dev.stillframe.api.IndexRange;
import dev.stillframe.api.Table;
import dev.stillframe.core.app.ServiceMethod.Kind;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.Codecs;
import dev.stillframe.core.codec.KeyCodec;
import dev.stillframe.core.codec.RawKey;
import dev.stillframe.core.codec.TypeShape;
import dev.stillframe.core.codec.UnsupportedTypeException;
import dev.stillframe.core.sandbox.Fingerprints;
import dev.stillframe.core.sandbox.Fingerprints.Fingerprint;
import dev.stillframe.core.sandbox.Meter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An index that a service declares. It is two hidden tables and five hidden methods of that service, so to all that stores, copies,
 * lends, proves or calls, it is nothing new.
 *
 * <p>The invariant: in a shard whose {@link IndexFill} calls it whole, the entries are exactly those that the running release's function
 * gives for that shard's rows. Updates keep it so, and a release whose function differs on a stored row is not deployed.
 */
public final class IndexType {
    /** Between the names of a table and of its index. */
    public static final String SEPARATOR = "#";

    public static final String RENAME = "give the index a new name, and it is filled anew";

    /** An entry, and the bound just after it, must fit in a key of the state. */
    public static final int MOST_ENTRY_BYTES = 1000;

    private static final int MOST_SHOWN_BYTES = 200;
    private static final byte[] FILL_KEY = {0};
    private static final byte[] CIPHER_KEY = {1};

    /** The context of an update, as {@link #fillStep} uses it. */
    public interface Filler {
        /** Takes its shard's {@link IndexFill} so many rows further. */
        void fill(IndexType index, int rows);
    }

    final Index<?, ?, ?> declared;

    private final TableType table;
    private final KeyCodec key;
    private final @Nullable LocalKeys localKeys;
    private final TableType entries;
    private final TableType fills;
    private final ServiceMethod entriesRead;
    private final ServiceMethod rowRead;
    private final ServiceMethod rivalRead;
    private final ServiceMethod cipherRead;
    private final ServiceMethod fillStep;

    /** Of all the code that a row's entry depends on. */
    private Fingerprint fingerprint = Fingerprint.IN_DOUBT;

    /** Its tables have two places from {@code firstTable} on, and its reads take their numbers from {@code reads}. */
    IndexType(TableType table, Index<?, ?, ?> declared, int firstTable, IntSupplier reads)
            throws UnsupportedTypeException {
        Codecs codecs = table.service().program().codecs();
        Codec bytes = codecs.of(byte[].class);
        Codec number = codecs.of(Integer.class);
        this.declared = declared;
        this.table = table;
        this.key = codecs.keyOf(declared.keyType());
        RowOwner owner = table.owner();
        this.localKeys = declared.isLocal() && owner != null ? new LocalKeys(owner, declared.keyType(), key) : null;
        this.entries = hidden(firstTable, declared.toString(), Integer.class, number);
        this.fills = hidden(firstTable + 1, declared + SEPARATOR + "fill", byte[].class, bytes);
        var code = new IndexReads(this);
        this.entriesRead = hidden("entries", Kind.READ, reads.getAsInt(), bytes, bytes, code::entries);
        this.rowRead = hidden("row", Kind.READ, reads.getAsInt(), table.key().asValue(), table.value(), code::row);
        this.rivalRead = hidden("rival", Kind.READ, reads.getAsInt(), bytes, number, code::rival);
        this.cipherRead = hidden(
                "cipher",
                Kind.READ,
                reads.getAsInt(),
                number,
                bytes,
                (cx, _) -> Objects.requireNonNullElse(IndexReads.get(cx, fills, CIPHER_KEY), new byte[0]));
        this.fillStep = hidden("fill", Kind.UPDATE, 0, number, codecs.of(Void.class), (cx, rows) -> {
            ((Filler) cx).fill(this, (Integer) rows);
            return null;
        });
    }

    private TableType hidden(int place, String name, Class<?> valueType, Codec value) throws UnsupportedTypeException {
        Table<?, ?> own = Table.of(name, byte[].class, valueType).perShard();
        return new TableType(table.service(), place, own, new RawKey(), value, this);
    }

    private ServiceMethod hidden(
            String name,
            Kind kind,
            int number,
            Codec argument,
            Codec result,
            BiFunction<Context, Object, @Nullable Object> code)
            throws UnsupportedTypeException {
        return new ServiceMethod(table.service(), declared + SEPARATOR + name, kind, number, argument, result, code);
    }

    public TableType table() {
        return table;
    }

    /** Without its table's. */
    public String name() {
        return declared.name();
    }

    public KeyCodec key() {
        return key;
    }

    public boolean isUnique() {
        return declared.isUnique();
    }

    /** Whether two rows with one key always lie in one shard, or else each shard has an index of its own. */
    public boolean isLocal() {
        return declared.isLocal();
    }

    /** Whether only an atomic update may give a row a new key. */
    public boolean needsAtomicClaims() {
        return isUnique() && !isLocal() && table.service().isSharded();
    }

    /** The only shard that a scan must ask, if there is one. It runs in shard {@code own}, and these are the bytes of its bounds. */
    public OptionalInt onlyShardOf(IndexRange.Keys keys, byte[] low, byte @Nullable [] high, int own, int shards) {
        if (localKeys != null) {
            return localKeys.shardOf(keys, low, high, shards);
        }
        return isLocal() ? OptionalInt.of(own) : OptionalInt.empty();
    }

    /** Whether a shard keeps the row of {@link #cipherRead}. */
    public boolean hasCipherIn(int shard) {
        return shard == 0 || isLocal();
    }

    /** The table of its {@link IndexEntry}s, each of which lies in the shard of its row. */
    public TableType entries() {
        return entries;
    }

    /** The table of a shard's {@link IndexFill}, and of the row that {@link #cipherRead} gives. */
    public TableType fills() {
        return fills;
    }

    /** {@link IndexReads#entries}. */
    public ServiceMethod entriesRead() {
        return entriesRead;
    }

    /** {@link IndexReads#row}. */
    public ServiceMethod rowRead() {
        return rowRead;
    }

    /** {@link IndexReads#rival}. */
    public ServiceMethod rivalRead() {
        return rivalRead;
    }

    /** Gives the key of the index's {@link Cursors}. It is empty until an older index has been given one. */
    public ServiceMethod cipherRead() {
        return cipherRead;
    }

    /** The update that calls {@link Filler#fill} with its argument. */
    public ServiceMethod fillStep() {
        return fillStep;
    }

    List<ServiceMethod> methods() {
        return List.of(entriesRead, rowRead, rivalRead, cipherRead, fillStep);
    }

    /** The index that has the same entries in another version, if there is one. */
    public @Nullable IndexType counterpartIn(@Nullable Program other) {
        ServiceType service =
                other == null ? null : other.service(table.service().name());
        TableType same = service == null || service.rowsOf(table) == null ? null : service.rowsOf(entries);
        return same == null ? null : same.hiddenBy();
    }

    void takeFingerprint(Fingerprints jar) {
        fingerprint = jar.of(
                TypeShape.classesIn(table.key().asValue(), table.value(), key.asValue()),
                declared.function(),
                localKeys != null);
    }

    /** Whether only the stored rows can tell if it may follow another version: if it gives them the same entries, or has room for their keys. */
    boolean needsRowsTriedAfter(@Nullable Program other) {
        IndexType kept = counterpartIn(other);
        return kept == null ? isUnique() : !fingerprint.isSameAs(kept.fingerprint);
    }

    /**
     * The entry of a row, which is given as the state holds it. Null if it has none. This runs service code, and throws what that does.
     */
    @SuppressWarnings("unchecked")
    public @Nullable IndexEntry entryOf(byte[] row, byte[] value) {
        var function = (BiFunction<Object, @Nullable Object, @Nullable Object>) declared.function();
        Object rowKey = table.key().read(withoutPrefix(row));
        Object found = function.apply(rowKey, table.value().fromBytes(value));
        var out = new Encoder(row.length + 32);
        if (found != null) {
            key.write(found, out);
        }
        Meter.current().proceed();
        if (found == null) {
            return null;
        }
        if (localKeys != null && !localKeys.isOwnedBy(rowKey, out)) {
            Meter.current().proceed();
            throw new IllegalArgumentException(
                    this + " is local, but its function gives a key that does not begin with the row's shard key");
        }
        int split = out.size();
        if (out.raw(row, Long.BYTES, row.length - Long.BYTES).size() > MOST_ENTRY_BYTES) {
            throw new IllegalArgumentException(
                    "a key of " + this + " and its row's are together longer than " + MOST_ENTRY_BYTES + " bytes");
        }
        return new IndexEntry(out.toBytes(), split);
    }

    /** The same of a row that is stored. One that the function fails on is older than the index and has no entry, and can still be replaced. */
    public @Nullable IndexEntry entryOfStored(byte[] row, byte[] value) {
        return entryOr(row, value, _ -> null);
    }

    /** The same, which tells of a failure. */
    public @Nullable IndexEntry entryOfStored(byte[] row, byte[] value, Runnable failed) {
        return entryOr(row, value, _ -> {
            failed.run();
            return null;
        });
    }

    /** {@link #entryOf}, with a handler that is given whatever one in service code would catch. */
    public @Nullable IndexEntry entryOr(byte[] row, byte[] value, Function<Throwable, @Nullable IndexEntry> handler) {
        int frames = Meter.current().frames;
        try {
            return entryOf(row, value);
        } catch (Throwable thrown) {
            return handler.apply(Meter.caught(thrown, frames, 0));
        }
    }

    /** Decodes a row of {@link #entries}. */
    public IndexEntry readEntry(byte[] row, byte[] value) {
        return new IndexEntry(Arrays.copyOfRange(row, Long.BYTES, row.length), (Integer)
                Objects.requireNonNull(entries.value().fromBytes(value)));
    }

    /** Where the state holds a fill, if {@link #fills} has this prefix. */
    public static byte[] fillKey(long prefix) {
        return new Encoder().i64(prefix).raw(FILL_KEY).toBytes();
    }

    /** The same for the row of {@link #cipherRead}. */
    public static byte[] cipherKey(long prefix) {
        return new Encoder().i64(prefix).raw(CIPHER_KEY).toBytes();
    }

    public IndexFill readFill(byte @Nullable [] value) {
        return IndexFill.of(value == null ? null : (byte[]) fills.value().fromBytes(value));
    }

    public byte[] valueOf(IndexFill fill) {
        return fills.value().toBytes(fill.toBytes());
    }

    /** That of the shard in which a call runs. */
    IndexFill fillIn(Context cx) {
        return IndexFill.of((byte[]) IndexReads.get(cx, fills, FILL_KEY));
    }

    /** Names a row by its key in the state. Like the next two, this runs service code. */
    public String describeRow(byte[] row) {
        return "the row " + show(table.key(), withoutPrefix(row));
    }

    public String describeRowOf(IndexEntry entry) {
        return "the row " + show(table.key(), entry.rowKey());
    }

    public String describeKey(IndexEntry entry) {
        return "the key " + show(key, new Decoder(entry.keys(), 0, entry.split()));
    }

    private static String show(KeyCodec codec, Decoder bytes) {
        byte[] json = codec.asValue().toJsonWithin(codec.read(bytes), MOST_SHOWN_BYTES);
        return json == null ? "(too long to show)" : new String(json, StandardCharsets.UTF_8);
    }

    private static Decoder withoutPrefix(byte[] row) {
        return new Decoder(row, Long.BYTES, row.length - Long.BYTES);
    }

    @Override
    public String toString() {
        return table.service() + "." + declared;
    }
}
