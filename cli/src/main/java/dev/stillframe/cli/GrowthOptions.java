package dev.stillframe.cli;

import dev.stillframe.cluster.Growth;
import dev.stillframe.cluster.Member;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import picocli.CommandLine.Mixin;

/** What the commands that change a running cluster share. */
final class GrowthOptions {
    static final String AGAIN = "The cluster goes on if the command is interrupted. Run it again to follow the change.";

    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Mixin
    WaitOption wait = new WaitOption();

    /** Prints what {@code change} returns. */
    void apply(Function<Growth, String> change) {
        try (var growth = new Growth(cluster.path, wait.watch())) {
            System.out.println(change.apply(growth));
        }
    }

    static String names(List<Member> members) {
        return members.stream().map(Member::id).collect(Collectors.joining(", "));
    }
}
