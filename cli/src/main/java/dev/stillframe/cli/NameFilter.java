package dev.stillframe.cli;

import dev.stillframe.cluster.ClusterException;
import org.jspecify.annotations.Nullable;

/** An option that narrows a query to one name. */
final class NameFilter {
    private NameFilter() {}

    /** A query takes an empty name for any, and an unset shell variable gives one. So only an absent option means any. */
    static String of(String option, @Nullable String name) {
        if ("".equals(name)) {
            throw new ClusterException(option + " has an empty name. Leave it out to mean all");
        }
        return name == null ? "" : name;
    }
}
