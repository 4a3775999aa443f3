package dev.stillframe.core.group.run;

import dev.stillframe.api.IndexRange;
import dev.stillframe.api.Rejected;
import dev.stillframe.core.app.Cursors;
import dev.stillframe.core.app.IndexType;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.codec.Version5;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.sandbox.Meter;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Writes and reads the cursors of one scan. Each is good only in its cluster and those restored from it, for its index as one jar declared it, in its direction,
 * and at its key or prefix. The bounds of {@code between} may change from page to page, as when they follow the clock.
 *
 * <p>Up to cluster version 5 a cursor was the bare place, and so it is when a proof of that time is checked.
 */
final class CursorText {
    private static final int CIPHER_STEPS = 1_000;
    private static final int CIPHER_STEPS_PER_BYTE = 8;

    /** The last entry of a page. */
    record Place(int shard, byte[] keys) {}

    private final IndexCalls calls;
    private final IndexType index;
    private final IndexRange<?, ?> range;
    private final byte[] low;
    private final Shard keeper;
    private @Nullable Cursors cursors;

    /** @param keeper the shard whose key it uses */
    CursorText(IndexCalls calls, IndexType index, IndexRange<?, ?> range, byte[] low, Shard keeper) {
        this.calls = calls;
        this.keeper = keeper;
        this.index = index;
        this.range = range;
        this.low = low;
    }

    String write(Place place) {
        byte[] bytes = new Encoder().varint(place.shard()).bytes(place.keys()).toBytes();
        return Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString(
                        Version5.rulesApply() ? bytes : cursorsFor(bytes).seal(scan(), bytes));
    }

    Place read(String cursor) {
        Meter.charge(cursor.length(), cursor.length());
        boolean bare = Version5.rulesApply();
        byte[] sealed;
        try {
            sealed = Base64.getUrlDecoder().decode(cursor);
        } catch (IllegalArgumentException _) {
            throw foreign();
        }
        byte[] bytes = bare ? sealed : cursorsFor(sealed).open(scan(), sealed);
        if (bytes == null) {
            throw foreign();
        }
        try {
            var in = new Decoder(bytes);
            var place = new Place(in.below(Integer.MAX_VALUE), in.bytes());
            if ((bare && in.remaining() > 0) || place.keys().length > IndexType.MOST_ENTRY_BYTES) {
                throw foreign();
            }
            return place;
        } catch (MalformedException _) {
            throw foreign();
        }
    }

    private Rejected foreign() {
        String message = "this cursor is not one that a page of " + index + " has given";
        return Version5.rulesApply()
                ? new Rejected(message)
                : new Rejected("bad_cursor", message + " in this order and range: begin again with the first page");
    }

    private Cursors cursorsFor(byte[] work) {
        Meter.charge(CIPHER_STEPS + CIPHER_STEPS_PER_BYTE * (long) work.length, work.length);
        if (cursors == null) {
            byte[] key = (byte[]) Objects.requireNonNull(
                    calls.each(index.cipherRead(), List.of(keeper), _ -> 0).getFirst());
            if (key.length == 0) {
                throw calls.refuse(Code.UNAVAILABLE, "the index " + index + " is being given the key for its cursors");
            }
            cursors = new Cursors(key);
        }
        return cursors;
    }

    private byte[] scan() {
        return new Encoder()
                .bool(range.isBackward())
                .optionalBytes(range.keys() instanceof IndexRange.Between ? null : low)
                .toBytes();
    }
}
