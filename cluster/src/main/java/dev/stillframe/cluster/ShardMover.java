package dev.stillframe.cluster;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Asks for a move, and follows it. The two groups carry it out themselves, so it goes on if this is interrupted. */
public final class ShardMover {
    private final LeaderCalls leaders;

    public ShardMover(ClusterConfig config, AdminClient admin, Consumer<String> progress) {
        this.leaders = new LeaderCalls(config, admin, progress);
    }

    /** Returns once the shard takes updates in that group, and fails if the move is undone meanwhile. */
    public void move(String shard, int to) {
        var begun = new AtomicBoolean();
        Supplier<String> path = () -> "/v1/admin/move?to=" + to + (begun.get() ? "&follow=1" : "");
        leaders.follow("the move of " + shard, to, path, shard, reply -> switch (reply.path("stage")
                .asText()) {
            case "done" -> null;
            case "copying" -> {
                begun.set(true);
                yield shard + ": copied " + reply.path("copied_rows") + " of about " + reply.path("rows") + " rows";
            }
            case "waiting" -> shard + ": waiting for a resharding, a deployment or a drop to end";
            default -> shard + ": handing over";
        });
    }
}
