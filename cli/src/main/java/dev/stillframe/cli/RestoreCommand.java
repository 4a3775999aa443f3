package dev.stillframe.cli;

import dev.stillframe.cluster.Backup;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = "Writes a new cluster, as init does, that goes on from a backup.",
        footer = "Its groups and limits are the backup's, as is the default of --replicas. All its keys are new.")
final class RestoreCommand implements Runnable {
    @Parameters(paramLabel = "BACKUP", description = "The folder that `stillframe backup` wrote.")
    Path path = Path.of("");

    @Mixin
    NewClusterOptions cluster = new NewClusterOptions();

    @Override
    public void run() {
        Backup backup = Backup.open(path);
        cluster.write(backup.topology(), "restoring frame " + backup.frame(), backup::restore);
    }
}
