package dev.stillframe.cluster;

import java.util.function.Consumer;

/** Asks for a move, and follows it. The two groups carry it out themselves, so it goes on if this is interrupted. */
public final class ShardMover {
    private final LeaderCalls leaders;

    public ShardMover(ClusterConfig config, AdminClient admin, Consumer<String> progress) {
        this.leaders = new LeaderCalls(config, admin, progress);
    }

    /** Returns once the shard takes updates in that group. */
    public void move(String shard, int to) {
        leaders.follow(
                "the move of " + shard, to, "/v1/admin/move?to=" + to, shard, reply -> switch (reply.path("stage")
                        .asText()) {
                    case "done" -> null;
                    case "copying" ->
                        shard + ": copied " + reply.path("copied_rows") + " of about " + reply.path("rows") + " rows";
                    case "waiting" -> shard + ": waiting for a resharding, a deployment or a drop to end";
                    default -> shard + ": handing over";
                });
    }
}
