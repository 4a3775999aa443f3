package dev.stillframe.cli;

import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.Upgrade;
import dev.stillframe.cluster.UpgradeCheck;
import dev.stillframe.core.base.cluster.Version;
import java.util.HashSet;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "upgrade",
        description = "Takes a cluster of an earlier release to this one, once all nodes have been restarted on it.",
        footer =
                "Until this command has found every node on this release, the earlier release can run again. Afterwards it cannot.")
final class UpgradeCommand implements Runnable {
    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Mixin
    WaitOption wait = new WaitOption();

    @Option(
            names = "--empty",
            paramLabel = "SHARD",
            split = ",",
            description = "For data of 0.1.0: confirms that these shards have no rows.")
    Set<String> empty = new HashSet<>();

    // It lets an upgrade go on before the jar is mended. It is off since the service then takes no updates, and there
    // is no way back. Turn it on if a jar that declares them is ready to deploy. See journal/one-restart.md.
    @Option(
            names = "--declare-later",
            description =
                    "Go on though tables or stored fields are undeclared. Updates are refused until you deploy a jar that declares them.")
    boolean declareLater;

    // It lets an old group of one replica be upgraded. It is off since its disk may be from before the group grew, and
    // lack later updates. Turn it on if the group always had one replica. See
    // journal/bugs/bug-542-upgrade-wakes-old-sole-disk.md.
    @Option(
            names = "--never-grew",
            description = "For groups of one replica from 0.3.0 or earlier: confirms that they were never given more.")
    boolean neverGrew;

    @Option(
            names = "--check",
            description =
                    "Change nothing in the cluster, and list what must be done first. For a cluster that still runs the earlier release.")
    boolean check;

    @Override
    public void run() {
        if (check) {
            check();
        } else {
            upgrade();
        }
    }

    private void check() {
        ClusterFolder folder = cluster.open();
        if (folder.recordedVersion() >= Version.OLDEST) {
            System.out.println(
                    folder.recordedVersion() >= Version.NEWEST
                            ? "The cluster is at version " + Version.NEWEST + " already."
                            : "This upgrade needs no pause, and there is nothing to check. Restart the nodes one at a time on "
                                    + Version.release() + ", and then run `stillframe upgrade`.");
            return;
        }
        UpgradeCheck.Report report = Progress.during("reading each group's state", () -> UpgradeCheck.of(folder));
        report.findings().forEach(finding -> System.out.println("To do: " + finding));
        report.notes().forEach(note -> System.out.println("Note: " + note));
        if (!report.findings().isEmpty()) {
            throw new ClusterException("the cluster is not ready for " + Version.release() + ". Do the above with the"
                    + " command of the release that it runs, and check again");
        }
        System.out.println("Nothing stands in the way. Take a backup, stop every node, start them all on "
                + Version.release() + ", and run `stillframe upgrade`.");
    }

    private void upgrade() {
        boolean pauses = cluster.open().recordedVersion() < Version.OLDEST;
        System.out.println(
                Upgrade.run(cluster.open(), new Upgrade.Consent(empty, declareLater, neverGrew), wait.watch())
                        ? "The cluster is now at version " + Version.NEWEST
                                + (pauses
                                        ? ", and every node is ready." + " Copy cluster.toml to every host."
                                        : ". No node can go back to an earlier release.")
                        : "The cluster is at version " + Version.NEWEST + " already, which is the newest of "
                                + Version.release() + ".");
    }
}
