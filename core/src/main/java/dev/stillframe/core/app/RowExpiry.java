package dev.stillframe.core.app;

import dev.stillframe.api.Table;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.FieldPath;
import dev.stillframe.core.codec.UnsupportedTypeException;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** When the rows of a table expire. It reads their bytes, and runs no service code. */
public final class RowExpiry {
    public static final long NEVER = Long.MAX_VALUE;

    /** Far beyond any clock, and small enough to add. */
    private static final long MOST_SECONDS = Long.MAX_VALUE / 4_000_000;

    private final String fieldName;
    private final FieldPath field;
    private final long lifetimeMicros;

    private RowExpiry(String fieldName, FieldPath field, long lifetimeMicros) {
        this.fieldName = fieldName;
        this.field = field;
        this.lifetimeMicros = lifetimeMicros;
    }

    /**
     * Null if the table declares none.
     *
     * @throws IllegalArgumentException if its value has no such field
     */
    static @Nullable RowExpiry of(Table<?, ?> table, Codec value) throws UnsupportedTypeException {
        Table.Expiry declared = table.expiry().orElse(null);
        if (declared == null) {
            return null;
        }
        FieldPath field = FieldPath.to(value, declared.field(), Instant.class);
        if (field == null) {
            throw new IllegalArgumentException("expires by " + declared.field() + ", so its value, "
                    + table.valueType().getSimpleName() + ", must be a record with an Instant of that name");
        }
        Duration lifetime = declared.lifetime();
        return new RowExpiry(declared.field(), field, microsOf(lifetime.toSeconds(), lifetime.toNanosPart()));
    }

    /** What another version has {@linkplain #write written}, for this version's rows. Null if those lack its field. */
    public static @Nullable RowExpiry read(Decoder in, Codec value) {
        String name = in.string();
        try {
            FieldPath field = FieldPath.to(value, name, Instant.class);
            return field == null ? null : new RowExpiry(name, field, in.i64());
        } catch (UnsupportedTypeException e) {
            throw new IllegalStateException("an Instant is a key type", e);
        }
    }

    public Encoder write(Encoder out) {
        return out.string(fieldName).i64(lifetimeMicros);
    }

    public String fieldName() {
        return fieldName;
    }

    /** Whether some row could be due sooner than under another version's expiry, or under none. */
    boolean mayPrecede(@Nullable RowExpiry other) {
        return other == null || !fieldName.equals(other.fieldName) || lifetimeMicros < other.lifetimeMicros;
    }

    /** The instant from which a row's lifetime counts. */
    public @Nullable Object storedIn(byte[] value) {
        return field.follow(value, 0, value.length);
    }

    /** What service code finds in that field, once a constructor has made the row. */
    public @Nullable Object shownIn(@Nullable Object row) {
        return field.follow(row);
    }

    public long lifetimeMicros() {
        return lifetimeMicros;
    }

    /** The time of day from which a row with this value may be deleted, or {@link #NEVER}. */
    public long dueMicros(byte[] bytes, int offset, int length) {
        return field.follow(bytes, offset, length) instanceof Instant time
                ? microsOf(time.getEpochSecond(), time.getNano()) + lifetimeMicros
                : NEVER;
    }

    private static long microsOf(long seconds, int nanos) {
        return Math.clamp(seconds, -MOST_SECONDS / 2, MOST_SECONDS) * 1_000_000 + Math.ceilDiv(nanos, 1000);
    }
}
