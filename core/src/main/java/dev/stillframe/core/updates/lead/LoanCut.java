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
public final class LoanCut implements LoanBlock {
    private final LeaderContext leading;
    private final BlockBuilder cut;
    private final List<String> fences;

    private LoanCut(LeaderContext leading, BlockBuilder cut) {
        this.leading = leading;
        this.cut = cut;
        this.fences = leading.fences().names();
    }

    /** On the service worker. Like the updates, it goes on from wherever it has stalled. */
    public static void around(LeaderContext leading, BlockBuilder cut, Runnable updates) {
        RowLoans loans = leading.loans();
        boolean begun = loans.isBusy();
        if (begun) {
            loans.begin(new LoanCut(leading, cut));
        }
        updates.run();
        if (loans.isBusy()) {
            var block = new LoanCut(leading, cut);
            if (!begun) {
                loans.begin(block);
            }
            loans.end(block);
        }
    }

    @Override
    public long stamp() {
        return cut.stamp();
    }

    @Override
    public Catalog catalog() {
        return cut.run().catalog();
    }

    @Override
    public boolean isFull() {
        return cut.isFull();
    }

    @Override
    public WritableRows state() {
        cut.want();
        return cut.writes();
    }

    @Override
    public @Nullable List<Entry> read(Range range, long maxBytes, Runnable loaded) {
        return leading.coldRows().scan(cut, range, maxBytes, loaded);
    }

    @Override
    public void write(byte[] key, byte @Nullable [] value) {
        state().set(key, value);
        leading.recentWrites().add(Set.of(key), cut.stamp(), RecentWrites.NO_FRAME);
        leading.quota().noteUncounted(StateKeys.tableOf(key), cut.stamp());
    }

    @Override
    public boolean isFrozen(Shard shard) {
        return !cut.gate().admits(Writer.WORK_UNDER_WAY, shard.name());
    }

    @Override
    public LoanNote.@Nullable Full whyFull(Shard shard, TableType table) {
        return leading.quota().whyFull(cut, shard, table);
    }

    @Override
    public List<String> fences() {
        return fences;
    }

    @Override
    public void send(int group, LoanNote note) {
        cut.afterRun(() -> tell(group, note));
    }

    @Override
    public void sendWhenReleased(int group, LoanNote note) {
        cut.want();
        cut.whenLogged(() -> leading.seals().whenReleased(() -> tell(group, note), cut.stamp()));
    }

    @Override
    public void whenDiscarded(Runnable action) {
        cut.whenDiscarded(action);
    }

    private void tell(int group, LoanNote note) {
        Mover.tell(leading.node(), leading.leaders(), group, note);
    }
}
