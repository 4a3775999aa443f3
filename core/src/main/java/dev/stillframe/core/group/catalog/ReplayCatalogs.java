package dev.stillframe.core.group.catalog;

import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.node.Node;
import org.jspecify.annotations.Nullable;

/** The code for blocks of format 1. One whose constants would have come out otherwise in 0.1.0 is loaded again for them. */
public final class ReplayCatalogs {
    private final Node node;
    private final Ledger ledger;
    private final Catalogs current;
    private @Nullable Catalogs old;

    public ReplayCatalogs(Node node, Ledger ledger, Catalogs current) {
        this.node = node;
        this.ledger = ledger;
        this.current = current;
    }

    /** Null until it is loaded. */
    public @Nullable Catalog of(Rows state) {
        Catalog catalog = current.of(state);
        if (catalog == null
                || catalog.placements().stream()
                        .noneMatch(placement -> placement.program().hasOtherConstantsInVersion1())) {
            return catalog;
        }
        if (old == null) {
            old = new Catalogs(node, key -> ledger.newestState().get(key), true);
        }
        return old.of(state);
    }

    /** Lets go of that code, once the log has gone on in a later format. */
    public void end() {
        old = null;
    }
}
