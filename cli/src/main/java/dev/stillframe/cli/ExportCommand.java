package dev.stillframe.cli;

import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.PrivateFile;
import dev.stillframe.cluster.export.TableExport;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "export",
        description =
                "Writes tables as they were at one frame, as JSON lines or CSV, while the cluster runs or from its archive.",
        footer =
                "Without --from, it holds every update that was acknowledged before the command began. The folder appears only when all"
                        + " of its files are whole.")
final class ExportCommand implements Runnable {
    @Parameters(arity = "1..*", paramLabel = "SERVICE.TABLE", description = "Such as catalog.items.")
    List<String> tables = new ArrayList<>();

    @Option(
            names = "--to",
            required = true,
            paramLabel = "FOLDER",
            description = "A new folder, with a file for each table.")
    Path target = Path.of("");

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "jsonl (default), csv or verbatim_csv. csv puts an apostrophe before any text that a"
                    + " spreadsheet might run as a formula, and verbatim_csv does not.")
    TableExport.Format format = TableExport.Format.JSONL;

    @Option(
            names = "--key-file",
            paramLabel = "FILE",
            description = "A key that may follow the tables. Default: DIR/admin.key.")
    @Nullable
    Path keyFile;

    @Option(
            names = "--cluster",
            paramLabel = "DIR",
            defaultValue = "${env:STILLFRAME_CLUSTER}",
            description = "The cluster's folder. Default: $STILLFRAME_CLUSTER.")
    @Nullable
    Path cluster;

    @ArgGroup(exclusive = false, heading = "From an archive:%n")
    @Nullable
    PastOptions past;

    @Override
    public void run() {
        if (past != null) {
            past.export(tables, format, target);
            return;
        }
        if (cluster == null) {
            throw new ClusterException("name the cluster's folder with --cluster, or its archive with --from");
        }
        ClusterFolder folder = ClusterOption.current(cluster);
        try (var client = new AdminClient(folder, keyFile == null ? folder.adminKey() : PrivateFile.read(keyFile))) {
            var export = TableExport.through(client, folder.config().processes(), System.err::println);
            long frame = Progress.during("exporting", () -> export.write(tables, format, target));
            System.out.println("Exported " + String.join(", ", tables) + " at frame " + frame + " to " + target + ".");
        }
    }
}
