package dev.stillframe.cli;

import dev.stillframe.cluster.Growth;
import dev.stillframe.cluster.Member;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import picocli.CommandLine.Mixin;

/** What the commands that change a running cluster share. */
final class GrowthOptions {
    static final String AGAIN = "If the command is interrupted, run it again: it goes on from where it was.";

    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Mixin
    WaitOption wait = new WaitOption();

    /** Prints what {@code change} returns. */
    void apply(Function<Growth, String> change) {
        try (var growth = new Growth(cluster.path, wait.watch())) {
            long epoch = growth.config().topology().epoch();
            System.out.println(change.apply(growth));
            if (growth.config().topology().epoch() > epoch) {
                System.err.println(
                        "Changed cluster.toml. Running nodes know already; copy it to their hosts when it suits you.");
            }
        }
    }

    static String names(List<Member> members) {
        return members.stream().map(Member::id).collect(Collectors.joining(", "));
    }
}
