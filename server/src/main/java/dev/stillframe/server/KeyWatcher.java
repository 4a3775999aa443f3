package dev.stillframe.server;

import dev.stillframe.cluster.ClientKey;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFile;
import dev.stillframe.cluster.NodeFolder;
import dev.stillframe.cluster.Revocations;
import dev.stillframe.cluster.RevocationsFile;
import dev.stillframe.cluster.TextFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the client keys from the cluster file again when it changes, so that revoking one needs no restart. It remembers what has been
 * revoked, by that file or by a peer's word, so that no older file undoes that. Only its constructor and {@link #run} wait for
 * the disk. One thread at a time may run it, and any may use the rest.
 */
final class KeyWatcher implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(KeyWatcher.class);

    private final NodeFolder folder;
    private final BiConsumer<List<ClientKey>, Boolean> keys;
    private final Consumer<Revocations> tellPeers;
    private volatile Revocations known;
    private volatile Revocations recorded;
    private volatile boolean recordDue;
    private Path file;
    private ClusterConfig config;

    /** By its text, not by its time, which a copy may keep or round, and which two writes may share. */
    private volatile @Nullable String seen;

    private volatile String problem = "";
    private volatile String recordProblem = "";

    /** {@code keys} is told those that count, and whether every call needs one, first before this returns. */
    KeyWatcher(NodeFolder folder, BiConsumer<List<ClientKey>, Boolean> keys, Consumer<Revocations> tellPeers) {
        this.file = folder.clusterFile();
        this.folder = folder;
        this.keys = keys;
        this.tellPeers = tellPeers;
        known = RevocationsFile.read(folder);
        recorded = known;
        config = folder.config();
        take(config);
        record();
    }

    /** The keys that these end are refused by the time that it returns. The next run records them. */
    synchronized void hear(Revocations heard) {
        Revocations merged = known.and(heard);
        if (!merged.equals(known)) {
            known = merged;
            take(config);
            seen = null; // So that a damaged file is complained of again.
        }
    }

    /** Whether every revocation that it enforces would outlast a crash. */
    boolean hasRecorded() {
        return recorded.equals(known);
    }

    /** Why it keeps keys that may not be the file's, or nothing. */
    String problem() {
        return recordProblem.isEmpty() ? problem : recordProblem;
    }

    @Override
    public void run() {
        // A node that began with its own file takes the cluster's once that lies beside it, and never goes back.
        file = file.endsWith(ClusterFile.NAME) ? file : folder.clusterFile();
        try {
            take(TextFile.read(file));
        } catch (IOException e) {
            seen = null;
            complain(e);
        }
        record();
    }

    private void take(String text) {
        if (text.equals(seen)) {
            return;
        }
        boolean first = seen == null && problem.isEmpty();
        seen = text;
        try {
            take(ClusterFile.parse(text));
            if (!first && problem.isEmpty()) {
                LOG.info(
                        "read the client keys again; changed limits and addresses in {} need a restart",
                        ClusterFile.NAME);
            }
        } catch (IOException | RuntimeException e) {
            complain(e);
        }
    }

    private synchronized void take(ClusterConfig read) {
        config = read;
        known = known.and(config.revocations());
        tellPeers.accept(known);
        Map<Boolean, List<ClientKey>> ended = config.clientKeys().stream()
                .collect(Collectors.partitioningBy(key -> known.ends(key, config.revocations())));
        keys.accept(ended.getOrDefault(false, List.of()), config.needsKeys() || known.keysRequired());
        List<String> names = ended.getOrDefault(true, List.of()).stream()
                .map(ClientKey::name)
                .toList();
        note(
                names.isEmpty()
                        ? ""
                        : "refusing the revoked keys " + names + ", though " + file
                                + " lists them. Copy the newest file there. To use such a name for a new key, that file needs the revoked_keys of "
                                + folder.data().resolve(RevocationsFile.NAME));
        recordDue = true;
    }

    private void record() {
        if (Thread.holdsLock(this)) {
            throw new IllegalStateException("the node's thread would wait for the disk");
        }
        if (!recordDue) {
            return;
        }
        recordDue = false;
        Revocations now = known;
        try {
            RevocationsFile.write(folder, now);
            recorded = now;
            recordProblem = "";
        } catch (IOException e) {
            recordDue = true;
            recordProblem =
                    warned(recordProblem, "cannot record which keys are revoked: " + ClusterException.reason(e));
        }
    }

    private void complain(Exception cause) {
        note("keeping the old client keys: " + file + ": " + ClusterException.reason(cause));
    }

    private void note(String now) {
        problem = warned(problem, now);
    }

    private static String warned(String before, String now) {
        if (!now.isEmpty() && !now.equals(before)) {
            LOG.warn("{}", now);
        }
        return now;
    }
}
