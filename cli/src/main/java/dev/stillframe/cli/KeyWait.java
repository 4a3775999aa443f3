package dev.stillframe.cli;

import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.KeyCheck;
import dev.stillframe.cluster.Watch;
import java.time.Duration;
import java.util.Objects;
import picocli.CommandLine.Option;

/** How long a command waits for the nodes to take a change of client keys. */
final class KeyWait {
    /** Enough for a node to read its file and record it, and for a command that began just before to end. */
    static final int DEFAULT_SECONDS = 15;

    @Option(
            names = "--wait-s",
            paramLabel = "S",
            description = "Fail if a node has not taken the keys after this long. Default: " + DEFAULT_SECONDS + ".")
    int seconds = DEFAULT_SECONDS;

    // It saves a wait for nodes that do not exist yet. It is off since another copy's nodes could bring the revoked key
    // back. Turn it on between init and the first start. See
    // journal/bugs/bug-1411-old-cluster-file-revives-revoked-key.md.
    @Option(
            names = "--never-started",
            description = "No node has ever run from any copy of this folder, so a revocation waits for none.")
    boolean neverStarted;

    String check(ClusterFolder folder, boolean revokes) {
        return KeyCheck.awaitClientKeys(
                folder, revokes, neverStarted, new Watch(Duration.ofSeconds(seconds), System.err::println));
    }

    /** For a command that has changed the cluster file. Its own output is a key or nothing. */
    void confirm(ClusterFolder folder, String name, boolean revokes) {
        try {
            String taken = check(folder, revokes);
            if (!Objects.equals(
                    folder.config().keyFile().table(name),
                    ClusterFolder.open(folder.path()).config().keyFile().table(name))) {
                throw new ClusterException(
                        "another command has changed the key '" + name + "' too. See `stillframe key list`");
            }
            System.err.println("Changed cluster.toml. " + taken);
        } catch (ClusterException e) {
            throw new ClusterException("cluster.toml is changed, but " + e.getMessage(), e);
        }
    }
}
