package dev.stillframe.cli;

import dev.stillframe.cluster.ArchiveFolder;
import dev.stillframe.cluster.Backup;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.core.updates.archive.Moment;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = "Writes a new cluster, as init does, that goes on from a backup, or from a moment in an archive.",
        footer = "Its groups and limits are the backup's, as is the default of --replicas. All its keys are new.")
final class RestoreCommand implements Runnable {
    @Parameters(
            paramLabel = "BACKUP",
            description = "The folder that `stillframe backup` or `stillframe archive` wrote.")
    Path path = Path.of("");

    @Option(names = "--at", paramLabel = "TIME", description = "For an archive. " + PastOptions.TIMES)
    @Nullable
    String at;

    @Mixin
    NewClusterOptions cluster = new NewClusterOptions();

    @Override
    public void run() {
        if (at != null) {
            var archive = new ArchiveFolder(path);
            Moment moment = archive.find(at);
            cluster.write(
                    archive.topologyAt(moment),
                    "restoring " + moment,
                    (plan, dir) -> archive.restore(moment, plan, dir));
            System.out.println("It goes on from " + moment + ".");
            return;
        }
        if (ArchiveFolder.isAt(path)) {
            throw new ClusterException(path + " is an archive, so give --at a time, or latest");
        }
        Backup backup = Backup.open(path);
        cluster.write(backup.topology(), "restoring frame " + backup.frame(), backup::restore);
    }
}
