package dev.stillframe.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.Installation;
import dev.stillframe.core.group.catalog.Release;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "deploy", description = "Installs or upgrades an application.")
final class DeployCommand implements Runnable {
    @Parameters(
            paramLabel = "APP",
            description = "A jar, or an example: quillmarket, documents, feed, permissions, studio or probe.")
    String application = "";

    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Option(
            names = "--spread",
            paramLabel = "N",
            description = "Multiplies the shards of each sharded service. Default: as deployed, or else 1.")
    int spread = Release.SAME_SPREAD;

    @Option(
            names = "--erase",
            paramLabel = "RECORD.FIELD",
            split = ",",
            description = "Deletes for good the stored data of a field that this jar lacks, such as User.credit."
                    + " Without it, a jar is refused while such a field holds data. Repeat it for more fields.")
    List<String> erased = List.of();

    @Override
    public void run() {
        Path jar = Installation.current().application(application);
        ClusterFolder folder = cluster.open();
        try (var admin = new AdminClient(folder)) {
            JsonNode answer =
                    Progress.during("deploying " + jar.getFileName(), () -> admin.deploy(jar, spread, erased));
            System.out.println(
                    "deployed " + application + ": " + (answer.has("result") ? answer.get("result") : answer));
            if (answer.at("/result/erasing").asBoolean()) {
                System.out.println("the groups go on erasing by themselves: `stillframe status` shows which");
            }
            folder.noteBegun();
        }
    }
}
