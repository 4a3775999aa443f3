package dev.stillframe.cli;

import dev.stillframe.cluster.Backup;
import dev.stillframe.cluster.BackupRun;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.FinalBackup;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "backup",
        description = "Saves every group's state at one frame while the cluster runs, and checks the copy.",
        footer = "It holds every update that was acknowledged before the command began, and no keys.")
final class BackupCommand implements Runnable {
    @Parameters(paramLabel = "FOLDER", description = "A new or empty folder.")
    Path path = Path.of("");

    @Option(
            names = "--final",
            description = "First stop the cluster's updates, messages and timers for good, so that a cluster that is"
                    + " restored from this backup lacks nothing. This cannot be undone. If the command is interrupted,"
                    + " run it again.")
    boolean last;

    @Mixin
    WaitOption wait = new WaitOption();

    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Override
    public void run() {
        ClusterFolder folder = cluster.current();
        try (var _ = Backup.lock(path)) {
            take(folder);
        }
    }

    private void take(ClusterFolder folder) {
        Backup backup = last
                ? FinalBackup.take(folder, path, wait.watch())
                : Progress.during("copying each group's state", () -> BackupRun.take(folder, path));
        long inFlight = Progress.during("checking the copy", backup::finish);
        System.out.printf(
                "Saved %d groups at frame %d in %s, with %d messages in flight.%n",
                backup.topology().groupCount(), backup.frame(), path, inFlight);
        if (last) {
            System.out.println("This cluster has stopped for good. Go on with `stillframe restore " + path + "`.");
        }
    }
}
