package dev.stillframe.core.reads.chain;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.lent.Amendment;
import dev.stillframe.core.group.lent.Loan;
import dev.stillframe.core.group.state.Entry;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a frame holds of rows that are lent to another group: their borrower's {@link Amendment}s, or else their owner's rows. No
 * outcome is ever awaited, since the frame says whether an atomic update has happened. The borrower counts as a group that the read has touched.
 */
final class LentRows {
    private final CallTree tree;

    LentRows(CallTree tree) {
        this.tree = tree;
    }

    /** As {@link Lookups#row}. */
    @Nullable
    Decoder row(Call call, Encoder key) {
        byte[] row = key.toBytes();
        Decoder mark = tree.lookups.row(call, call.group(), Loan.markOf(row));
        Decoder amendment = mark;
        if (mark != null && mark != Source.NO_ROW) {
            Loan loan = Loan.ofMark(row, mark);
            amendment = amendmentOf(call, loan);
        }
        byte[] value = amendment == null || amendment == Source.NO_ROW ? null : Amendment.valueOf(amendment);
        // It is sought in any case, so that both are fetched together, and an update knows that its call has read it.
        Decoder own = tree.lookups.row(call, key);
        if (amendment == null || amendment == Source.NO_ROW) {
            return amendment == null ? null : own;
        }
        return value == null ? Source.NO_ROW : new Decoder(value);
    }

    /** As {@link Lookups#range}. It scans further for as long as amendments have deleted rows that it found. */
    Lookups.Scan range(Call call, Range range, long maxBytes, ScannedRows into) {
        if (range.isEmpty()) {
            return tree.lookups.range(call, range, maxBytes, into);
        }
        NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
        List<Entry> found = List.of();
        for (Range rest = range; !rest.isEmpty() && Range.bytesOf(found) <= maxBytes; ) {
            Lookups.Scan scan = tree.lookups.range(call, rest, maxBytes, into);
            List<Entry> own = scan == Lookups.Scan.FOUND ? into.take() : null;
            if (own == null) {
                return scan;
            }
            own.forEach(row -> rows.put(row.key(), row.value()));
            Range seen = rest.seenBy(own, maxBytes);
            scan = tree.lookups.marks(call, Loan.marksIn(seen), into);
            List<Entry> marks = scan == Lookups.Scan.FOUND ? into.take() : null;
            if (marks == null) {
                return scan;
            }
            if (!amend(call, marks, rows)) {
                return Lookups.Scan.AWAITED;
            }
            found = range.scan(rows, maxBytes);
            rest = range.beyond(seen, found.size());
        }
        into.set(found);
        return Lookups.Scan.FOUND;
    }

    /** Returns false if some are there only in the next pass. */
    private boolean amend(Call call, List<Entry> marks, Map<byte[], byte[]> rows) {
        boolean all = true;
        for (Entry mark : marks) {
            Loan loan = Loan.ofMark(mark);
            Decoder amendment = amendmentOf(call, loan);
            all &= amendment != null;
            if (amendment != null && amendment != Source.NO_ROW) {
                rows.compute(loan.span().from(), (_, _) -> Amendment.valueOf(amendment));
            }
        }
        return all;
    }

    private @Nullable Decoder amendmentOf(Call call, Loan loan) {
        var _ = tree.groups.enter(loan.borrower());
        return tree.lookups.row(call, loan.borrower(), loan.amendmentKey());
    }
}
