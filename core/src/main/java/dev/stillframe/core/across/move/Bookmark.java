package dev.stillframe.core.across.move;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How far a copy has come: the target has exactly those rows of the source's height whose keys are below {@code next}.
 *
 * @param stamp a certified stamp of the source, at which the move was under way
 * @param next null once no key is left out
 * @param rows how many it has copied or deleted, to show progress
 */
public record Bookmark(long height, long stamp, byte @Nullable [] next, long rows) {
    public static Bookmark start(long stamp) {
        return new Bookmark(0, stamp, new byte[0], 0);
    }

    public static Bookmark read(Decoder in) {
        return new Bookmark(in.varint(), in.i64(), in.optionalBytes(), in.varint());
    }

    public Encoder write(Encoder out) {
        return out.varint(height).i64(stamp).optionalBytes(next).varint(rows);
    }

    boolean isAtStart() {
        return next != null && next.length == 0;
    }

    public boolean covers(byte[] key) {
        return next == null || Arrays.compareUnsigned(key, next) < 0;
    }

    /** The key that a deletion has come to. A copy's bookmark has a height, and says nothing of that. */
    byte[] purgedTo() {
        return height == 0 && next != null ? next : new byte[0];
    }

    Bookmark purging(byte[] reached, long more) {
        return new Bookmark(
                0, stamp, Arrays.compareUnsigned(reached, purgedTo()) > 0 ? reached : purgedTo(), rows + more);
    }

    public Bookmark counting(long more) {
        return new Bookmark(height, stamp, next, rows + more);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Bookmark that
                && height == that.height
                && stamp == that.stamp
                && rows == that.rows
                && Arrays.equals(next, that.next);
    }

    @Override
    public int hashCode() {
        return Objects.hash(height, stamp, rows, Arrays.hashCode(next));
    }
}
