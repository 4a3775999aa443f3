package dev.stillframe.core.updates.reproduce;

import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Software;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.work.Guard;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.updates.block.BlockRun;
import dev.stillframe.core.updates.block.Commands;
import dev.stillframe.core.updates.block.Execution;
import dev.stillframe.core.updates.block.Item;
import dev.stillframe.core.updates.block.Tip;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One run of a proposal's commands on the service worker, and the hashing of the outcome there or on the hash worker. */
final class Rerun {
    /** {@code computed} is null unless the finding is that it is the same. */
    record Ended(Finding finding, @Nullable Computed computed) {}

    /**
     * A block's state, on which the next can run. It is without the block's changes, which the log will bring.
     *
     * @param heldBytes what it does not share with the state before
     */
    record Computed(AppliedBlock.Outcome outcome, AppliedBlock block, long heldBytes) {}

    private final Proposal proposal;
    private final Settings settings;
    private final Tip previous;
    private final Catalog catalog;
    private final Finding.Kind differing;
    private int update;
    private @Nullable BlockRun closed;

    Rerun(Settings settings, Software own, Proposal proposal, Tip previous, Catalog catalog) {
        this.proposal = proposal;
        this.settings = settings;
        this.previous = previous;
        this.catalog = catalog;
        this.differing = proposal.release() == own.mark() ? Finding.Kind.DIFFERENT : Finding.Kind.OTHER_RELEASE;
    }

    /** Returns null if every update came out as on the leader, so that only the digest can tell. */
    @Nullable
    Ended run(Guard guard) {
        Commands commands = Commands.read(new Decoder(proposal.commands()));
        var run = new BlockRun(settings, previous, proposal.term(), commands, catalog);
        for (Item item : commands.items()) {
            if (!(item instanceof Item.Update next)) {
                run.apply(item);
                continue;
            }
            int expected = proposal.checks()[update];
            Execution execution = expected == 0 ? null : execute(run, next, guard);
            int check = execution == null ? 0 : execution.check();
            if (check != expected) {
                return new Ended(finding(differing, check), null);
            }
            run.commit(next, execution);
            update++;
        }
        var _ = run.close();
        closed = run;
        return null;
    }

    Proposal proposal() {
        return proposal;
    }

    /** The block, once it has run to its end. */
    BlockRun block() {
        return Objects.requireNonNull(closed);
    }

    /** {@code before} is the block that it has run on, with its state. */
    Ended hash(AppliedBlock before) {
        BlockRun.Finished finished = block().finish(before);
        byte[] digest = finished.applied().digest();
        return Arrays.equals(digest, proposal.digest())
                ? new Ended(finding(Finding.Kind.SAME, 0), computed(before, finished))
                : new Ended(finding(differing, new Decoder(digest).i64()), null);
    }

    Ended stalled() {
        return new Ended(finding(Finding.Kind.STALLED, 0), null);
    }

    private static @Nullable Execution execute(BlockRun run, Item.Update item, Guard guard) {
        try {
            return guard.run(item.subject(), run.catalog(), () -> Optional.ofNullable(run.runAgain(item)))
                    .orElse(null);
        } catch (Refusal e) {
            throw new IllegalStateException("running again refuses nothing", e);
        }
    }

    private static Computed computed(AppliedBlock before, BlockRun.Finished finished) {
        AppliedBlock.Outcome outcome = finished.outcome();
        long grownBytes = outcome.state().bytes() - before.knownState().bytes();
        return new Computed(
                outcome,
                AppliedBlock.base(finished.applied().header(), outcome.state()),
                outcome.copiedBytes() + grownBytes);
    }

    private Finding finding(Finding.Kind kind, long own) {
        return new Finding(proposal.digest(), kind, update, own);
    }
}
