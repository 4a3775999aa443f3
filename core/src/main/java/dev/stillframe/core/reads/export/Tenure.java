package dev.stillframe.core.reads.export;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Homes;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * A group held one shard of a table at every frame between two, and gives all of its changes after the first. A shard is
 * claimed before it is released, so the tenures of its holders overlap.
 *
 * @param shards how many the service had then. The shard has the keys whose hashes leave its number as the remainder
 */
record Tenure(int shard, int shards, long from, long to) {
    private static final int MOST_REMAINDERS = 100_000;

    static Tenure read(Decoder in) {
        int shards = 1 + in.below(Homes.MOST_SHARDS * Homes.MOST_SHARDS);
        return new Tenure(in.below(shards), shards, in.i64(), in.i64());
    }

    void write(Encoder out) {
        out.varint(shards - 1L).varint(shard).i64(from).i64(to);
    }

    /** The last stamp up to which some tenures cover every key without a break, from a frame on. */
    static long reach(List<Tenure> tenures, long frame) {
        List<Tenure> inOrder =
                tenures.stream().sorted(Comparator.comparingLong(Tenure::from)).toList();
        long remainders = 1;
        for (Tenure tenure : inOrder) {
            long finer = leastCommonMultiple(remainders, tenure.shards);
            remainders = finer <= Math.max(MOST_REMAINDERS, tenure.shards) ? finer : remainders;
        }
        long[] reached = new long[(int) remainders];
        Arrays.fill(reached, frame);
        for (Tenure tenure : inOrder) {
            for (int at = tenure.shard; remainders % tenure.shards == 0 && at < remainders; at += tenure.shards) {
                if (tenure.from <= reached[at]) {
                    reached[at] = Math.max(reached[at], tenure.to);
                }
            }
        }
        return Arrays.stream(reached).min().orElseThrow();
    }

    private static long leastCommonMultiple(long one, long other) {
        return one % other == 0
                ? one
                : one / BigInteger.valueOf(one).gcd(BigInteger.valueOf(other)).longValue() * other;
    }
}
