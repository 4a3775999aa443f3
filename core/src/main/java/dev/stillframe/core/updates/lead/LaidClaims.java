package dev.stillframe.core.updates.lead;

import dev.stillframe.core.group.ledger.Range;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The claims in one open block, in the order in which they were laid. Most are on a few single rows, and are found by key. A backlog has
 * many claims and many runs, and to compare each with each would fill the open block and so prolong the backlog.
 */
final class LaidClaims {
    private static final int MOST_INDEXED_ROWS = 16;

    private final List<BlockBuilder.Claim> claims = new ArrayList<>();
    private final Map<ByteBuffer, BitSet> byKey = new HashMap<>();

    /** Those that any run may spoil. */
    private final BitSet wide = new BitSet();

    void add(BlockBuilder.Claim claim) {
        ReadSet readSet = claim.readSet();
        int place = claims.size();
        claims.add(claim);
        if (readSet.needTurn() || !areFewRows(readSet.reads()) || !areFewRows(readSet.calledReads())) {
            wide.set(place);
            return;
        }
        for (List<Range> rows : List.of(readSet.reads(), readSet.calledReads())) {
            rows.forEach(row -> byKey.computeIfAbsent(ByteBuffer.wrap(row.from()), _ -> new BitSet())
                    .set(place));
        }
    }

    /** The first claim that passes a test, among those that a run which wrote these keys may have spoilt. */
    BlockBuilder.@Nullable Claim first(Set<byte[]> writtenKeys, Predicate<BlockBuilder.Claim> test) {
        if (claims.isEmpty()) {
            return null;
        }
        var suspects = (BitSet) wide.clone();
        for (byte[] key : writtenKeys) {
            BitSet onKey = byKey.get(ByteBuffer.wrap(key));
            if (onKey != null) {
                suspects.or(onKey);
            }
        }
        for (int place = suspects.nextSetBit(0); place >= 0; place = suspects.nextSetBit(place + 1)) {
            if (test.test(claims.get(place))) {
                return claims.get(place);
            }
        }
        return null;
    }

    private static boolean areFewRows(List<Range> ranges) {
        return ranges.size() <= MOST_INDEXED_ROWS && ranges.stream().allMatch(LaidClaims::isOneRow);
    }

    private static boolean isOneRow(Range range) {
        int length = range.from().length;
        return range.to().length == length + 1
                && range.to()[length] == 0
                && Arrays.equals(range.from(), 0, length, range.to(), 0, length);
    }
}
