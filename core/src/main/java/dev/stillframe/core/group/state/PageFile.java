package dev.stillframe.core.group.state;

import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.runtime.host.DiskFile;
import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** A file of {@link PageRecord}s, end to end. One thread appends to it, and any may read what has been appended. */
final class PageFile {
    static final String PREFIX = "pages-";

    final long number;
    final PageCache cache;
    final DiskFile file;

    private volatile long size;

    /** The spans that start here, by their newest files, so that nodes share them. A deleted file must keep no other alive. */
    private volatile @Nullable Map<PageFile, FileSpan> spans = new ConcurrentHashMap<>();

    PageFile(long number, DiskFile file, long size, PageCache cache) {
        this.number = number;
        this.file = file;
        this.size = size;
        this.cache = cache;
    }

    static String nameOf(long number) {
        return PREFIX + String.format(Locale.ROOT, "%012d", number);
    }

    long size() {
        return size;
    }

    @Nullable
    Map<PageFile, FileSpan> spans() {
        return spans;
    }

    byte[] read(int offset, int length) throws IOException {
        if ((long) offset + length > size) {
            throw new MalformedException("it lies beyond the end of the file");
        }
        byte[] record = new byte[length];
        file.read(offset, record, 0, length);
        return record;
    }

    void append(byte[] records, int length) throws IOException {
        long end = size;
        file.write(end, records, 0, length);
        size = end + length;
    }

    void forgetSpansTo(LongPredicate retired) {
        Objects.requireNonNull(spans).keySet().removeIf(newest -> retired.test(newest.number));
    }

    /** Hears that no checkpoint needs it. Snapshots may. */
    void retire() throws IOException {
        spans = null;
        file.closeWhenUnreachable();
    }
}
