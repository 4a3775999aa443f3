package dev.stillframe.core.reads.store;

import dev.stillframe.core.runtime.host.ScratchFile;

/** One page that is read from disk, and the key for which it was first wanted. One thread owns it at a time. */
public final class PageRead {
    final int group;
    final byte[] key;
    final long name;
    final boolean scans;
    final ScratchFile.Extent extent;

    private boolean sound;

    PageRead(int group, byte[] key, long name, boolean scans, PageFile pages) {
        this.group = group;
        this.key = key;
        this.name = name;
        this.scans = scans;
        this.extent = pages.extentOf(name);
    }

    public int heapBytes() {
        return extent.bytes().length;
    }

    /** For when the read has ended. */
    void check() {
        sound = Page.is(name, extent.bytes());
    }

    /** Whether its bytes have been checked, and are the page. */
    boolean isSound() {
        return sound;
    }
}
