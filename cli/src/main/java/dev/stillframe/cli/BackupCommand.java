package dev.stillframe.cli;

import dev.stillframe.cluster.Backup;
import dev.stillframe.cluster.BackupRun;
import dev.stillframe.cluster.ClusterFolder;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "backup",
        description = "Saves every group's state at one frame while the cluster runs, and checks the copy.",
        footer = "It holds every update that was acknowledged before the command began, and no keys.")
final class BackupCommand implements Runnable {
    @Parameters(paramLabel = "FOLDER", description = "A new or empty folder.")
    Path path = Path.of("");

    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Override
    public void run() {
        ClusterFolder folder = cluster.open();
        Backup backup = Progress.during("copying each group's state", () -> BackupRun.take(folder, path));
        long inFlight = Progress.during("checking the copy", backup::finish);
        System.out.printf(
                "Saved %d groups at frame %d in %s, with %d messages in flight.%n",
                backup.topology().groupCount(), backup.frame(), path, inFlight);
    }
}
