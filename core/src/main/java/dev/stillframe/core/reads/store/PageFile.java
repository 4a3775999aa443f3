package dev.stillframe.core.reads.store;

import dev.stillframe.core.runtime.host.ScratchFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives {@link Page}s their places in a scratch file. A place is free once no newest leaf is based on its page, and the page's
 * write has ended. An old version or a lane may still name the page then, and finds that it is gone. For the store's writer.
 */
final class PageFile {
    /** How many gaps are tried for a page of several blocks, before the file grows. */
    private static final int MOST_GAPS = 64;

    final ScratchFile file;
    final int blockBytes;

    /** Pages stay on the heap until they are written, and any thread may read them there. */
    private final Map<Long, byte[]> unwritten = new ConcurrentHashMap<>();

    private final BitSet freeBlocks = new BitSet(0);
    private List<Long> unsent = new ArrayList<>();

    /** By a page's first block, how many leaves are based on it. */
    private int[] users = {};

    private int fileBlocks;
    private int takenBlocks;
    private int nextBlock;
    private int serial;
    private long unwrittenBytes;

    PageFile(ScratchFile file, int mostLeafBytes) {
        this.file = file;
        this.blockBytes = Math.max(file.blockBytes(), 2 * mostLeafBytes / (Page.MOST_BLOCKS + 1));
    }

    /** Any thread. */
    byte @Nullable [] unwritten(long name) {
        return unwritten.isEmpty() ? null : unwritten.get(name);
    }

    /** Any thread: a page's place, with an array to read it into. */
    ScratchFile.Extent extentOf(long name) {
        return new ScratchFile.Extent(positionOf(name), new byte[bytesOf(name)]);
    }

    int bytesOf(long name) {
        return Page.blocksOf(name) * blockBytes;
    }

    long usedBytes() {
        return (long) takenBlocks * blockBytes;
    }

    long unwrittenBytes() {
        return unwrittenBytes;
    }

    long roomBytes() {
        return Math.min(file.roomBytes(), (long) Page.MOST_FILE_BLOCKS * blockBytes);
    }

    /** Makes a page, and returns its name, or {@link Page#NONE} if the file has no room. */
    long add(List<byte[]> leaves) {
        int blocks = Math.ceilDiv(Page.bytesOf(leaves), blockBytes);
        int first = take(blocks);
        if (first < 0) {
            return Page.NONE;
        }
        long name = Page.nameOf(first, blocks, ++serial);
        byte[] page = new byte[bytesOf(name)];
        Page.write(name, leaves, page);
        takenBlocks += blocks;
        unwritten.put(name, page);
        unwrittenBytes += page.length;
        unsent.add(name);
        return name;
    }

    /** Counts one more or one fewer leaf that is based on a page, and returns whether that was its first or its last. */
    boolean count(long name, int sign) {
        int block = Page.firstBlockOf(name);
        users[block] += sign;
        if (users[block] < 0 || freeBlocks.get(block)) {
            throw new IllegalStateException("a leaf is based on a page that has been freed");
        }
        freeIfUnused(name);
        return users[block] == (sign > 0 ? 1 : 0);
    }

    /** The pages that have been added since this was last called. */
    List<Long> takeUnsent() {
        if (unsent.isEmpty()) {
            return List.of();
        }
        List<Long> taken = unsent;
        unsent = new ArrayList<>();
        return List.copyOf(taken);
    }

    ScratchFile.Extent toWrite(long name) {
        return new ScratchFile.Extent(positionOf(name), Objects.requireNonNull(unwritten.get(name)));
    }

    void writeEnded(long name) {
        unwritten.remove(name);
        unwrittenBytes -= bytesOf(name);
        freeIfUnused(name);
    }

    private long positionOf(long name) {
        return (long) Page.firstBlockOf(name) * blockBytes;
    }

    private void freeIfUnused(long name) {
        int first = Page.firstBlockOf(name);
        if (users[first] == 0 && unwritten(name) == null) {
            freeBlocks.set(first, first + Page.blocksOf(name));
            takenBlocks -= Page.blocksOf(name);
        }
    }

    /** Goes round the gaps in order, so that pages which are made together tend to lie together. Returns -1 if there is no room. */
    private int take(int blocks) {
        for (int gaps = 0; gaps < MOST_GAPS && fileBlocks - takenBlocks >= blocks; gaps++) {
            int first = freeBlocks.nextSetBit(nextBlock);
            if (first >= 0 && freeBlocks.get(first, first + blocks).cardinality() == blocks) {
                nextBlock = first + blocks;
                freeBlocks.clear(first, nextBlock);
                return first;
            }
            nextBlock = first < 0 ? 0 : freeBlocks.nextClearBit(first);
        }
        if ((long) (fileBlocks + blocks) * blockBytes > roomBytes()) {
            return -1;
        }
        fileBlocks += blocks;
        if (fileBlocks > users.length) {
            users = Arrays.copyOf(users, fileBlocks + fileBlocks / 2);
        }
        return fileBlocks - blocks;
    }
}
