package dev.stillframe.core.group.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** A check of one of a snapshot's {@link Chunks} against its hashes, both in memory and on disk. */
public final class Scrub extends Stretch {
    /** Records with no more than this between them are read together. */
    private static final int NEAR_BYTES = 4 << 10;

    private final Hasher hasher = new Hasher();
    private final Snapshot snapshot;
    private final List<KeyRange> lost = new ArrayList<>();
    /** Where the nodes that are in memory lie on disk. */
    private final List<Place> records = new ArrayList<>();

    private boolean memoryDamaged;
    private long soundFrom;

    private Scrub(Snapshot snapshot, int chunk) {
        super(chunk);
        this.snapshot = snapshot;
    }

    /** Blocks. */
    public static Scrub of(Snapshot snapshot, int chunk) {
        Scrub scrub = new Scrub(snapshot, chunk);
        scrub.walk(snapshot);
        scrub.checkRecords();
        return scrub;
    }

    /** For a replica that has no peer to rebuild from. It must stop, and make its state again from its disk. */
    public static IllegalStateException damagedMemory() {
        return new IllegalStateException(
                "its state has been damaged in memory. A restart makes it again from the disk");
    }

    /** Whether every row can still be read, and is right. */
    public boolean isIntact() {
        return !memoryDamaged && lost.isEmpty();
    }

    public boolean isMemoryDamaged() {
        return memoryDamaged;
    }

    /** The keys below pages that are damaged on disk, and not in memory. */
    public List<KeyRange> lost() {
        return lost;
    }

    /** The file after the last with a damaged page that memory still has. */
    long soundFrom() {
        return soundFrom;
    }

    @Override
    void visit(Pageable page, long start, KeyRange keys) {
        try {
            Pageable loaded = page.peek();
            Place place = page.place();
            if (loaded == page && startsHere(start)) {
                memoryDamaged |= !hasher.matches(page);
                if (place != null && page instanceof Blob blob) {
                    note(place, PageRecord.isIntact(blob, place));
                } else if (place != null) {
                    records.add(place);
                }
            }
            if (loaded instanceof Leaf leaf && startsHere(start)) {
                checkResidentRows(leaf);
            }
            visitParts(loaded, start, keys);
        } catch (DamagedPage _) {
            if (startsHere(start)) {
                lost.add(keys);
            }
        }
    }

    @Override
    boolean needs(Pageable page, long start) {
        return !(page instanceof Blob) || startsHere(start);
    }

    private void checkRecords() {
        records.sort(Comparator.comparingLong((Place place) -> place.span().newest().number)
                .thenComparingInt(Place::offset));
        int first = 0;
        for (int i = 1; i <= records.size(); i++) {
            if (i == records.size() || !isJustAfter(records.get(i), records.get(i - 1))) {
                note(records.get(first), PageRecord.areIntact(records.subList(first, i)));
                first = i;
            }
        }
    }

    private static boolean isJustAfter(Place place, Place before) {
        return place.span().newest() == before.span().newest() && place.offset() - before.end() <= NEAR_BYTES;
    }

    private void note(Place place, boolean intact) {
        if (!intact) {
            soundFrom = Math.max(soundFrom, place.span().newest().number + 1);
        }
    }

    private void checkResidentRows(Leaf leaf) {
        byte[] page = leaf.page();
        for (int i = 0; i < Page.count(page); i++) {
            byte[] key = Page.key(page, i);
            if (snapshot.cache.resident.has(key)) {
                byte[] kept = snapshot.get(key);
                Blob blob = leaf.blob(i);
                memoryDamaged |= kept == null
                        || !(blob == null
                                ? Arrays.equals(kept, Page.value(page, i))
                                : Arrays.equals(hasher.hashValue(kept, 0, kept.length), blob.hash()));
            }
        }
    }
}
