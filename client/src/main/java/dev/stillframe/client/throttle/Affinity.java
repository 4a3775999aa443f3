package dev.stillframe.client.throttle;

import java.util.List;
import java.util.function.IntPredicate;

/**
 * Sends the reads of one key to one reader, so that readers which lack memory each keep other rows in it. Every key ranks the readers,
 * alike in all clients (rendezvous hashing). A read goes to the first that can take it and has not had more than its share, so a hot
 * key spills to the second, and then further. One thread at a time may use it.
 */
public final class Affinity {
    public static final int NONE = -1;

    /** How far above its share a reader may be, and so many reads besides. */
    private static final double MOST_LOAD = 1.125;

    private static final double FREE_READS = 8;

    /** It remembers about so many reads for each reader. With fewer, chance alone would spill many. */
    private static final int MEMORY_READS = 512;

    private final int[] seeds;
    private final int[] weights;
    private final double[] sent;
    private final boolean[] able;
    private int sinceAged;

    public Affinity(List<String> urls, List<Integer> weights) {
        this.seeds = urls.stream().mapToInt(Affinity::hashOf).toArray();
        this.weights = weights.stream().mapToInt(Integer::intValue).toArray();
        this.sent = new double[seeds.length];
        this.able = new boolean[seeds.length];
    }

    /** The place of the reader for a key, among those that may take a read now, or {@link #NONE} if there are none. */
    public int pick(String key, IntPredicate mayTake) {
        double reads = 1;
        double weight = 0;
        for (int reader = 0; reader < seeds.length; reader++) {
            able[reader] = weights[reader] > 0 && mayTake.test(reader);
            reads += able[reader] ? sent[reader] : 0;
            weight += able[reader] ? weights[reader] : 0;
        }
        int hash = hashOf(key);
        int best = NONE;
        double bestRank = Double.NEGATIVE_INFINITY;
        for (int reader = 0; reader < seeds.length; reader++) {
            if (able[reader] && sent[reader] < MOST_LOAD * reads * weights[reader] / weight + FREE_READS) {
                double rank =
                        Math.log((Integer.toUnsignedLong(mix(hash ^ seeds[reader])) + 0.5) / 0x1p32) / weights[reader];
                best = rank > bestRank ? reader : best;
                bestRank = Math.max(rank, bestRank);
            }
        }
        if (best != NONE) {
            count(best);
        }
        return best;
    }

    private void count(int reader) {
        sent[reader]++;
        if (++sinceAged >= MEMORY_READS * seeds.length / 2) {
            sinceAged = 0;
            for (int each = 0; each < sent.length; each++) {
                sent[each] /= 2;
            }
        }
    }

    /** FNV-1a, of UTF-16 code units. */
    private static int hashOf(String text) {
        int hash = 0x811C9DC5;
        for (int i = 0; i < text.length(); i++) {
            hash = (hash ^ text.charAt(i)) * 0x01000193;
        }
        return mix(hash);
    }

    /** MurmurHash3's finalizer. */
    private static int mix(int value) {
        int hash = (value ^ (value >>> 16)) * 0x85EBCA6B;
        hash = (hash ^ (hash >>> 13)) * 0xC2B2AE35;
        return hash ^ (hash >>> 16);
    }
}
