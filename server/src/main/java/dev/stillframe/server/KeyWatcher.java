package dev.stillframe.server;

import dev.stillframe.cluster.ClientKey;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFile;
import dev.stillframe.cluster.TextFile;
import java.io.IOException;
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

    private String problem = "";

    KeyWatcher(Path file, Consumer<List<ClientKey>> keys) {
        this.file = file;
        this.keys = keys;
    }

    /** Why it keeps keys that may not be the file's, or nothing. */
    String problem() {
        return problem;
    }

    @Override
    public void run() {
        try {
            take(TextFile.read(file));
        } catch (IOException e) {
            seen = null;
            complain(e);
        }
    }

    private void take(String text) {
        if (text.equals(seen)) {
            return;
        }
        boolean first = seen == null && problem.isEmpty();
        seen = text;
        try {
            keys.accept(ClusterFile.parse(text).clientKeys());
            problem = "";
            if (!first) {
                LOG.info(
                        "read the client keys again; changed limits and addresses in {} need a restart",
                        ClusterFile.NAME);
            }
        } catch (IOException | RuntimeException e) {
            complain(e);
        }
    }

    private void complain(Exception cause) {
        String now = "keeping the old client keys: " + file + ": " + ClusterException.reason(cause);
        if (!now.equals(problem)) {
            LOG.warn("{}", now);
        }
        problem = now;
    }
}
