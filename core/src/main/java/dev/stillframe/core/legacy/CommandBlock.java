package dev.stillframe.core.legacy;

import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Jars;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.ledger.Tally;
import dev.stillframe.core.group.state.Draft;
import dev.stillframe.core.updates.block.Block;
import dev.stillframe.core.updates.block.BlockRun;
import dev.stillframe.core.updates.block.Commands;
import dev.stillframe.core.updates.block.Effect;
import dev.stillframe.core.updates.block.Execution;
import dev.stillframe.core.updates.block.Item;
import dev.stillframe.core.updates.block.Tip;
import java.security.MessageDigest;

/** One run of an entry of release 0.1.0. It writes straight to the tree, since the root depends on the order of the writes. */
final class CommandBlock {
    private final AppliedBlock previous;
    private final long term;
    private final Commands commands;
    private final Draft tree;
    private final BlockRun run;
    private final Encoder effects = new Encoder();
    private long keyBytes;
    private int updates;

    /** {@code catalog} is the code of the previous state. */
    CommandBlock(Settings settings, AppliedBlock previous, long term, Commands commands, Catalog catalog) {
        this.previous = previous;
        this.term = term;
        this.commands = commands;
        this.tree = previous.state().edit(BlockRun.isRoomy(settings, previous.state()));
        this.run = new BlockRun(settings, Tip.of(previous), term, commands, catalog, tree);
        this.keyBytes = previous.header().tally().keyBytes();
    }

    /** {@code payload} is the entry itself. */
    BlockRun.Finished run(byte[] payload) {
        for (Item item : commands.items()) {
            switch (item) {
                case Item.Update update -> run(update);
                case Item.Install install -> {
                    Jars.store(tree, install.release(), install.jar(), false);
                    run.show(install);
                }
                default -> run.apply(item);
            }
        }
        long runningMicros = run.moment().runningMicros();
        keyBytes -= OldReceipts.forget(tree, run.stamp(), runningMicros - commands.keyLifeMicros());
        long wallMicros = payload.length == 0 ? previous.header().tally().wallMicros() : commands.wallMicros();
        var outcome = new AppliedBlock.Outcome(tree.commit(), tree.copiedBytes());
        MessageDigest contents = Sha256.create();
        contents.update(new Encoder().varint(payload.length).toBytes());
        contents.update(payload);
        Header header = Header.ofCommands(
                run.height(),
                term,
                run.stamp(),
                new Tally(wallMicros, runningMicros, keyBytes, run.ids()),
                previous.digest(),
                contents.digest(effects.toBytes()),
                outcome.state().rootHash());
        return new BlockRun.Finished(new Block(header, run.shown(), Changes.NONE, Changes.NONE), outcome);
    }

    private void run(Item.Update update) {
        Execution execution = update.inputs().failure() == null ? run.runAgain(update) : null;
        Effect effect = run.commitWithoutReceipt(update, execution);
        if (update instanceof Item.Call call) {
            keyBytes += OldReceipts.store(
                    tree,
                    run.receiptOf(call, execution, effect.result()),
                    call.shard(),
                    call.identity(),
                    run.moment().runningMicros(),
                    updates);
        }
        effect.write(effects);
        updates++;
    }
}
