package dev.stillframe.cli;

import dev.stillframe.cluster.Archive;
import dev.stillframe.cluster.Backup;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.ClusterPlan;
import dev.stillframe.cluster.KeptKeys;
import dev.stillframe.cluster.Moment;
import dev.stillframe.cluster.MomentRestore;
import dev.stillframe.core.base.cluster.Topology;
import java.nio.file.Path;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = "Writes a new cluster, as init does, that goes on from a backup.",
        footer =
                "Its groups and limits are the backup's, as is the default of --replicas. All its keys are new, but for those of --keys-from.")
final class RestoreCommand implements Runnable {
    @Parameters(paramLabel = "BACKUP", description = "The folder that `stillframe backup` wrote.")
    Path path = Path.of("");

    @Option(
            names = "--at",
            paramLabel = "TIME",
            description = "For a continuous backup: a time such as 2030-01-31T11:59:00Z, a saved frame, or latest.")
    @Nullable
    String at;

    @Option(
            names = "--keys-from",
            paramLabel = "DIR",
            description = "Keep the client keys of the cluster.toml in this folder, but for admin.")
    @Nullable
    Path keysFrom;

    @Mixin
    NewClusterOptions cluster = new NewClusterOptions();

    @Override
    public void run() {
        var archive = new Archive(path);
        if (at != null) {
            Moment moment = archive.find(at);
            var restore = new MomentRestore(archive, moment);
            write(restore.topology(), "restoring " + moment, restore::restore);
        } else if (archive.exists()) {
            throw new ClusterException(
                    path + " is a continuous backup. Give --at a time or latest, or see `stillframe backup --list`");
        } else {
            Backup backup = Backup.open(path);
            write(backup.topology(), "restoring frame " + backup.frame(), backup::restore);
        }
    }

    private void write(Topology topology, String doing, BiFunction<ClusterPlan, Path, ClusterFolder> writer) {
        ClusterFolder old = keysFrom == null ? null : ClusterFolder.open(keysFrom);
        cluster.write(topology, doing, (plan, folder) -> {
            ClusterFolder restored = writer.apply(plan, folder);
            if (old != null) {
                KeptKeys.copy(old, restored);
            }
            return restored;
        });
    }
}
