package dev.stillframe.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.Installation;
import dev.stillframe.core.group.catalog.Consent;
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
            description = "A jar, or an example: quillmarket, documents, feed, permissions, studio, tracker or probe.")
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

    @Option(
            names = "--expire",
            paramLabel = "SERVICE.TABLE",
            split = ",",
            description = "Lets this jar's expiry delete the rows that a table already has, such as audit.events."
                    + " Without it, a jar is refused if a stored row would expire sooner. Repeat it for more tables.")
    List<String> expiring = List.of();

    // It keeps a deployment from failing clients of the running version. It is off since the cluster cannot know
    // whether any is left, and nearly every rollback would be refused. Turn it on where clients are released apart from
    // the jar. See journal/wider-ints-and-callers.md.
    @Option(
            names = "--keep-callers",
            description =
                    "Refuses a jar that could fail the running version's clients. Without it, such changes are only listed.")
    boolean keepCallers;

    @Override
    public void run() {
        Path jar = Installation.current().application(application);
        ClusterFolder folder = cluster.current();
        try (var admin = new AdminClient(folder)) {
            JsonNode answer = Progress.during(
                    "deploying " + jar.getFileName(),
                    () -> admin.deploy(jar, spread, new Consent(erased, expiring), keepCallers));
            JsonNode breaks = answer.path("result") instanceof ObjectNode result ? result.remove("breaks") : null;
            System.out.println(
                    "deployed " + application + ": " + (answer.has("result") ? answer.get("result") : answer));
            if (answer.at("/result/erasing").asBoolean()) {
                System.out.println("the groups go on erasing by themselves: `stillframe status` shows which");
            }
            if (breaks != null) {
                System.err.println("warning: this jar could break callers of the version before it:");
                breaks.forEach(change -> System.err.println("  " + change.asText()));
                System.err.println(
                        "Update those callers, or deploy the earlier jar again. To have such a jar refused, add --keep-callers.");
            }
            folder.noteBegun();
        }
    }
}
