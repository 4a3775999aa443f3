package dev.stillframe.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.NodeStatus;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "log", description = "Prints a group's recent committed blocks as JSON lines.")
final class LogCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** A node answers with nothing while it loads the code that ran the next block. */
    private static final int MOST_EMPTY_ANSWERS = 300;

    @Parameters(paramLabel = "GROUP", description = "Such as g0.")
    String group = "";

    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Option(names = "--from", paramLabel = "HEIGHT", description = "The first block. Default: the oldest that is kept.")
    long next;

    @Option(names = "--follow", description = "Keep printing blocks as they are committed.")
    boolean follow;

    private final ObjectMapper json = new ObjectMapper();

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterFolder folder = cluster.current();
        List<Member> replicas = folder.config().membersOf(folder.config().group(group));
        try (var admin = new AdminClient(folder)) {
            NodeStatus source = furthest(admin, replicas);
            int emptyAnswers = 0;
            while ((follow || next <= source.height()) && !System.out.checkError()) {
                List<String> lines;
                try {
                    lines = admin.log(source.member().node(), next);
                } catch (ClusterException e) {
                    NodeStatus other = furthest(admin, replicas);
                    if (other.member().equals(source.member())) {
                        throw e;
                    }
                    source = other;
                    continue;
                }
                if (!lines.isEmpty()) {
                    print(lines);
                    emptyAnswers = 0;
                } else if (follow || ++emptyAnswers <= MOST_EMPTY_ANSWERS) {
                    Thread.sleep(POLL_INTERVAL);
                } else {
                    throw new ClusterException(source.member().id() + " has committed up to height " + source.height()
                            + ", but shows no block from height " + next + " on. `stillframe status` may say why");
                }
            }
        }
        return 0;
    }

    private NodeStatus furthest(AdminClient admin, List<Member> replicas) {
        List<NodeStatus> statuses = admin.status(replicas);
        return statuses.stream()
                .filter(status -> !status.isDown())
                .max(Comparator.comparingLong(NodeStatus::height))
                .orElseThrow(() -> new ClusterException("no replica of " + group + " answers: "
                        + statuses.getFirst().warnings().getFirst()));
    }

    private void print(List<String> lines) throws IOException {
        long first = height(lines.getFirst());
        if (next > 0 && first > next) {
            System.err.println("stillframe: heights " + next + " to " + (first - 1) + " are no longer kept");
        }
        System.out.writeBytes((String.join("\n", lines) + "\n").getBytes(StandardCharsets.UTF_8));
        next = height(lines.getLast()) + 1;
    }

    private long height(String line) throws IOException {
        return json.readTree(line).path("height").asLong();
    }
}
