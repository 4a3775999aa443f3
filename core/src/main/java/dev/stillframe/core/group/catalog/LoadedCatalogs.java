package dev.stillframe.core.group.catalog;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The catalogs that lanes run, by their {@link Deployment}s' rows. Any thread may ask, with no lock. The replica's thread writes. */
public final class LoadedCatalogs {
    final Map<ByteBuffer, Catalog> byRow = new ConcurrentHashMap<>();
    volatile Catalog latest = Catalog.EMPTY;

    /** Null until the row's code has been loaded. */
    public @Nullable Catalog ifLoaded(byte @Nullable [] row) {
        return row == null ? Catalog.EMPTY : byRow.get(ByteBuffer.wrap(row));
    }

    /** A guess, until a frame confirms it. */
    public Catalog latest() {
        return latest;
    }

    /** Takes a changed copy of each of another's catalogs that it has yet to take. */
    public void copy(LoadedCatalogs from, UnaryOperator<Catalog> change) {
        from.byRow.forEach((row, catalog) -> {
            Catalog copy = byRow.computeIfAbsent(row, _ -> change.apply(catalog));
            if (catalog == from.latest) {
                latest = copy;
            }
        });
    }

    public void clear() {
        byRow.clear();
        latest = Catalog.EMPTY;
    }
}
