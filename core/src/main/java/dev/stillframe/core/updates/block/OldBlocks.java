package dev.stillframe.core.updates.block;

import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.codec.Version1;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.ledger.AppliedBlock;

/** Runs the log entries of format 1, which hold commands and not outcomes, exactly as the release that wrote them did. */
public final class OldBlocks {
    private OldBlocks() {}

    public static Commands parse(byte[] payload) {
        return payload.length == 0 ? Commands.NONE : Commands.read(new Decoder(payload));
    }

    /** {@code catalog} is the code of the previous state. */
    public static BlockRun.Finished run(
            Settings settings, AppliedBlock previous, long term, byte[] payload, Catalog catalog) {
        Commands commands = parse(payload);
        var run = new BlockRun(settings, previous, term, commands, catalog);
        return Version1.replay(() -> {
            for (Item item : commands.items()) {
                if (item instanceof Item.Update update) {
                    run.commit(update, update.inputs().failure() == null ? run.runAgain(update) : null);
                } else {
                    run.apply(item);
                }
            }
            return run.finishOld(payload);
        });
    }
}
