package dev.stillframe.core.chain;

import dev.stillframe.core.catalog.Catalog;
import dev.stillframe.core.metrics.Counter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What this node has learnt about one frame, shared by the chains that run at it. It holds no snapshot. */
final class View {
    /** A frame of an idle cluster lasts long, so its view is replaced when it has gathered this many rows. */
    private static final int MOST_SHARED_ROWS = 4096;

    private static final int FIRST_SLOTS = 128;
    private static final int MOST_PROBES = 32;
    private static final long MOST_SHARED_BYTES = 1 << 20;

    private final Chains chains;
    private final long frame;
    private final Catalog guess;
    private final @Nullable GroupView[] groups;

    // An open table. The hashes lie apart, so that a search touches no other call's lookup, which would be a cache
    // miss.
    private @Nullable Lookup[] lookups = new Lookup[FIRST_SLOTS];
    private int[] hashes = new int[FIRST_SLOTS];
    private int rows;
    private int users;
    private long sharedBytes;

    View(Chains chains, long frame, int groups) {
        this.chains = chains;
        this.frame = frame;
        this.guess = chains.source().likelyCatalog();
        this.groups = new GroupView[groups];
    }

    long frame() {
        return frame;
    }

    Chains chains() {
        return chains;
    }

    Source source() {
        return chains.source();
    }

    void enter() {
        users++;
    }

    void leave() {
        users--;
    }

    boolean isUnused() {
        return users == 0;
    }

    boolean takesNewChains() {
        return rows < MOST_SHARED_ROWS;
    }

    /** Past a limit it lets go of its rows, which then last only as long as the chains that read them. */
    void countBytes(long bytes) {
        sharedBytes += bytes;
        if (sharedBytes < MOST_SHARED_BYTES) {
            return;
        }
        sharedBytes = 0;
        Arrays.fill(lookups, null);
    }

    GroupView group(int number) {
        GroupView group = groups[number];
        if (group == null) {
            group = new GroupView(this, number, guess);
            groups[number] = group;
        }
        return group;
    }

    /** The one lookup of a table's row. Its key names its shard, and so its group. */
    Lookup row(GroupView group, byte[] key, int hash) {
        if (2 * rows >= lookups.length) {
            grow();
        }
        for (int probe = 0; probe < MOST_PROBES; probe++) {
            int slot = (hash + probe) & (lookups.length - 1);
            Lookup row = lookups[slot];
            if (row == null) {
                rows++;
                hashes[slot] = hash;
                row = new Lookup(group, key, hash);
                lookups[slot] = row;
                return row;
            }
            if (hashes[slot] == hash && Arrays.equals(row.key(), key)) {
                chains.counters().increment(Counter.ROWS_REUSED);
                return row;
            }
        }
        // Keys that were made to collide go unshared.
        return new Lookup(group, key, hash);
    }

    private void grow() {
        @Nullable Lookup[] oldLookups = lookups;
        int[] oldHashes = hashes;
        lookups = new Lookup[4 * oldLookups.length];
        hashes = new int[lookups.length];
        for (int old = 0; old < oldLookups.length; old++) {
            if (oldLookups[old] != null) {
                int slot = oldHashes[old] & (lookups.length - 1);
                while (lookups[slot] != null) {
                    slot = (slot + 1) & (lookups.length - 1);
                }
                lookups[slot] = oldLookups[old];
                hashes[slot] = oldHashes[old];
            }
        }
    }
}
