package dev.stillframe.core.chain;

import dev.stillframe.core.app.Cost;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.call.Failure;
import dev.stillframe.core.ledger.Range;
import dev.stillframe.core.run.Tables;
import dev.stillframe.core.state.Entry;
import dev.stillframe.core.state.Rows;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One row or range of one group at one frame. Every call on this node that wants the same row shares it. */
public final class Lookup {
    private enum State {
        UNASKED,
        ASKED,
        FILLED
    }

    private final GroupView group;
    private final byte[] key;
    private final int hash;
    private final @Nullable Range range;
    private final long maxBytes;
    private State state = State.UNASKED;
    private byte @Nullable [] value;
    private @Nullable List<Entry> entries;
    private int servedBy;

    /** The first of the calls that wait for it. */
    @Nullable
    Call waiter;

    private @Nullable Object decoded;

    /** The table as which it was decoded, if the outcome is safe to share. */
    private @Nullable TableType decodedAs;

    private @Nullable Cost decodingCost;

    Lookup(GroupView group, byte[] key, int hash) {
        this(group, key, hash, null, 0);
    }

    Lookup(GroupView group, Range range, long maxBytes) {
        this(group, range.from(), 0, range, maxBytes);
    }

    private Lookup(GroupView group, byte[] key, int hash, @Nullable Range range, long maxBytes) {
        this.group = group;
        this.key = key;
        this.hash = hash;
        this.range = range;
        this.maxBytes = maxBytes;
    }

    public GroupView group() {
        return group;
    }

    public byte[] key() {
        return key;
    }

    /** The key's {@link StateKeys#hash}. */
    public int hash() {
        return hash;
    }

    /** Null for a single row. */
    public @Nullable Range range() {
        return range;
    }

    /** The size after which a scan stops. */
    public long maxBytes() {
        return maxBytes;
    }

    /** Answers from rows that are at hand. */
    public void fillFrom(Rows rows, int node) {
        if (range == null) {
            fill(rows.get(key), node);
        } else {
            fill(range.scan(rows, maxBytes), node);
        }
    }

    /** Gives the row, or null for its absence, and the node that served it, or -1 for the cache. */
    public void fill(byte @Nullable [] row, int node) {
        value = row;
        group.view().countBytes(row == null ? 0 : row.length);
        filled(node);
    }

    public void fill(List<Entry> rows, int node) {
        entries = rows;
        filled(node);
    }

    /** Refuses every chain that waits. A later one may ask again. */
    public void fail(Failure failure) {
        state = State.UNASKED;
        group.failed(this, failure);
        for (Call call = takeWaiter(); call != null; call = takeWaiter()) {
            if (call.isLive()) {
                call.chain.abort(failure);
            }
        }
    }

    /** Whether any chain still waits for it. */
    public boolean isWanted() {
        for (Call call = waiter; call != null; call = call.nextWaiter) {
            if (call.isLive()) {
                return true;
            }
        }
        return group.awaits(this);
    }

    /** What the smallest chain that waits for it holds. */
    public long leastWaiterBytes() {
        long least = waiter == null ? 0 : Long.MAX_VALUE;
        for (Call call = waiter; call != null; call = call.nextWaiter) {
            least = Math.min(least, call.chain.heldBytes());
        }
        return least;
    }

    /** Gives up on a lookup that nobody wants. A later chain may ask again. */
    public void drop() {
        state = State.UNASKED;
        waiter = null;
    }

    /** Asks the source unless that is under way, and returns whether the answer is there. */
    boolean ask(Source source) {
        if (state == State.UNASKED) {
            state = State.ASKED;
            source.lookUp(this);
        }
        return state == State.FILLED;
    }

    public byte @Nullable [] value() {
        return value;
    }

    List<Entry> entries() {
        return Objects.requireNonNull(entries);
    }

    /** Whether an earlier decoding will do. The run then pays what that one's constructors used, as if it had its own. */
    boolean reuseDecoded(TableType table, Program program) {
        if (decodedAs != table) {
            return false;
        }
        program.charge(decodingCost);
        return true;
    }

    void decode(TableType table, Program program) {
        long stepsLeft = program.stepsLeft();
        long bytesLeft = program.bytesLeft();
        decoded = range == null
                ? Optional.ofNullable(table.value().fromBytes(Objects.requireNonNull(value)))
                : Tables.decode(table, entries());
        decodingCost = program.costSince(stepsLeft, bytesLeft);
        decodedAs = table.value().isShareable() ? table : null;
    }

    /** An {@link Optional} for a row, or the list of a range's rows. */
    @Nullable
    Object decoded() {
        return decoded;
    }

    int servedBy() {
        return servedBy;
    }

    private void filled(int node) {
        state = State.FILLED;
        servedBy = node;
        group.filled(this);
        for (Call call = takeWaiter(); call != null; call = takeWaiter()) {
            call.wake();
        }
    }

    private @Nullable Call takeWaiter() {
        Call first = waiter;
        if (first != null) {
            waiter = first.nextWaiter;
            first.nextWaiter = null;
        }
        return first;
    }
}
