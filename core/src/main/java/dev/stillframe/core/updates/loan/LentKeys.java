package dev.stillframe.core.updates.loan;

import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.lent.Loan;
import dev.stillframe.core.group.state.Rows;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Which rows of a state are lent, shared or exclusively. It holds until a loan of that state begins or ends. */
public final class LentKeys {
    private final Rows state;
    private final Set<Long> tables = new HashSet<>();
    private final Spans<Loan> loans = new Spans<>();

    public LentKeys(Rows state) {
        this.state = state;
    }

    public boolean has(byte[] row) {
        long table = StateKeys.tableOf(row);
        if (tables.add(table)) {
            Loan.on(state, List.of(table)).forEach(loan -> loans.add(loan.span(), loan));
        }
        return !loans.overlapping(Range.of(row)).isEmpty();
    }
}
