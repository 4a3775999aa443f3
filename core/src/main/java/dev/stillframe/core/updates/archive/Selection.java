package dev.stillframe.core.updates.archive;

import dev.stillframe.core.codec.KeyPrefix;
import org.jspecify.annotations.Nullable;

/**
 * Some rows of a table. Each bound is as {@link KeyPrefix} reads it, or null for none.
 *
 * @param start the least key that is wanted
 * @param end the least that is not
 */
public record Selection(
        String service,
        String table,
        @Nullable String prefix,
        @Nullable String start,
        @Nullable String end) {
    public static Selection allOf(String service, String table) {
        return new Selection(service, table, null, null, null);
    }

    @Override
    public String toString() {
        return service + "." + table;
    }
}
