package dev.stillframe.core.legacy;

import dev.stillframe.core.app.Program;
import dev.stillframe.core.base.thread.DiskWaits;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.codec.Version1;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Catalogs;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.BlockRun;
import dev.stillframe.core.updates.block.Commands;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replays the log of release 0.1.0, whose entries hold commands and not outcomes. Each must come out exactly as it did then, byte for
 * byte, since its updates were acknowledged and later blocks chain on its digest. {@link Version1} tells the sandbox and the codecs so.
 */
public final class CommandLog {
    /** An entry of consensus's own, which has no bytes. */
    private static final Commands NONE = new Commands(1, 0, 0, Long.MAX_VALUE, 0, List.of());

    private final Node node;
    private final Ledger ledger;
    private final Catalogs current;

    /** The code whose constants would have come out otherwise in 0.1.0, loaded again. */
    private @Nullable Catalogs old;

    private boolean ranUpdates;

    public CommandLog(Node node, Ledger ledger, Catalogs current) {
        this.node = node;
        this.ledger = ledger;
        this.current = current;
    }

    /** Runs the entry that follows the ledger's tip. Null until its code is loaded. */
    public BlockRun.@Nullable Finished run(byte[] payload, long term) {
        Commands commands = payload.length == 0 ? NONE : Commands.read(new Decoder(payload));
        boolean updates = !commands.updates().isEmpty();
        Catalog catalog = updates ? codeOf(ledger.tip().state()) : Catalog.EMPTY;
        if (catalog == null) {
            return null;
        }
        ranUpdates |= updates;
        // This happens once, before the group serves, and 0.1.0 had its whole state in memory.
        return DiskWaits.allowed(() -> {
            var block = new CommandBlock(node.settings(), ledger.tip(), term, commands, catalog);
            return Version1.replay(() -> block.run(payload));
        });
    }

    /** Whether a checkpoint of the certified height would keep commands that have run from ever running again. */
    public boolean wantsCheckpoint() {
        return ranUpdates && ledger.certified().header().format() > 1;
    }

    /** Hears that a checkpoint of a height is being saved. */
    public void saving(Header header) {
        if (header.format() > 1) {
            ranUpdates = false;
            old = null;
        }
    }

    private @Nullable Catalog codeOf(Rows state) {
        Catalog catalog = current.of(state);
        if (catalog == null
                || catalog.placements().stream()
                        .noneMatch(placement -> placement.program().hasOtherConstantsInVersion1())) {
            return catalog;
        }
        if (old == null) {
            old = current.loadingBy((jar, spread) -> Version1.load(() -> Program.loadAccepted(jar, spread)));
        }
        return old.of(state);
    }
}
