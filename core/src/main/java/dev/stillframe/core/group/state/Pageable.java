package dev.stillframe.core.group.state;

import dev.stillframe.core.base.thread.DiskWaits;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * A node or a large value. Its hash and size are always in memory. Once it has a {@link Place} on disk its contents may be
 * dropped, and are read again when they are asked for. The object stays, so every snapshot that shares it gains from either.
 *
 * <p>Contents are dropped while other threads use them. So each accessor reads its field once, and whatever it returns stays
 * good. Two calls may return different arrays, which are equal.
 */
abstract sealed class Pageable permits Subtree, Blob {
    static final Pageable[] NO_PARTS = {};

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    /** The heap that it would take with all below it, or zero until it is hashed. */
    private long bytes;

    // The hash lives in the node, which saves an array and a cache miss for each child when its parent is hashed.
    private long hash0;
    private long hash1;
    private long hash2;
    private long hash3;

    // So does its place, since each object costs the collector a cache miss. These belong together under its monitor.
    private volatile @Nullable FileSpan span;
    private int offset;
    private int recordBytes;
    private long storedBytes;
    private long height;

    /** How many {@link HeldPages} have it. Changed under its monitor. */
    private int holds;

    /** How many sweeps of the cache have passed since it was used. Threads race for it, which only blurs the count. */
    byte age;

    /** Whether the present sweep has found it in the newest state. */
    boolean counted;

    abstract boolean isLoaded();

    /** Its children or large values as far as they are known without the disk, with gaps. */
    @Nullable
    Pageable[] loadedParts() {
        return NO_PARTS;
    }

    /** All of those. */
    @Nullable
    Pageable[] parts() {
        return NO_PARTS;
    }

    /** About the heap that its contents take now, without its parts. */
    abstract long contentBytes();

    /** About the heap of its object and its place, which its parent keeps whether or not it is loaded. */
    int handleBytes() {
        return 128;
    }

    /** Takes a copy's contents if it has none, and else gives the copy its own, so that both have the same parts. */
    abstract void share(Pageable copy);

    abstract void dropContents();

    final boolean isHashed() {
        return bytes != 0;
    }

    final long bytes() {
        return bytes;
    }

    final void setHash(Decoder hash, long subtreeBytes) {
        hash0 = hash.i64();
        hash1 = hash.i64();
        hash2 = hash.i64();
        hash3 = hash.i64();
        bytes = subtreeBytes;
    }

    /** Ends a draft's right to change it, in a tree whose hashes nobody asks for. */
    final void freeze() {
        if (!isHashed()) {
            bytes = 1;
            for (Pageable part : parts()) {
                if (part != null) {
                    part.freeze();
                }
            }
        }
    }

    final Encoder writeHash(Encoder out) {
        return out.i64(hash0).i64(hash1).i64(hash2).i64(hash3);
    }

    final void copyHash(byte[] into, int offset) {
        LONG.set(into, offset, hash0);
        LONG.set(into, offset + 8, hash1);
        LONG.set(into, offset + 16, hash2);
        LONG.set(into, offset + 24, hash3);
    }

    final byte[] hash() {
        return writeHash(new Encoder()).toBytes();
    }

    final boolean hasHashOf(Pageable other) {
        return hash0 == other.hash0 && hash1 == other.hash1 && hash2 == other.hash2 && hash3 == other.hash3;
    }

    /** Null until it has been written. Cleaning may give it another. */
    final synchronized @Nullable Place place() {
        FileSpan files = span;
        return files == null ? null : new Place(files, offset, recordBytes, storedBytes, height);
    }

    /** Whether it has a {@link #place}, which it then never loses. */
    final boolean isWritten() {
        return span != null;
    }

    final synchronized void moveTo(Place written) {
        offset = written.offset();
        recordBytes = written.length();
        storedBytes = written.storedBytes();
        height = written.height();
        span = written.span();
    }

    final void touch() {
        if (age != 0) {
            age = 0;
        }
    }

    /** Reads its contents into the cache. Returns a copy that has them too, and that nothing evicts. */
    final Pageable load() {
        Place from = placeToRead();
        Pageable copy = PageRecord.read(this, from);
        boolean added;
        synchronized (this) {
            added = !isLoaded();
            share(copy);
        }
        age = 0;
        if (added) {
            from.span().newest().cache.loaded(this);
        }
        return copy;
    }

    /** Itself if it is loaded, and else a copy from the disk. A walk through a whole state so leaves the cache as it is. */
    final Pageable peek() {
        return isLoaded() ? this : PageRecord.read(this, placeToRead());
    }

    /** Returns false if it is held, or has yet to be written. */
    final synchronized boolean evict() {
        if (!mayBeEvicted()) {
            return false;
        }
        dropContents();
        return true;
    }

    /** The same, unless one of its parts is loaded. */
    final boolean evictIfBare() {
        for (Pageable part : loadedParts()) {
            if (part != null && part.isLoaded()) {
                return false;
            }
        }
        return evict();
    }

    final boolean mayBeEvicted() {
        return holds == 0 && isWritten();
    }

    final synchronized void addHolds(int count) {
        holds += count;
    }

    /** Wraps the read of a field that another thread may have just loaded. A node's shallow inlining makes a handle dearer than a fence. */
    static <T> @Nullable T acquired(@Nullable T contents) {
        VarHandle.acquireFence();
        return contents;
    }

    /** Wraps what is written to such a field. */
    static <T> @Nullable T released(@Nullable T contents) {
        VarHandle.releaseFence();
        return contents;
    }

    /** Every read of a page begins here. */
    private Place placeToRead() {
        Place known = place();
        if (known == null) {
            throw new MalformedException("the proof does not hold a value that was read");
        }
        if (!DiskWaits.areAllowed()) {
            known.span().newest().cache.missed();
            throw new PageMiss(this);
        }
        return known;
    }
}
