package dev.stillframe.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.TornUpdates;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "torn",
        description =
                "After a forced election, prints the rows of the atomic updates that it may have torn, as JSON lines.",
        footer =
                "A write that is \"kept\" stands in another group, though this one may have lost the rest of its update."
                        + " One that is \"lost\" may be missing from this group, though the rest stands. The other groups' replicas"
                        + " know this only from memory, so run it before you restart them.")
final class TornCommand implements Callable<Integer> {
    @Parameters(paramLabel = "GROUP", description = "The group that had the forced election, such as g0.")
    String group = "";

    @Option(
            names = "--from-loss",
            paramLabel = "N",
            description =
                    "Names the rows of the group's Nth loss and all later ones. By default, only those of the last.")
    Optional<Integer> fromLoss = Optional.empty();

    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Override
    public Integer call() throws IOException {
        ClusterFolder folder = cluster.current();
        try (var admin = new AdminClient(folder)) {
            TornUpdates torn = TornUpdates.of(
                    admin,
                    folder.config(),
                    folder.config().group(group),
                    fromLoss.stream().mapToInt(Integer::intValue).findAny());
            torn.rows().forEach(row -> System.out.writeBytes((row + "\n").getBytes(UTF_8)));
            if (!torn.doubts().isEmpty()) {
                throw new ClusterException("there may be more rows: " + String.join("; ", torn.doubts())
                        + ". Check every rule that spans those shards and the ones of " + group
                        + ", or restore a backup");
            }
            System.err.println(
                    torn.hasLostTime()
                            ? "Rows to check: " + torn.rows().size() + "."
                            : group + " has had no election that could lose updates.");
        }
        return 0;
    }
}
