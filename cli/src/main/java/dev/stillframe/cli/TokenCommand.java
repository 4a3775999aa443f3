package dev.stillframe.cli;

import dev.stillframe.cluster.ClusterException;
import dev.stillframe.server.users.TestIssuer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "token", description = "Prints an end user's token, for a key that was made with --test-issuer.")
final class TokenCommand implements Runnable {
    @Parameters(index = "0", paramLabel = "NAME", description = "The key's name.")
    String name = "";

    @Parameters(index = "1", paramLabel = "SUBJECT", description = "The user.")
    String subject = "";

    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Option(names = "--claim", paramLabel = "NAME=VALUE", description = "A claim. Repeat a name for a list.")
    List<String> claims = new ArrayList<>();

    @Option(names = "--seconds", paramLabel = "S", description = "How long it holds. Default: 3600.")
    int seconds = 3600;

    @Override
    public void run() {
        if (seconds < 1) {
            throw new ClusterException("--seconds must be at least 1");
        }
        var values = new TreeMap<String, List<String>>();
        for (String claim : claims) {
            int equals = claim.indexOf('=');
            if (equals < 1) {
                throw new ClusterException("--claim takes NAME=VALUE, not '" + claim + "'");
            }
            values.computeIfAbsent(claim.substring(0, equals), _ -> new ArrayList<>())
                    .add(claim.substring(equals + 1));
        }
        Output.key(TestIssuer.open(cluster.open(), name).token(subject, values, Duration.ofSeconds(seconds)));
    }
}
