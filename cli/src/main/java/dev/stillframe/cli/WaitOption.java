package dev.stillframe.cli;

import dev.stillframe.cluster.Watch;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How long a command waits for the cluster. */
final class WaitOption {
    @Option(
            names = "--wait-s",
            paramLabel = "S",
            description = "Give up on any one step after this long. Default: 600.")
    @Nullable
    Integer seconds;

    Watch watch() {
        return watch(600);
    }

    Watch watch(int defaultSeconds) {
        return new Watch(Duration.ofSeconds(seconds == null ? defaultSeconds : seconds), System.err::println);
    }
}
