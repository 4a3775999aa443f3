package dev.stillframe.core.updates.loan;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.group.catalog.LostTime;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.updates.block.Borrowed;
import dev.stillframe.core.updates.block.Transaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One run of an atomic update on its leader's loans. It notes all that the run needs of other groups, whether that is at hand or not. */
public final class LoanRun implements Borrowed {
    /** A method's reads of a table, in the atomic updates that begin with another. */
    record Site(ServiceMethod first, @Nullable ServiceMethod reader, long table) {}

    final List<Need> needs = new ArrayList<>(2);

    /** The first that was not at hand. */
    @Nullable
    Need missed;

    private boolean guessing;
    private final Borrower borrower;
    private final Set<Site> writing;
    private final ServiceMethod first;
    private final long stamp;
    private final List<Long> idCounts;
    private final Map<byte[], Need> byKey = new TreeMap<>(Arrays::compareUnsigned);

    /** The rows that are read at the {@code writing} sites are asked for as exclusive at once. That only saves a second request. */
    LoanRun(Borrower borrower, Set<Site> writing, ServiceMethod first, long stamp, List<Long> idCounts) {
        this.borrower = borrower;
        this.writing = writing;
        this.first = first;
        this.stamp = stamp;
        this.idCounts = idCounts;
    }

    @Override
    public byte @Nullable [] get(Shard shard, ServiceMethod reader, byte[] key) {
        Need need = byKey.get(key);
        if (need == null) {
            need = add(shard, key);
            need.reader = reader;
            need.holding = borrower.find(need.range, false);
            if ((need.holding == null || need.holding.exclusive) && writing.contains(siteOf(need))) {
                need.exclusive = true;
            }
        }
        Holding holding = usable(need);
        guessing |= holding == null;
        return holding == null ? null : holding.rows.get(key);
    }

    @Override
    public List<Entry> scan(Shard shard, Range range, long maxBytes) {
        List<Entry> rows = new ArrayList<>();
        long leftBytes = maxBytes;
        for (Range rest = range; !rest.isEmpty() && leftBytes >= 0; ) {
            var need = new Need(shard, rest, false);
            need.whole = range;
            note(need);
            need.holding = borrower.find(rest, false);
            Holding holding = usable(need);
            if (holding == null) {
                guessing = true;
                break;
            }
            List<Entry> found = rest.scan(holding.rows, leftBytes);
            rows.addAll(found);
            leftBytes -= Range.bytesOf(found);
            rest = range.beyond(holding.span(), rows.size());
        }
        return rows;
    }

    @Override
    public @Nullable Title titleTo(Shard shard, byte[] key) {
        Need need = byKey.get(key);
        need = need != null ? need : add(shard, key);
        if (!need.exclusive) {
            writing.add(siteOf(need));
            need.exclusive = true;
            need.holding = borrower.find(need.range, true);
        }
        Holding holding = usable(need);
        return holding == null
                ? null
                : new Title(holding.lender(), holding.number, holding.granted().stamp());
    }

    @Override
    public boolean hasMissed() {
        return missed != null;
    }

    @Override
    public List<Long> idCounts() {
        return idCounts;
    }

    /** For a run that missed nothing: the times of which its lenders may have lost updates. */
    public List<LostTime> lost() {
        List<LostTime> lost = List.of();
        for (Need need : needs) {
            lost = LostTime.union(lost, conditionsOf(need).lost());
        }
        return lost;
    }

    /** Refuses such a run if it adds to a table for which its lender has no room. */
    public void requireRoom(Transaction transaction, boolean mayUseMargin) throws Refusal {
        Map<Long, Failure> full = new TreeMap<>();
        for (Need need : needs) {
            LoanNote.Full table = conditionsOf(need).full();
            if (table != null && need.exclusive && !(mayUseMargin && table.hasMargin())) {
                full.put(StateKeys.tableOf(need.range.from()), table.reason());
            }
        }
        for (Map.Entry<Long, Failure> table : full.entrySet()) {
            if (transaction.growth(key -> StateKeys.tableOf(key) == table.getKey()) > 0) {
                throw new Refusal(table.getValue());
            }
        }
    }

    private static LoanNote.Conditions conditionsOf(Need need) {
        return Objects.requireNonNull(need.holding).granted().conditions();
    }

    private Need add(Shard shard, byte[] key) {
        var need = new Need(shard, Range.of(key), false);
        note(need);
        byKey.put(key, need);
        return need;
    }

    private void note(Need need) {
        need.guessed = guessing;
        needs.add(need);
    }

    private Site siteOf(Need need) {
        return new Site(first, need.reader, StateKeys.tableOf(need.range.from()));
    }

    private @Nullable Holding usable(Need need) {
        if (need.holding != null && need.holding.isUsableAt(stamp)) {
            return need.holding;
        }
        missed = missed != null ? missed : need;
        return null;
    }
}
