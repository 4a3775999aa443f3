package dev.stillframe.core.reads.store;

import dev.stillframe.core.runtime.host.ScratchFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The pages that one read has had from disk, and those that it has found it lacks. It keeps them itself, so nothing that the store
 * does meanwhile can take them away. They come in <i>rounds</i>, and the read runs again after each. One thread owns it.
 */
public final class PageSet {
    /** A read that needs more is better off beside its group's state. */
    private static final int MOST_BYTES = 4 << 20;

    private final PageFile pages;
    private final Map<Long, PageRead> byName = new HashMap<>();
    private List<PageRead> lacking = new ArrayList<>();
    private long bytes;
    private int rounds;
    private boolean hopeless;

    PageSet(PageFile pages) {
        this.pages = pages;
    }

    /** How many pages the next round would bring. It is 0 once one has proved unsound, or they are too many. */
    public int lacking() {
        return hopeless ? 0 : lacking.size();
    }

    /** How many rounds have ended. */
    public int rounds() {
        return rounds;
    }

    /** What its pages take on the heap, with those that it lacks. */
    public long heapBytes() {
        return bytes;
    }

    /** Begins a round. Any thread may call {@code done}, after which the owner calls {@link #endRound}. */
    public void beginRound(Runnable done) {
        List<ScratchFile.Extent> extents = new ArrayList<>(lacking.size());
        for (PageRead read : lacking) {
            extents.add(read.extent);
        }
        pages.file.read(extents, done);
    }

    /** Checks what has come, and returns it, for {@link DiskTier#hear}. */
    public List<PageRead> endRound() {
        List<PageRead> come = lacking;
        lacking = new ArrayList<>();
        rounds++;
        for (PageRead read : come) {
            read.check();
            hopeless |= !read.isSound();
        }
        return come;
    }

    /** A page, or else null, and the next round brings it. */
    byte @Nullable [] get(long name, int group, byte[] key, int length, boolean scans) {
        PageRead read = byName.get(name);
        if (read != null) {
            return read.isSound() ? read.extent.bytes() : null;
        }
        hopeless |= bytes > MOST_BYTES;
        if (!hopeless) {
            read = new PageRead(group, Arrays.copyOf(key, length), name, scans, pages);
            byName.put(name, read);
            lacking.add(read);
            bytes += pages.bytesOf(name);
        }
        return null;
    }
}
