package dev.stillframe.core.reads.kept;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.reads.store.Store;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of one group's file. Its calls block, and one worker at a time has it.
 *
 * <pre>
 * entry: length (4) | its complement (4) | the CRC-32C of the last entry's checksum and this body (4) | body
 * </pre>
 *
 * Each checksum covers the one before, so whatever is read is a series that was once written, in that order.
 */
final class RowsFile {
    static final String PREFIX = "kept-rows-";

    private static final String DRAFT = ".draft";
    private static final int HEAD_BYTES = 3 * Integer.BYTES;

    /** The rule needs no sync. But a log on the same disk would wait behind whatever the kernel had gathered. */
    private static final long MOST_UNSYNCED_BYTES = 2 << 20;

    private final Disk disk;
    private final int group;
    private final boolean draft;
    private @Nullable DiskFile file;
    private long end;
    private int checksum;
    private long syncedEnd;
    private boolean appending;

    RowsFile(Disk disk, int group, boolean draft) {
        this.disk = disk;
        this.group = group;
        this.draft = draft;
    }

    static String nameOf(int group) {
        return PREFIX + Topology.groupName(group);
    }

    static String draftNameOf(int group) {
        return nameOf(group) + DRAFT;
    }

    /** The next entry, or null at the end of what is sound. If it throws, it stays where it was. */
    Entry.@Nullable Read next(Store store) throws IOException {
        DiskFile open = open();
        long left = open.size() - end - HEAD_BYTES;
        if (left <= 0) {
            return null;
        }
        ByteBuffer head = ByteBuffer.allocate(HEAD_BYTES);
        open.read(end, head.array(), 0, HEAD_BYTES);
        int length = head.getInt();
        if (length <= 0 || length > left || head.getInt() != ~length) {
            return null;
        }
        byte[] body = new byte[length];
        open.read(end + HEAD_BYTES, body, 0, length);
        int sum = checksumOf(body, 0, length);
        if (sum != head.getInt()) {
            return null;
        }
        Entry.Read entry = Entry.read(body, end == 0, group, store);
        checksum = sum;
        end += HEAD_BYTES + length;
        return entry;
    }

    /** Writes after the last entry that was read or written, in the place of all that followed it. */
    void append(List<Entry.Written> entries, Encoder out) throws IOException {
        DiskFile open = open();
        if (!appending) {
            appending = true;
            syncedEnd = end;
            open.truncate(end);
        }
        out.truncate(0);
        for (Entry.Written entry : entries) {
            int start = out.size();
            entry.write(out.i32(0).i32(0).i32(0));
            int length = out.size() - start - HEAD_BYTES;
            checksum = checksumOf(out.buffer(), start + HEAD_BYTES, length);
            ByteBuffer.wrap(out.buffer(), start, HEAD_BYTES)
                    .putInt(length)
                    .putInt(~length)
                    .putInt(checksum);
        }
        open.write(end, out.buffer(), 0, out.size());
        end += out.size();
        if (end - syncedEnd >= MOST_UNSYNCED_BYTES) {
            syncedEnd = end;
            open.sync();
        }
    }

    /** Has a draft take the place of the group's file. It is opened again under that name. */
    void replace(RowsFile older) throws IOException {
        open().sync();
        close();
        older.close();
        disk.rename(draftNameOf(group), nameOf(group));
        file = disk.open(nameOf(group));
    }

    void close() {
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException _) {
            // The descriptor is gone all the same, and nothing relies on what was not written.
        }
    }

    private DiskFile open() throws IOException {
        if (file == null) {
            file = disk.open(draft ? draftNameOf(group) : nameOf(group));
        }
        return file;
    }

    private int checksumOf(byte[] bytes, int offset, int length) {
        CRC32C sum = new CRC32C();
        sum.update(ByteBuffer.allocate(Integer.BYTES).putInt(checksum).array());
        sum.update(bytes, offset, length);
        return (int) sum.getValue();
    }
}
