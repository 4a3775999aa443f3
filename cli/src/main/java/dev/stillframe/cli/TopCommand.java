package dev.stillframe.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.CallReports;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "top",
        description =
                "Ranks the exposed methods by their total time, or shows the slowest recent calls with their traces.",
        footer =
                "A call's time is from its arrival at a node to its reply. With --slow, each read that is shown and has no"
                        + " trace is run once more, to trace it.")
final class TopCommand implements Callable<Integer> {
    @Parameters(arity = "0..1", paramLabel = "SERVICE[.METHOD]", description = "Only these methods.")
    @Nullable
    String only;

    @Option(
            names = "--seconds",
            paramLabel = "S",
            description = "Count for this long. Default: since each node started.")
    @Nullable
    Integer seconds;

    @Option(names = "--slow", description = "The slowest calls of the last 10 minutes, and the latest over budget.")
    boolean slow;

    @Option(names = "--limit", paramLabel = "N", description = "Default: 20 methods, or 5 calls of each kind.")
    @Nullable
    Integer limit;

    @Option(names = "--json", description = "Print JSON.")
    boolean json;

    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Override
    public Integer call() throws InterruptedException {
        if ((limit != null && limit < 1) || (seconds != null && seconds < 1)) {
            throw new ClusterException("--limit and --seconds must be at least 1");
        }
        ClusterFolder folder = cluster.current();
        Predicate<String> wanted = name -> only == null || name.equals(only) || name.startsWith(only + ".");
        try (var admin = new AdminClient(folder)) {
            CallReports reports = CallReports.of(admin, folder.config().processes());
            if (seconds != null) {
                Thread.sleep(Duration.ofSeconds(seconds));
                reports = CallReports.of(admin, folder.config().processes()).since(reports);
            }
            reports.leftOut().forEach(reason -> System.err.println("stillframe: left out " + reason));
            if (slow) {
                List<ObjectNode> calls = reports.slowCalls(wanted, limit == null ? 5 : limit);
                print("slow", calls, TopText.ofCalls(calls));
            } else {
                List<ObjectNode> methods = reports.methods(wanted, limit == null ? 20 : limit);
                print("methods", methods, TopText.ofMethods(methods));
            }
        }
        return 0;
    }

    private void print(String name, List<? extends JsonNode> items, String text) {
        ObjectNode all = JsonNodeFactory.instance.objectNode();
        all.putArray(name).addAll(items);
        System.out.writeBytes((json ? all + "\n" : text).getBytes(StandardCharsets.UTF_8));
    }
}
