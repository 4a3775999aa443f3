package dev.stillframe.core.cache;

/**
 * Brings many cached rows into the processor's own cache. Java has no prefetch, but the processor runs the loads of a
 * short loop all at once.
 */
public final class Warming {
    private final RowCache[] caches;
    private final int[] hashes;
    private final long[] positions;

    /** Keeps what was loaded, or the compiler would leave the loads out. */
    private final long[] loaded;

    private int count;

    public Warming(int rows) {
        this.caches = new RowCache[rows];
        this.hashes = new int[rows];
        this.positions = new long[rows];
        this.loaded = new long[rows];
    }

    public void add(RowCache cache, int group, int keyHash) {
        caches[count] = cache;
        hashes[count++] = RowCache.mix(group, keyHash);
    }

    public void run() {
        for (int i = 0; i < count; i++) {
            loaded[i] = caches[i].touchIndex(hashes[i]);
        }
        for (int i = 0; i < count; i++) {
            positions[i] = caches[i].locate(hashes[i]);
        }
        for (int i = 0; i < count; i++) {
            loaded[i] = caches[i].touchEntry(positions[i]);
        }
    }

    /** Whether the row that was added with this number is certainly not cached. */
    public boolean missed(int number) {
        return positions[number] == 0;
    }
}
