package dev.stillframe.cli;

import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.Backfiller;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "backfill",
        description = "Runs a method marked @Backfill once for each row of its table, while the cluster serves.",
        footer = "To pause, interrupt it. Run it again, without --restart, to go on from where it stopped.")
final class BackfillCommand implements Runnable {
    private static final Pattern NAME = Pattern.compile("([a-z0-9_-]+)\\.(\\p{javaJavaIdentifierPart}+)");

    @Parameters(paramLabel = "SERVICE.METHOD", description = "As in a URL, such as users.split_name.")
    String name = "";

    @Option(names = "--rate", paramLabel = "N", description = "Visit at most this many rows a second.")
    long rowsPerSecond = Long.MAX_VALUE;

    @Option(names = "--restart", description = "Visit every row again, also those that an earlier run has visited.")
    boolean restart;

    @Mixin
    WaitOption wait = new WaitOption();

    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Override
    public void run() {
        Matcher parts = NAME.matcher(name);
        if (!parts.matches()) {
            throw new ClusterException("name a service and its method, such as users.split_name");
        }
        ClusterFolder folder = cluster.current();
        try (var admin = new AdminClient(folder)) {
            System.out.println(new Backfiller(folder.config(), admin, wait.watch())
                    .run(parts.group(1), parts.group(2), restart, rowsPerSecond));
        }
    }
}
