package dev.stillframe.core.group.state;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows. Each change makes a new leaf, unless it only overwrites a value in one that a draft still owns. */
final class Leaf extends Subtree {
    static final int MAX_ROWS = 16;
    static final int MAX_PAGE_BYTES = 512;

    /** A longer value is a {@link Blob}, and its place in the page is empty. */
    static final int MAX_INLINE_BYTES = 256;

    /** Keeps the tree shallow when keys are so long that one fills a page. */
    private static final int MIN_ROWS_TO_SPLIT = 4;

    private static final @Nullable Blob[] NO_BLOBS = {};

    static final Leaf EMPTY = new Hasher().hash(new Leaf(Page.EMPTY, NO_BLOBS));

    /** A leaf without its large values, and the length of every value. */
    record Outline(byte[] page, int[] lengths) {
        boolean hasBlob(int index) {
            return lengths[index] > MAX_INLINE_BYTES;
        }
    }

    /** One element for each row, or none at all if no row has a blob. */
    private @Nullable Blob @Nullable [] blobs;

    Leaf(byte[] page, @Nullable Blob[] blobs) {
        super(page);
        this.blobs = hasAny(blobs) ? blobs : NO_BLOBS;
    }

    /** One that is on disk. */
    Leaf() {
        super(null);
    }

    static Outline readRows(Decoder in) {
        byte[][] keys = Page.readKeys(in);
        int[] lengths = new int[keys.length];
        List<Entry> rows = new ArrayList<>(keys.length);
        for (int i = 0; i < keys.length; i++) {
            lengths[i] = in.below(Integer.MAX_VALUE);
            rows.add(new Entry(keys[i], lengths[i] <= MAX_INLINE_BYTES ? in.raw(lengths[i]) : Page.NO_VALUE));
        }
        return new Outline(Page.of(rows), lengths);
    }

    /** Writes the keys, and then each value's length, with its bytes unless it is a blob. */
    void writeRows(Encoder out) {
        byte[] page = page();
        Page.writeKeys(page, out);
        @Nullable Blob[] all = blobs();
        for (int i = 0, count = Page.count(page); i < count; i++) {
            Blob blob = all.length == 0 ? null : all[i];
            int inline = Page.valueLength(page, i);
            out.varint(blob == null ? inline : blob.length).raw(page, Page.valueStart(page, i), inline);
        }
    }

    int count() {
        return Page.count(page());
    }

    @Nullable
    Blob blob(int index) {
        @Nullable Blob[] all = blobs();
        return all.length == 0 ? null : all[index];
    }

    @Nullable
    Blob blobOf(byte[] key) {
        int index = blobs().length == 0 ? -1 : Page.search(page(), key);
        return index < 0 ? null : blob(index);
    }

    byte[] value(int index) {
        Blob blob = blob(index);
        return blob == null ? Page.value(page(), index) : blob.value().clone();
    }

    /** The caller must not change it. */
    byte[] lendValue(int index) {
        Blob blob = blob(index);
        return blob == null ? Page.value(page(), index) : blob.value();
    }

    /** Writes the value's length plus {@code bias}, then the value. */
    void writeValue(int index, int bias, Encoder out) {
        Blob blob = blob(index);
        if (blob == null) {
            int length = Page.valueLength(page(), index);
            out.varint((long) length + bias).raw(page(), Page.valueStart(page(), index), length);
        } else {
            out.varint((long) blob.value().length + bias).raw(blob.value());
        }
    }

    /** The heap that the leaf takes without its blobs. */
    long ownBytes() {
        return OVERHEAD_BYTES + page().length + (blobs().length == 0 ? 0 : 16 + 4L * blobs().length);
    }

    /** A leaf in which the key has the blob, or without one the inline value. */
    Leaf with(byte[] key, byte[] inline, @Nullable Blob blob) {
        int found = Page.search(page(), key);
        if (found >= 0 && blob == null && blob(found) == null && Page.valueLength(page(), found) == inline.length) {
            Leaf owned = isHashed() ? new Leaf(page().clone(), blobs()) : this;
            System.arraycopy(inline, 0, owned.page(), Page.valueStart(owned.page(), found), inline.length);
            return owned;
        }
        int from = found < 0 ? ~found : found;
        int to = found < 0 ? from : from + 1;
        @Nullable Blob[] nextBlobs = NO_BLOBS;
        if (blob != null || blobs().length > 0) {
            nextBlobs = blobsWithGap(from, to, 1);
            nextBlobs[from] = blob;
        }
        return new Leaf(Page.with(page(), from, to, key, inline), nextBlobs);
    }

    Leaf without(byte[] key) {
        int index = Page.search(page(), key);
        return index < 0 ? this : new Leaf(Page.without(page(), index), blobsWithGap(index, index + 1, 0));
    }

    @Override
    @Nullable
    Pageable[] loadedParts() {
        @Nullable Blob[] loaded = acquired(blobs);
        return loaded == null ? NO_PARTS : loaded;
    }

    @Override
    @Nullable
    Pageable[] parts() {
        return blobs();
    }

    @Override
    void share(Pageable copy) {
        if (isLoaded()) {
            ((Leaf) copy).blobs = blobs;
        } else {
            blobs = released(((Leaf) copy).blobs);
        }
        super.share(copy);
    }

    @Override
    void dropContents() {
        super.dropContents();
        blobs = null;
    }

    @Override
    boolean isOverfull() {
        return count() > MAX_ROWS || (page().length > MAX_PAGE_BYTES && count() >= MIN_ROWS_TO_SPLIT);
    }

    @Override
    int fill() {
        return Math.max(100 * count() / MAX_ROWS, 100 * page().length / MAX_PAGE_BYTES);
    }

    @Override
    Split split(byte[] key) {
        int written = Page.search(page(), key);
        int cut = cut(page(), written);
        byte[] below = Page.key(page(), cut - 1);
        byte[] above = Page.key(page(), cut);
        // A leaf that stays full gives up the whole gap after it. Else keys that descend there would get a leaf each.
        byte[] separator = cut == written && cut == count() - 1
                ? Page.successor(below)
                : Arrays.copyOf(above, Page.sharedBytes(below, above) + 1);
        return new Split(slice(0, cut), separator, slice(cut, count()));
    }

    @Override
    Subtree merge(byte[] separator, Subtree right) {
        Leaf other = right.asLeaf();
        List<Entry> rows = Page.rows(page());
        rows.addAll(Page.rows(other.page()));
        @Nullable Blob[] merged = Arrays.copyOf(blobs(), rows.size());
        System.arraycopy(other.blobs(), 0, merged, count(), other.blobs().length);
        return new Leaf(Page.of(rows), merged);
    }

    private @Nullable Blob[] blobs() {
        @Nullable Blob[] loaded = acquired(blobs);
        return loaded != null ? loaded : ((Leaf) load()).blobs();
    }

    private Leaf slice(int from, int to) {
        return new Leaf(
                Page.slice(page(), from, to), blobs().length == 0 ? blobs() : Arrays.copyOfRange(blobs(), from, to));
    }

    private @Nullable Blob[] blobsWithGap(int from, int to, int gap) {
        @Nullable Blob[] next = new Blob[count() - (to - from) + gap];
        if (blobs().length > 0) {
            System.arraycopy(blobs(), 0, next, 0, from);
            System.arraycopy(blobs(), to, next, from + gap, blobs().length - to);
        }
        return next;
    }

    private static boolean hasAny(@Nullable Blob[] blobs) {
        for (Blob blob : blobs) {
            if (blob != null) {
                return true;
            }
        }
        return false;
    }
}
