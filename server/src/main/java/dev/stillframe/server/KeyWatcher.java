package dev.stillframe.server;

import dev.stillframe.cluster.ClientKey;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes the client keys from the cluster file again when it changes, so that revoking one needs no restart. */
final class KeyWatcher implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(KeyWatcher.class);

    private final Path file;
    private final Consumer<List<ClientKey>> keys;

    /** By its text, not by its time, which a copy may keep or round, and which two writes may share. */
    private @Nullable String seen;

    private boolean unreadable;

    KeyWatcher(Path file, Consumer<List<ClientKey>> keys) {
        this.file = file;
        this.keys = keys;
    }

    @Override
    public void run() {
        String before = seen;
        try {
            seen = Files.readString(file);
            unreadable = false;
            if (!seen.equals(before)) {
                keys.accept(ClusterFile.parse(seen).clientKeys());
                if (before != null) {
                    LOG.info(
                            "read the client keys again; changed limits and addresses in {} need a restart",
                            ClusterFile.NAME);
                }
            }
        } catch (IOException | ClusterException e) {
            if (!unreadable) {
                LOG.warn("keeping the old client keys: {}: {}", file, ClusterException.reason(e));
            }
            unreadable = true;
        }
    }
}
