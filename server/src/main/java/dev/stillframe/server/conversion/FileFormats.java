package dev.stillframe.server.conversion;

import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.checkpoint.StateFiles;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.DiskFile;
import java.io.IOException;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a replica's vote, log and checkpoint in this release's formats. Whatever those become, the new files must hold the
 * same vote and the same entries as the old, committed or not, and any damage must still show. To consensus a conversion is then
 * only a restart, and nodes may convert at any time and in any order.
 */
public final class FileFormats {
    private static final Logger LOG = LoggerFactory.getLogger(FileFormats.class);
    private static final Pattern OLD_NAMES =
            Pattern.compile("vote|first-vote|end-of-log|log-[0-9]+(\\.damaged)?|checkpoint-[0-9]+");
    private static final int PIECE_BYTES = 1 << 20;

    private FileFormats() {}

    /** The files that a conversion replaces. */
    static List<String> oldFiles(Disk disk) throws IOException {
        return disk.list().stream().filter(OLD_NAMES.asMatchPredicate()).toList();
    }

    /** Changes nothing on {@code old}. All that it writes is synced. The vote and the log keep their formats. */
    public static void convert(Disk old, Disk fresh) throws IOException {
        List<String> checkpoints = StateFiles.checkpointNames(old);
        pageLastIntact(checkpoints, old, fresh);
        for (String name : oldFiles(old)) {
            if (!checkpoints.contains(name)) {
                copy(name, old, fresh);
            }
        }
        fresh.syncFolder();
    }

    /** Until 0.3.0 a checkpoint was one file with the whole state. If all are damaged, an empty file shows that. */
    private static void pageLastIntact(List<String> checkpoints, Disk old, Disk fresh) throws IOException {
        for (String name : checkpoints.reversed()) {
            try (DiskFile whole = old.open(name)) {
                var _ = StateFiles.seed(fresh, whole, UnaryOperator.identity());
                StateFiles.vacateSeededName(fresh);
                return;
            } catch (MalformedException e) {
                LOG.warn("Passing over {}, which is damaged: {}", name, e.getMessage());
            }
        }
        if (!checkpoints.isEmpty()) {
            fresh.open(checkpoints.getLast()).close();
        }
    }

    private static void copy(String name, Disk old, Disk fresh) throws IOException {
        byte[] piece = new byte[PIECE_BYTES];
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
}
