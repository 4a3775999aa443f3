package dev.stillframe.cli;

import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.StaleFile;
import dev.stillframe.core.base.keys.KeyFile;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Option;

/** Names the cluster that a command acts on. */
final class ClusterOption {
    @Option(
            names = "--cluster",
            paramLabel = "DIR",
            required = true,
            defaultValue = "${env:STILLFRAME_CLUSTER}",
            description = "The cluster's folder. Default: $STILLFRAME_CLUSTER.")
    Path path = Path.of("");

    ClusterFolder open() {
        return ClusterFolder.open(path);
    }

    /** With the nodes and keys that the cluster has now, which it also writes into the file. */
    ClusterFolder current() {
        return current(path);
    }

    static ClusterFolder current(Path path) {
        ClusterFolder before = ClusterFolder.open(path);
        ClusterFolder now = StaleFile.mend(before);
        KeyFile own = before.config().keyFile();
        KeyFile known = now.config().keyFile();
        List<String> overruled =
                own.notes().isOfEarlierRelease() ? List.of() : own.refusedBy(known.keyring(), known.tables());
        if (!overruled.isEmpty()) {
            System.err.println("This folder's changes of the keys " + overruled
                    + " count only where they take rights away, since the cluster's keys have changed"
                    + " meanwhile. cluster.toml is now up to date, so make them again.");
        }
        return now;
    }
}
