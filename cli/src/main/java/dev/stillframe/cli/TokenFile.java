package dev.stillframe.cli;

import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.Ownership;
import dev.stillframe.cluster.PrivateFile;
import dev.stillframe.core.runtime.frame.Tokens;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The newest token that any {@code call} on a cluster's folder has been given. */
record TokenFile(Path path) {
    @Nullable
    String read() {
        return Files.exists(path) ? PrivateFile.read(path) : null;
    }

    /** It only warns if it cannot, since the call has succeeded, and a failure now would have it made again. */
    void keep(String token) {
        try (FileChannel turn = Ownership.openLock(path.resolveSibling("." + path.getFileName() + ".lock"));
                var _ = turn.lock()) {
            String kept = read();
            if (kept == null || Tokens.claimedFrameOf(token) > Tokens.claimedFrameOf(kept)) {
                PrivateFile.write(path, token);
            }
        } catch (IOException | ClusterException e) {
            System.err.println("stillframe: the next call may not see this one's effects: " + e.getMessage());
        }
    }
}
