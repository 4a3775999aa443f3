package dev.stillframe.cli;

import dev.stillframe.server.NodeMain;
import dev.stillframe.server.NodeOptions;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "node",
        description = "Runs one node. SIGTERM stops it cleanly.",
        footer = "Extra JVM flags, such as -Xmx2g, go in STILLFRAME_JAVA_OPTS.",
        mixinStandardHelpOptions = true)
final class NodeCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FOLDER", description = "The node's folder, such as DIR/g0-r0 or DIR/node-0.")
    Path folder = Path.of("");

    @Mixin
    TuningOptions tuning = new TuningOptions();

    @Option(
            names = "--exit-with-input",
            description = "Exit when standard input closes, so as not to outlive a parent.")
    boolean exitWithInput;

    // It lets a node serve that reaches no peer. It is off since an old disk and file would bring revoked keys back.
    // Turn it on for one start after a disaster, when you know that the file's keys are the latest. See
    // journal/keys-are-confirmed.md.
    @Option(
            names = "--trust-own-keys",
            description = "Take the keys of cluster.toml though no other node can say which have been revoked.")
    boolean trustOwnKeys;

    @Override
    public Integer call() throws InterruptedException {
        if (exitWithInput) {
            NodeMain.exitWithInput();
        }
        NodeMain.run(
                folder,
                new NodeOptions(
                        tuning.allowFaults,
                        (long) tuning.storeMegabytes() << 20,
                        tuning.linkDelayMicros(),
                        trustOwnKeys));
        return 0;
    }
}
