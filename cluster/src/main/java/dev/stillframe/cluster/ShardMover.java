package dev.stillframe.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Asks for a move, and follows it. The two groups carry it out themselves, so it goes on if this is interrupted. */
public final class ShardMover {
    private static final Duration POLL = Duration.ofMillis(50);
    private static final Duration REPORT = Duration.ofSeconds(2);
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final ClusterConfig config;
    private final AdminClient admin;
    private final Consumer<String> progress;

    public ShardMover(ClusterConfig config, AdminClient admin, Consumer<String> progress) {
        this.config = config;
        this.admin = admin;
        this.progress = progress;
    }

    /** Returns once the shard takes updates in that group. */
    public void move(String shard, int to) {
        int asked = to;
        int node = admin.anyReady(config.members()).node();
        long reportAt = System.nanoTime() + REPORT.toNanos();
        long changedAt = System.nanoTime();
        String last = "";
        while (System.nanoTime() - changedAt < PATIENCE.toNanos()) {
            try {
                JsonNode reply = admin.tellLeader(node, asked, "/v1/admin/move?to=" + to, shard);
                String stage = reply.path("stage").asText();
                if (stage.equals("done")) {
                    return;
                }
                String now = describe(shard, reply);
                changedAt = now.equals(last) || stage.equals("elsewhere") ? changedAt : System.nanoTime();
                last = now;
                asked = reply.path("group").asInt();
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
        throw new ClusterException("the move of " + shard + " has made no progress for a minute (" + last
                + "). It finishes or is undone once both groups are up: run this again to follow it");
    }

    private static String describe(String shard, JsonNode reply) {
        return reply.path("stage").asText().equals("copying")
                ? shard + ": copied " + reply.path("copied_rows") + " of about " + reply.path("rows") + " rows"
                : shard + ": handing over";
    }
}
