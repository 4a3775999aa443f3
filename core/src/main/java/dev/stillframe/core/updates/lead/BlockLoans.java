package dev.stillframe.core.updates.lead;

import dev.stillframe.core.across.move.Mover;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.updates.lead.WriteGate.Writer;
import dev.stillframe.core.updates.loan.LoanBlock;
import dev.stillframe.core.updates.loan.LoanNote;
import dev.stillframe.core.updates.loan.RowLoans;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Gives a block to the leader's {@link RowLoans}, around its updates. */
public final class BlockLoans implements LoanBlock {
    private final LeaderContext leading;
    private final BlockBuilder builder;
    private final List<String> fences;

    private BlockLoans(LeaderContext leading, BlockBuilder builder) {
        this.leading = leading;
        this.builder = builder;
        this.fences = leading.fences().names();
    }

    /** On the service worker. Like the updates, it goes on from wherever it has stalled. */
    public static void around(LeaderContext leading, BlockBuilder builder, Runnable updates) {
        RowLoans loans = leading.loans();
        boolean begun = loans.isBusy();
        if (begun) {
            loans.begin(new BlockLoans(leading, builder));
        }
        updates.run();
        if (loans.isBusy()) {
            var block = new BlockLoans(leading, builder);
            if (!begun) {
                loans.begin(block);
            }
            loans.end(block);
        }
    }

    @Override
    public long stamp() {
        return builder.stamp();
    }

    @Override
    public Catalog catalog() {
        return builder.run().catalog();
    }

    @Override
    public boolean isFull() {
        return builder.isFull();
    }

    @Override
    public WritableRows state() {
        builder.want();
        return builder.writes();
    }

    @Override
    public @Nullable List<Entry> read(Range range, long maxBytes, Runnable loaded) {
        return leading.coldRows().scan(builder, range, maxBytes, loaded);
    }

    @Override
    public void write(byte[] key, byte @Nullable [] value) {
        state().set(key, value);
        leading.recentWrites().add(Set.of(key), builder.stamp(), RecentWrites.NO_FRAME);
        leading.quota().noteUncounted(StateKeys.tableOf(key), builder.stamp());
    }

    @Override
    public boolean isFrozen(Shard shard) {
        return !builder.gate().admits(Writer.WORK_UNDER_WAY, shard.name());
    }

    @Override
    public LoanNote.@Nullable Full whyFull(Shard shard, TableType table) {
        return leading.quota().whyFull(builder, shard, table);
    }

    @Override
    public List<String> fences() {
        return fences;
    }

    @Override
    public void send(int group, LoanNote note) {
        builder.afterRun(() -> tell(group, note));
    }

    @Override
    public void sendWhenReleased(int group, LoanNote note) {
        builder.want();
        builder.whenLogged(() -> leading.seals().whenReleased(() -> tell(group, note), builder.stamp()));
    }

    @Override
    public void whenDiscarded(Runnable action) {
        builder.whenDiscarded(action);
    }

    private void tell(int group, LoanNote note) {
        Mover.tell(leading.node(), leading.leaders(), group, note);
    }
}
