package dev.stillframe.cli;

import dev.stillframe.cluster.NodeFolder;
import dev.stillframe.cluster.Replacement;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "replace",
        description = "Gives the slot of a machine that is lost for good to a new host, while the cluster runs.",
        footer = "DIR needs any node's folder, and with TLS ca.key.")
final class ReplaceCommand implements Runnable {
    @Parameters(paramLabel = "NODE", description = "The lost node, such as g0-r1.")
    String node = "";

    @Option(names = "--host", paramLabel = "HOST[@ZONE]", required = true, description = "Where it will run.")
    String host = "";

    @Option(names = "--port", paramLabel = "P", description = "Serve HTTP on P and links on P+1. Default: as before.")
    @Nullable
    Integer port;

    // It lets a machine be replaced while its group has no majority. It is off since the old machine could wake and
    // form a second one. Turn it on once that machine can never run again. See
    // journal/bugs/bug-1421-forced-replacement-splits-group.md.
    @Option(
            names = "--force",
            description =
                    "Go on though too few of its group can be told, or have caught up. Updates may be lost if the old machine ever runs again.")
    boolean force;

    /** Every replacement catches up now. Scripts may still say so. */
    @Option(
            names = {"--catch-up"},
            hidden = true)
    boolean catchUp;

    @Option(
            names = "--other-copy",
            paramLabel = "FILE",
            description =
                    "The cluster.toml of a copy that replaced machines under release 0.5.0 or earlier, for the dates of their keys.")
    List<Path> otherCopies = new ArrayList<>();

    /** It has no effect any more. Scripts may still say it. */
    @Option(names = "--other-copy-lost", hidden = true)
    boolean otherCopyLost;

    // It lets a machine be replaced while no node is ready. It is off since old data would date the new key too early,
    // and void true proofs. Turn it on if no group has lost updates since that data was written. See
    // journal/bugs/bug-1509-replace-after-leap-voids-proofs.md.
    @Option(
            names = {"--latest-data", "--never-lost-updates"},
            description = "If no node is ready: no group has lost updates since the newest data at hand was written.")
    boolean latestData;

    // It lets a machine be replaced while no node answers. It is off since an old copy of the folder would bring
    // retired keys back. Turn it on in the copy that had the last rotation. See
    // journal/bugs/bug-2013-left-folder-replaces-node.md.
    @Option(names = "--latest-keys", description = "If no node answers: no other copy has had a later rotation.")
    boolean latestKeys;

    @Mixin
    SameHostOption sameHost = new SameHostOption();

    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Override
    public void run() {
        Replacement.Done done = new Replacement(node, host, port, force, sameHost.allowed(), latestData, latestKeys)
                .apply(cluster.open(), otherCopies);
        done.untold().forEach(untold -> System.out.println("Will hear of it from a peer, " + untold));
        NodeFolder folder = done.folder();
        System.out.printf(
                "%s is now at %s. Copy %s to that host, and start it there with:%n  stillframe node %3$s%n",
                node, folder.config().url(folder.member()), folder.path());
    }
}
