package dev.stillframe.core.app;

import dev.stillframe.api.Table;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.KeyCodec;
import dev.stillframe.core.codec.TypeShape;
import dev.stillframe.core.codec.UnsupportedTypeException;
import dev.stillframe.core.sandbox.Fingerprints;
import dev.stillframe.core.sandbox.Fingerprints.Fingerprint;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table that a service declares. Its name identifies it across versions of the application; its index does not. */
public final class TableType {
    /** As {@link ServiceMethod#compiled}. */
    public @Nullable Object compiled;

    final Table<?, ?> declared;
    private final ServiceType service;
    private final int index;
    private final String name;
    private final KeyCodec key;
    private final Codec value;
    private final @Nullable RowOwner owner;
    private final @Nullable RowExpiry expiry;
    private final @Nullable IndexType hiddenBy;
    private List<IndexType> indexes = List.of();
    private @Nullable ServiceMethod gapRead;

    /** Of the code that builds its keys and values. */
    private Fingerprint reading = Fingerprint.IN_DOUBT;

    TableType(
            ServiceType service,
            int index,
            Table<?, ?> declared,
            KeyCodec key,
            Codec value,
            @Nullable IndexType hiddenBy)
            throws UnsupportedTypeException {
        this.hiddenBy = hiddenBy;
        this.service = service;
        this.index = index;
        this.declared = declared;
        this.name = declared.name();
        this.key = key;
        this.value = value;
        this.owner = RowOwner.of(this);
        this.expiry = RowExpiry.of(declared, value);
    }

    public String name() {
        return name;
    }

    public ServiceType service() {
        return service;
    }

    /** Its place in {@link ServiceType#tables()}. */
    public int index() {
        return index;
    }

    public KeyCodec key() {
        return key;
    }

    public Codec value() {
        return value;
    }

    /** Null unless it declares a shard key, in a sharded service. */
    public @Nullable RowOwner owner() {
        return owner;
    }

    public List<IndexType> indexes() {
        return indexes;
    }

    /** An index points back at its table, so it arrives after it. */
    void add(IndexType added) {
        indexes = Stream.concat(indexes.stream(), Stream.of(added)).toList();
    }

    /** Once it has its indexes. */
    void takeFingerprints(Fingerprints jar) {
        reading = jar.of(TypeShape.classesIn(key.asValue(), value));
        indexes.forEach(each -> each.takeFingerprint(jar));
    }

    /** Its {@link GapRead}. Null unless it has an {@link #owner}. */
    public @Nullable ServiceMethod gapRead() {
        return gapRead;
    }

    void addGapRead(int number) throws UnsupportedTypeException {
        gapRead = GapRead.of(this, number);
    }

    /** The index that it is a part of. Null for a table that the service declares. */
    public @Nullable IndexType hiddenBy() {
        return hiddenBy;
    }

    /** Null unless its rows expire. */
    public @Nullable RowExpiry expiry() {
        return expiry;
    }

    /** The most for its rows in one shard, or {@link Long#MAX_VALUE}. */
    public long limitBytes() {
        return declared.limitBytes();
    }

    /** Whether its service has shards, and it says nothing of where its rows belong. No such jar is deployed, but one may be stored. */
    public boolean isUndeclared() {
        return service.isSharded() && owner == null && !declared.isPerShard();
    }

    /** Whether several shards may each have a row with one key. */
    public boolean isKeptByEachShard() {
        return service.isSharded() && owner == null;
    }

    /** Where its rows lie: a later table that has its name and other types must not find them. */
    public String identity() {
        return name + ":" + key.layout() + ":" + value.layout();
    }

    /** Whether a row that another version reads or has left could be unreadable, indexed otherwise or due sooner, although both are compatible. */
    public boolean mayRefuseRowsOf(@Nullable Program other) {
        if (hiddenBy != null) {
            return false;
        }
        TableType old = counterpartIn(other);
        return old == null
                || mayMisplaceRowsOf(other)
                || indexes.stream().anyMatch(each -> each.needsRowsTriedAfter(other))
                || (expiry != null && expiry.mayPrecede(old.expiry))
                || !key.cannotRead(old.key).isEmpty()
                || mayReadOtherwiseThan(old);
    }

    private boolean mayReadOtherwiseThan(TableType old) {
        Program program = service.program();
        boolean readsAlike = reading.isSameAs(old.reading)
                && value.cannotRead(old.value).isEmpty()
                && TypeShape.of(value).equals(TypeShape.of(old.value));
        return !readsAlike && (program.evolution().mayRefuse(key) || program.mayRefuse(value, old.value));
    }

    /** Whether rows that another version has stored may lie in shards that do not own them. */
    public boolean mayMisplaceRowsOf(@Nullable Program other) {
        TableType old = counterpartIn(other);
        return hiddenBy == null && owner != null && (old == null || !owner.isDeclaredAs(old.owner));
    }

    private @Nullable TableType counterpartIn(@Nullable Program other) {
        ServiceType namesake = other == null ? null : other.service(service.name());
        return namesake == null ? null : namesake.rowsOf(this);
    }

    @Override
    public String toString() {
        return service + "." + name;
    }
}
