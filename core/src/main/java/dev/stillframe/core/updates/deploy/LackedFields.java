package dev.stillframe.core.updates.deploy;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Consent;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.state.Rows;
import java.util.ArrayList;
import java.util.List;

/** Finds the stored fields that a group's running code lacks. Only data that no deployment has checked can hold any. */
public final class LackedFields {
    private LackedFields() {}

    /** A sentence for each such field in each table and each method's messages. It reads all of them, on the caller's thread. */
    public static List<String> in(Rows state, Catalog catalog, Limits limits) {
        List<String> found = new ArrayList<>();
        for (Placement running : catalog.placements()) {
            var reread = new Reread(state, running, running, Consent.NONE, limits);
            found.addAll(reread.lackedFields());
        }
        return found;
    }
}
