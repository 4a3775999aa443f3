package dev.stillframe.server;

import dev.stillframe.cluster.ClientKey;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFile;
import dev.stillframe.cluster.KeyCheck;
import dev.stillframe.cluster.KeyText;
import dev.stillframe.cluster.NodeFolder;
import dev.stillframe.cluster.RevocationsFile;
import dev.stillframe.cluster.TextFile;
import dev.stillframe.core.base.keys.HeldKeys;
import dev.stillframe.core.base.keys.KeyFile;
import dev.stillframe.core.base.keys.KeyTable;
import dev.stillframe.core.base.keys.Keyring;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the node's {@link HeldKeys}: it adds what peers and commands tell it and what the cluster file comes to say, and records the sum.
 * Only its constructor and {@link #run} wait for the disk. One thread at a time may run it, and any may use the rest.
 */
final class KeyWatcher implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(KeyWatcher.class);

    interface Listener {
        /** {@code needed} is whether every call needs a key. */
        void take(List<ClientKey> accepted, boolean needed, Keyring known);
    }

    private final NodeFolder folder;
    private final BooleanSupplier vouched;
    private final Listener listener;
    private volatile HeldKeys held;
    private volatile HeldKeys recorded;
    private volatile boolean recordDue;
    private Path file;
    private ClusterConfig config;

    /** The keys of {@link #config} that it goes by. */
    private KeyFile own;

    /** The keys whose tables are at the very end of the file. */
    private List<String> trailing = List.of();

    /** The keys that were edited by hand. An edit that was undone is one only until it counts, since the file is then merely old. */
    private List<String> edited = List.of();

    /** Whether it was vouched for when it last read its file. */
    private boolean judged;

    /** By its text, not by its time, which a copy may keep or round, and which two writes may share. */
    private @Nullable String seen;

    /** A text with edits by hand, which the last run read for the first time. */
    private @Nullable String unsettled;

    private volatile String fileProblem = "";
    private volatile String editProblem = "";
    private volatile String recordProblem = "";

    /** The listener is first told before this returns. */
    KeyWatcher(NodeFolder folder, BooleanSupplier vouched, Listener listener) {
        this.vouched = vouched;
        this.file = folder.clusterFile();
        this.folder = folder;
        this.listener = listener;
        held = RevocationsFile.read(folder);
        recorded = held;
        config = folder.config();
        own = config.keyFile();
        take(config, textOf(file));
        record();
    }

    private static String textOf(Path file) {
        try {
            return TextFile.read(file);
        } catch (IOException _) {
            return ""; // The first run complains.
        }
    }

    /** These count by the time that it returns, with all that it then knows. The next run records them. */
    synchronized Keyring hear(Keyring heard) {
        HeldKeys merged = held.hear(heard);
        if (!merged.equals(held)) {
            held = merged;
            enforce();
        }
        return held.keyring();
    }

    /** Whether every change that it enforces would outlast a crash. */
    boolean hasRecorded() {
        return recorded.equals(held);
    }

    /** Why it does not go by all that its file says, or nothing. */
    String problem() {
        return !recordProblem.isEmpty() ? recordProblem : fileProblem.isEmpty() ? editProblem : fileProblem;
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
        judgeEdits();
        record();
    }

    /** Edits that it read before it was vouched for reach its peers only now. */
    private synchronized void judgeEdits() {
        if (!judged && vouched.getAsBoolean()) {
            read();
        }
    }

    private void take(String text) {
        if (text.equals(seen)) {
            return;
        }
        boolean first = seen == null && fileProblem.isEmpty();
        try {
            ClusterConfig read = ClusterFile.parse(text);
            requireOwnCluster(read);
            if (!first
                    && !text.equals(unsettled)
                    && !read.keyFile().editedSince(own).isEmpty()) {
                unsettled = text; // A copy that is half written may lack a table, and a revocation is for good.
                return;
            }
            take(read, text);
            fileProblem = "";
            if (!first) {
                LOG.info(
                        "read the client keys again; changed limits and addresses in {} need a restart",
                        ClusterFile.NAME);
            }
        } catch (IOException | RuntimeException e) {
            complain(e);
        }
        seen = text;
        unsettled = null;
    }

    /** Another cluster's keys would spread to every node. */
    private void requireOwnCluster(ClusterConfig read) {
        byte[] founder = folder.config().member(0).publicKeys().getFirst();
        if (!read.member(0).hasHad(founder)) {
            throw new ClusterException("it is another cluster's file");
        }
    }

    /** It takes no new key from the file's end, since a copy that stayed cut short would later revoke that for good. */
    private synchronized void take(ClusterConfig read, String text) {
        KeyFile whole = read.keyFile();
        trailing = whole.notes().isOfEarlierRelease() ? List.of() : KeyText.afterTheNodes(text, whole);
        KeyFile next = whole.withoutAdded(whole.tables().stream()
                .filter(table -> trailing.contains(table.name()) && held.isNew(whole, table))
                .map(KeyTable::name)
                .toList());
        edited = next.editedSince(own);
        own = next;
        config = read;
        read();
    }

    private void read() {
        judged = vouched.getAsBoolean();
        held = held.read(own, judged);
        enforce();
    }

    private void enforce() {
        List<KeyTable> accepted = held.accepted(own);
        listener.take(
                KeyText.keysOf(accepted, config.clientKeys()),
                config.needsKeys() || held.keyring().revocations().keysRequired(),
                held.keyring());
        List<String> overruled = own.overruledIn(accepted, edited);
        edited = Stream.concat(own.editedNames().stream(), overruled.stream())
                .distinct()
                .toList();
        List<String> refused = Stream.concat(overruled.stream(), own.refusedBy(held.keyring(), accepted).stream())
                .distinct()
                .toList();
        editProblem = warned(editProblem, problemOf(refused));
        recordDue = true;
    }

    private String problemOf(List<String> refused) {
        List<String> disputed = held.keyring().disputed();
        if (!disputed.isEmpty()) {
            return KeyCheck.whyDisputed(disputed);
        }
        if (!refused.isEmpty()) {
            return "the keys " + refused + " are not as " + file + " has them, since the cluster's keys have changed"
                    + " since that file was written. Edit what `stillframe config` prints, and `stillframe apply` that";
        }
        return trailing.isEmpty()
                ? ""
                : "move the tables of the keys " + trailing + " ahead of the [[nodes]] in " + file
                        + ". No new key counts after them";
    }

    private void record() {
        if (Thread.holdsLock(this)) {
            throw new IllegalStateException("the node's thread would wait for the disk");
        }
        if (!recordDue) {
            return;
        }
        recordDue = false;
        HeldKeys now = held;
        try {
            RevocationsFile.write(folder, now);
            recorded = now;
            recordProblem = "";
        } catch (IOException e) {
            recordDue = true;
            recordProblem = warned(recordProblem, "cannot record the client keys: " + ClusterException.reason(e));
        }
    }

    private void complain(Exception cause) {
        fileProblem =
                warned(fileProblem, "keeping the old client keys: " + file + ": " + ClusterException.reason(cause));
    }

    private static String warned(String before, String now) {
        if (!now.isEmpty() && !now.equals(before)) {
            LOG.warn("{}", now);
        }
        return now;
    }
}
