package dev.stillframe.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Repeats a command that groups carry out themselves, through failovers, until its reply says that it is over. */
final class LeaderCalls {
    private static final Duration POLL = Duration.ofMillis(50);
    private static final Duration REPORT = Duration.ofSeconds(2);
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final ClusterConfig config;
    private final AdminClient admin;
    private final Consumer<String> progress;

    /** Says how far a reply shows the work to have come, or gives null if it is over. */
    @FunctionalInterface
    interface Describer {
        @Nullable
        String describe(JsonNode reply);
    }

    LeaderCalls(ClusterConfig config, AdminClient admin, Consumer<String> progress) {
        this.config = config;
        this.admin = admin;
        this.progress = progress;
    }

    /** Returns the last reply. One with a {@code group} says whom to ask next. */
    JsonNode follow(String what, int group, String path, String body, Describer describer) {
        return follow(what, group, () -> path, body, describer);
    }

    /** The same, for a request that depends on the replies so far. */
    JsonNode follow(String what, int group, Supplier<String> path, String body, Describer describer) {
        int asked = group;
        int node = admin.anyReady(config.members()).node();
        long changedAt = System.nanoTime();
        long reportAt = changedAt + REPORT.toNanos();
        String reached = "";
        String last = "";
        while (System.nanoTime() - changedAt < PATIENCE.toNanos()) {
            try {
                JsonNode reply = admin.tellLeader(node, asked, path.get(), body);
                String now = describer.describe(reply);
                if (now == null) {
                    return reply;
                }
                changedAt = now.equals(reached) ? changedAt : System.nanoTime();
                reached = now;
                last = now;
                asked = reply.path("group").asInt(asked);
            } catch (ClusterException e) {
                if (AdminClient.isLasting(e)) {
                    throw e;
                }
                last = ClusterException.reason(e);
                node = config.members().stream()
                        .map(Member::node)
                        .filter(admin::isReady)
                        .findFirst()
                        .orElse(node);
            }
            if (System.nanoTime() - reportAt > 0) {
                reportAt = System.nanoTime() + REPORT.toNanos();
                progress.accept(last);
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
        throw new ClusterException(what + " has made no progress for a minute (" + last
                + "). It finishes or is undone once the groups are up: run this again to follow it");
    }
}
