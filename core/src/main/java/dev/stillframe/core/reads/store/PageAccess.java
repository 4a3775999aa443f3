package dev.stillframe.core.reads.store;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import org.jspecify.annotations.Nullable;

/** One thread's way to pages. It never reads the disk. While it is open, it notes what is lacking in a {@link PageSet}. */
final class PageAccess {
    /** Looks for a row, only so that its page is noted if it is lacking. */
    @FunctionalInterface
    interface Probe {
        void look(int group, byte[] key, boolean scans, long frame);
    }

    private final PageFile pages;

    /** Rows that are likely to be read soon, of tables that lie partly on disk. */
    private final Encoder expected = new Encoder();

    private @Nullable PageSet set;
    private boolean open;
    private boolean probesScan;
    private long frame;

    PageAccess(PageFile pages) {
        this.pages = pages;
    }

    void open(@Nullable PageSet had, long atFrame) {
        set = had;
        frame = atFrame;
        open = true;
    }

    @Nullable
    PageSet close() {
        PageSet had = set;
        set = null;
        open = false;
        expected.truncate(0);
        return had;
    }

    int blockBytes() {
        return pages.blockBytes;
    }

    boolean lacksAny() {
        return set != null && set.lacking() > 0;
    }

    /** The page that a leaf is based on, or null if it is not at hand. The key is one of that leaf's. */
    byte @Nullable [] get(long name, int group, byte[] key, int length, boolean scans) {
        byte[] page = pages.unwritten(name);
        if (page != null || !open) {
            return page;
        }
        if (set == null) {
            set = new PageSet(pages);
        }
        return set.get(name, group, key, length, scans || probesScan);
    }

    void expect(int group, byte[] key, int length, boolean scans) {
        if (open) {
            expected.varint(group).bool(scans).varint(length).raw(key, 0, length);
        }
    }

    void probeExpected(Probe probe) {
        if (expected.size() > 0) {
            for (Decoder in = new Decoder(expected.buffer(), 0, expected.size()); in.remaining() > 0; ) {
                int group = (int) in.varint();
                probesScan = in.bool();
                probe.look(group, in.bytes(), probesScan, frame);
            }
            probesScan = false;
            expected.truncate(0);
        }
    }
}
