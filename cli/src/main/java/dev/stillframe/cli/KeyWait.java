package dev.stillframe.cli;

import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.KeyCheck;
import dev.stillframe.cluster.Watch;
import java.time.Duration;
import picocli.CommandLine.Option;

/** How long a command waits for the nodes to take a change of client keys. */
final class KeyWait {
    static final int DEFAULT_SECONDS = 10;

    @Option(
            names = "--wait-s",
            paramLabel = "S",
            description = "Fail if a node has not taken the keys after this long. Default: " + DEFAULT_SECONDS + ".")
    int seconds = DEFAULT_SECONDS;

    String check(ClusterFolder folder) {
        return KeyCheck.awaitClientKeys(folder, new Watch(Duration.ofSeconds(seconds), System.err::println));
    }

    /** For a command that has changed the cluster file. Its own output is a key or nothing. */
    void confirm(ClusterFolder folder) {
        try {
            System.err.println("Changed cluster.toml. " + check(folder));
        } catch (ClusterException e) {
            throw new ClusterException("cluster.toml is changed, but " + e.getMessage(), e);
        }
    }
}
