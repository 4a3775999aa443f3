package dev.stillframe.cli;

import dev.stillframe.cluster.Watch;
import java.time.Duration;
import picocli.CommandLine.Option;

/** How long a command waits for the cluster. */
final class WaitOption {
    @Option(
            names = "--wait-s",
            paramLabel = "S",
            description = "Give up on any one step after this long. Default: 600.")
    int seconds = 600;

    Watch watch() {
        return new Watch(Duration.ofSeconds(seconds), System.err::println);
    }
}
