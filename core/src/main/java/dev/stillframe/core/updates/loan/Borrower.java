package dev.stillframe.core.updates.loan;

import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.lent.Loan;
import dev.stillframe.core.runtime.node.Node;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One leader's loans from other groups. It keeps each for as long as a waiting update needs it, and no older one wants it. */
final class Borrower {
    /** One update asks one group for so many loans at a time, by their heap, since each request is repeated until it is granted. */
    private static final long MOST_ASKED_BYTES = 4 << 20;

    /** A request counts as stuck for this long after its lender's last refusal. */
    private static final long STUCK_MICROS = 3 * Correspondence.REPEAT_MICROS;

    private record Asker(Age age, int lender) {}

    private final Node node;
    private final Correspondence notes;
    private final Debts debts;
    private final Map<Long, Holding> holdings = new LinkedHashMap<>();
    private final Spans<Holding> spans = new Spans<>();
    /** By table, about what its grants have lately brought. A request counts as much, so that no more is asked for than can be kept. */
    private final Map<Long, Long> usualBytes = new HashMap<>();

    /** By table, until when its lender is taken to have a fence that this group lacks. */
    private final Map<Long, Long> fencedUntil = new HashMap<>();

    private long lastNumber;

    /** Its requests are numbered from {@code random}, so that it takes no grant that was meant for another leader. */
    Borrower(Node node, Correspondence notes, Debts debts, long random) {
        this.node = node;
        this.notes = notes;
        this.debts = debts;
        this.lastNumber = random;
    }

    int count() {
        return holdings.size();
    }

    /** The loan that meets a need or its start, or else a request that will. An exclusive one comes first. */
    @Nullable
    Holding find(Range range, boolean exclusive) {
        Holding best = null;
        for (Holding each : spans.overlapping(range)) {
            if ((each.exclusive || !exclusive)
                    && (each.grant == null ? each.wasAskedAs(range) : each.hasStartOf(range))
                    && (best == null || rank(each) > rank(best))) {
                best = each;
            }
        }
        return best;
    }

    private static int rank(Holding holding) {
        return (holding.grant != null ? 2 : 0) + (holding.exclusive ? 1 : 0);
    }

    boolean isStuck(Need need) {
        Holding holding = need.holding;
        return holding != null
                && holding.grant == null
                && (fencedUntil.getOrDefault(holding.table(), Long.MIN_VALUE) > node.now()
                        || (!holding.ended && (holding.stuckUntil > node.now() || notes.isSilent(holding.lender()))));
    }

    /** Gives back the loans that were granted behind other fences than these. That may last a minute, so their updates are stuck. */
    void requireFences(List<String> fences) {
        letGoOf(holding -> {
            if (holding.grant == null) {
                return false;
            }
            if (fences.containsAll(holding.grant.conditions().fences())) {
                fencedUntil.remove(holding.table());
                return false;
            }
            fencedUntil.put(holding.table(), node.now() + STUCK_MICROS);
            return true;
        });
    }

    /** Keeps what meets a need past this block, or asks for it. Returns the bytes that only this keeps. */
    long pin(Need need, Age age) {
        Holding holding = need.holding != null && !need.holding.ended ? need.holding : find(need.range, need.exclusive);
        if (holding == null) {
            holding = new Holding(Objects.requireNonNull(need.shard), ++lastNumber, need.range, need.exclusive);
            holding.bytes = usualBytes.getOrDefault(holding.table(), 0L);
            holdings.put(holding.number, holding);
            spans.add(holding.span(), holding);
        }
        long bytes = holding.pinned.equals(Age.YOUNGEST) ? holding.bytes + Loan.heapBytes(holding.asked) : 0;
        holding.pinned = holding.pinned.min(age);
        need.holding = holding;
        return bytes;
    }

    void receive(int lender, LoanNote.Grant grant) {
        Holding holding = holdings.get(grant.number());
        if (holding != null && holding.grant == null && grant.stamp() > holding.staleUpTo) {
            take(holding, grant);
        } else if (holding == null || holding.grant == null || holding.grant.stamp() != grant.stamp()) {
            if (holding != null && holding.grant == null) {
                holdings.remove(holding.number);
                end(holding);
            }
            debts.giveBack(lender, grant.number(), grant.stamp());
        }
    }

    /** A recall may overtake its grant. If the grant was lost, the request is repeated and brings it again. */
    void receive(int lender, LoanNote.Recall recall) {
        Holding holding = holdings.get(recall.number());
        if (holding != null && (holding.grant == null || holding.grant.stamp() == recall.stamp())) {
            holding.recalled = holding.recalled.min(recall.age());
        } else {
            debts.giveBack(lender, recall.number(), recall.stamp());
        }
    }

    void receive(LoanNote.Stuck stuck) {
        Holding holding = holdings.get(stuck.number());
        if (holding != null) {
            holding.stuckUntil = node.now() + STUCK_MICROS;
        }
    }

    /** Hears that an update in the block has written a row of another group. */
    void amended(byte[] key, byte @Nullable [] value, long stamp) {
        List<Holding> all = spans.overlapping(Range.of(key));
        Holding title = null;
        for (Holding each : all) {
            title = each.exclusive && each.isUsableAt(stamp) ? each : title;
        }
        if (title == null) {
            throw new IllegalStateException("an update has written a row that its group has not borrowed");
        }
        debts.owe(title.lender(), title.number, title.granted().stamp(), key);
        for (Holding each : all) {
            if (each.grant == null) {
                each.staleUpTo = Math.max(each.staleUpTo, title.granted().stamp());
            } else if (value == null) {
                each.rows.remove(key);
            } else {
                each.rows.put(key, value);
            }
        }
    }

    /** Ends a block, after the pins: lets go of what it need not or may not keep, and asks for what it lacks. */
    void review() {
        letGoOf(holding -> holding.grant == null
                ? holding.pinned.equals(Age.YOUNGEST)
                : !holding.pinned.isBefore(holding.recalled));
        Map<Asker, Long> askedBytes = new HashMap<>();
        for (Holding holding : holdings.values()) {
            if (holding.grant == null
                    && askedBytes.merge(
                                    new Asker(holding.pinned, holding.lender()),
                                    Loan.heapBytes(holding.asked),
                                    Long::sum)
                            <= MOST_ASKED_BYTES
                    && (holding.pinned.isBefore(holding.told) || holding.askAgainAt <= node.now())) {
                request(holding);
            }
            holding.pinned = Age.YOUNGEST;
        }
    }

    void letGoOf(Predicate<Holding> which) {
        for (Iterator<Holding> all = holdings.values().iterator(); all.hasNext(); ) {
            Holding holding = all.next();
            if (which.test(holding)) {
                all.remove();
                end(holding);
            }
        }
    }

    private void take(Holding holding, LoanNote.Grant grant) {
        if (!Spans.isOneKey(holding.asked)) {
            spans.remove(holding.asked, holding);
            spans.add(grant.span(), holding);
        }
        holding.grant = grant;
        grant.rows().forEach(row -> holding.rows.put(row.key(), row.value()));
        holding.bytes = Range.bytesOf(grant.rows())
                + (long) Range.ROW_OVERHEAD_BYTES * grant.rows().size();
        usualBytes.merge(holding.table(), holding.bytes, (usual, last) -> usual + (last - usual) / 8);
    }

    private void request(Holding holding) {
        if (!holding.told.equals(Age.YOUNGEST)) {
            notes.ask(holding.lender());
        }
        holding.told = holding.pinned;
        holding.askAgainAt = node.now() + Correspondence.REPEAT_MICROS;
        notes.tell(
                holding.lender(),
                new LoanNote.Request(
                        holding.number,
                        holding.pinned,
                        OwnTables.codeOf(holding.shard),
                        holding.asked,
                        holding.exclusive));
    }

    private void end(Holding holding) {
        holding.ended = true;
        spans.remove(holding.span(), holding);
        if (holding.grant != null) {
            debts.giveBack(holding.lender(), holding.number, holding.grant.stamp());
        } else if (!holding.told.equals(Age.YOUNGEST)) {
            notes.tell(holding.lender(), new LoanNote.Cancel(holding.number));
        }
        // The needs of an update that is stuck may name it for long.
        holding.grant = null;
        holding.rows.clear();
    }
}
