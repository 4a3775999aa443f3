package dev.stillframe.core.reads.chain;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.lent.Amendment;
import dev.stillframe.core.group.lent.Loan;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A key or range that a chain read in a group, and that its proof must cover. */
public record Reading(int group, Range range) implements Comparable<Reading> {
    /** The most that one proof covers, beside those that are {@linkplain #isOfLoans of loans}. */
    static final int MOST = 10_000;

    /** A row may have a mark and an amendment. */
    static final int MOST_OF_LOANS = 2 * MOST;

    /** The most that their keys may come to, which is well within a batch. */
    static final long MOST_BYTES = 16 << 20;

    static Reading read(Decoder in) {
        return new Reading(in.below(Integer.MAX_VALUE), Range.read(in));
    }

    /** Whether the platform has made it, to learn what has become of a row that may be lent. */
    boolean isOfLoans() {
        long table = StateKeys.tableOf(range.from());
        return table == Loan.MARKS || table == Amendment.TABLE;
    }

    long bytes() {
        return (long) range.from().length + range.to().length;
    }

    void write(Encoder out) {
        range.write(out.varint(group));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Reading that
                && group == that.group
                && Arrays.equals(range.from(), that.range.from())
                && Arrays.equals(range.to(), that.range.to())
                && range.limit() == that.range.limit()
                && range.backward() == that.range.backward();
    }

    /** Clients choose keys, and an order keeps a map quick even if their hashes collide. */
    @Override
    public int compareTo(Reading other) {
        return Arrays.compareUnsigned(range.from(), other.range.from());
    }

    @Override
    public int hashCode() {
        return 31 * group + Arrays.hashCode(range.from());
    }
}
