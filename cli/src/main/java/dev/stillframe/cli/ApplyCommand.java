package dev.stillframe.cli;

import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "apply",
        description =
                "Gives the running cluster the client keys, readers, hosts, ports and zones of an edited cluster.toml.",
        footer = "Edit what `stillframe config` prints. Any other edit is refused.")
final class ApplyCommand implements Runnable {
    @Parameters(paramLabel = "FILE", description = "The edited file.")
    Path file = Path.of("");

    @Mixin
    SameHostOption sameHost = new SameHostOption();

    @Mixin
    GrowthOptions options = new GrowthOptions();

    @Override
    public void run() {
        options.apply(growth -> {
            List<String> differences = growth.apply(file, sameHost.allowed());
            return differences.isEmpty()
                    ? "The cluster is already as the file says."
                    : String.join(".\n", differences) + ".";
        });
    }
}
