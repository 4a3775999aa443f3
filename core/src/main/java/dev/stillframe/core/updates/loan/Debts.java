package dev.stillframe.core.updates.loan;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.lent.Amendment;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.node.Node;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The loans that a borrower is giving back. A changed row is sent until its lender has taken it. Any other loan is recalled again if need be. */
final class Debts {
    private record Name(int lender, long number, long stamp) {}

    /** An {@link Amendment} in the state. */
    private static final class Debt {
        final byte[] key;

        /** It is not sent while its loan is held. */
        long sendAt = Long.MAX_VALUE;

        long pauseMicros;

        Debt(byte[] key) {
            this.key = key;
        }
    }

    private final Node node;
    private final Correspondence notes;
    private final Map<Name, Debt> debts = new LinkedHashMap<>();
    private final Set<Name> ended = new LinkedHashSet<>();

    Debts(Node node, Correspondence notes) {
        this.node = node;
        this.notes = notes;
    }

    int count() {
        return debts.size() + ended.size();
    }

    /** For a leader that holds no loan. */
    void load(Rows state) {
        debts.clear();
        Amendment.forEach(state, each -> {
            owe(each.lender(), each.number(), each.stamp(), each.row());
            giveBack(each.lender(), each.number(), each.stamp());
        });
    }

    void owe(int lender, long number, long stamp, byte[] row) {
        debts.computeIfAbsent(new Name(lender, number, stamp), _ -> new Debt(Amendment.keyOf(row, stamp)));
    }

    /** For a loan that this leader will not use again. */
    void giveBack(int lender, long number, long stamp) {
        ended.add(new Name(lender, number, stamp));
    }

    void receive(LoanBlock block, int lender, LoanNote.Taken taken) {
        Debt debt = debts.remove(new Name(lender, taken.number(), taken.stamp()));
        if (debt != null) {
            block.state().delete(debt.key);
        }
    }

    void send(LoanBlock block) {
        for (Name loan : ended) {
            Debt debt = debts.get(loan);
            if (debt == null) {
                notes.tellWhenReleased(loan.lender(), new LoanNote.Return(loan.number(), loan.stamp(), false, null));
            } else if (debt.sendAt == Long.MAX_VALUE) {
                debt.sendAt = node.now();
            }
        }
        ended.clear();
        long bytes = 0;
        for (var all = debts.entrySet().iterator(); all.hasNext() && bytes < Correspondence.BLOCK_BYTES; ) {
            Map.Entry<Name, Debt> next = all.next();
            if (node.topology().hasRemoved(next.getKey().lender())) {
                // It took every row back before it gave up its shards.
                block.state().delete(next.getValue().key);
                all.remove();
            } else if (next.getValue().sendAt <= node.now()) {
                bytes += send(block, next.getKey(), next.getValue());
            }
        }
    }

    private long send(LoanBlock block, Name loan, Debt debt) {
        byte[] stored =
                Objects.requireNonNull(block.state().get(debt.key), "an amendment is gone before its lender has it");
        byte[] value = Amendment.valueOf(new Decoder(stored));
        notes.tellWhenReleased(loan.lender(), new LoanNote.Return(loan.number(), loan.stamp(), true, value));
        debt.pauseMicros = Correspondence.pauseAfter(debt.pauseMicros, stored.length);
        debt.sendAt = node.now() + 2 * debt.pauseMicros;
        return Range.ROW_OVERHEAD_BYTES + (long) stored.length;
    }
}
