package dev.stillframe.server.conversion;

import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.DiskFile;
import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Writes a replica's vote, log and checkpoint in this release's formats. Whatever those become, the new files must hold the
 * same vote and the same entries as the old, committed or not, and any damage must still show. To consensus a conversion is then
 * only a restart, and nodes may convert at any time and in any order.
 */
final class FileFormats {
    private static final Pattern OLD_NAMES =
            Pattern.compile("vote|first-vote|end-of-log|log-[0-9]+(\\.damaged)?|checkpoint-[0-9]+");
    private static final int PIECE_BYTES = 1 << 20;

    private FileFormats() {}

    /** The files that a conversion replaces. */
    static List<String> oldFiles(Disk disk) throws IOException {
        return disk.list().stream().filter(OLD_NAMES.asMatchPredicate()).toList();
    }

    /** Changes nothing on {@code old}. All that it writes is synced. So far every release has had the same formats of files. */
    static void convert(Disk old, Disk fresh) throws IOException {
        byte[] piece = new byte[PIECE_BYTES];
        for (String name : oldFiles(old)) {
            try (DiskFile from = old.open(name);
                    DiskFile to = fresh.open(name)) {
                long size = from.size();
                for (long at = 0; at < size; at += PIECE_BYTES) {
                    int length = (int) Math.min(PIECE_BYTES, size - at);
                    from.read(at, piece, 0, length);
                    to.write(at, piece, 0, length);
                }
                to.sync();
            }
        }
        fresh.syncFolder();
    }
}
