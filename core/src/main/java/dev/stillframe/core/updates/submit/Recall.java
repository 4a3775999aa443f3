package dev.stillframe.core.updates.submit;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.Tombstone;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Today's code may refuse the retry of an update that an earlier version ran. So before an update with an idempotency key is
 * refused for its name or its argument, each group that could have run it is asked for its receipt.
 */
public final class Recall {
    /** Groups are asked together only as far as the copies of the argument fit in this. */
    private static final int MOST_BYTES_AT_ONCE = 64 << 10;

    private final Submissions submissions;
    private final Command.Recall command;
    private final long keyMark;
    private final long after;
    private final long deadlineAt;
    private final Consumer<Response> done;
    private final ArrayDeque<Integer> unasked = new ArrayDeque<>();
    private Failure refusal;
    private int awaited;
    private boolean ended;

    /** {@code done} is given {@code refusal} if every group has said that it has no receipt. */
    public Recall(
            Submissions submissions,
            Command.Recall command,
            long keyMark,
            long after,
            long deadlineAt,
            Failure refusal,
            Consumer<Response> done) {
        this.submissions = submissions;
        this.command = command;
        this.keyMark = keyMark;
        this.after = after;
        this.deadlineAt = deadlineAt;
        this.refusal = refusal;
        this.done = done;
    }

    /** Whether some version could have run a request that was refused so. */
    static boolean isDue(Node node, Request request, Failure refusal) {
        Code code = refusal.code();
        return request.idempotencyKey() != null
                && (code == Code.NOT_FOUND || code == Code.BAD_REQUEST || code == Code.UNAUTHORIZED)
                && request.argument().length <= node.limits().get(Limit.VALUE_BYTES);
    }

    /** Where the service's shards lie, or every group if it is unknown. */
    static List<Integer> groupsOf(Node node, Catalog catalog, Request request) {
        List<Shard> shards = catalog.service(catalog.serviceNameOf(request.service()));
        return shards == null
                ? node.topology().groupNumbers()
                : shards.stream().map(Shard::group).distinct().toList();
    }

    /** Equal in two groups only if they run one release, and agree where a service's shards, and so its receipts, are. Those of an unknown service may be in any group. */
    public static String layoutOf(Node node, Catalog catalog, String service) {
        List<Shard> shards = catalog.service(service);
        return shards == null
                ? Integer.toString(node.topology().groupBound())
                : shards.getFirst().placement().release().version()
                        + " " + catalog.homes().generationOf(service)
                        + shards.stream().map(Shard::group).toList();
    }

    public void ask(List<Integer> groups) {
        unasked.addAll(groups);
        awaited = groups.size();
        int atOnce = Math.max(1, MOST_BYTES_AT_ONCE / Math.max(1, command.bytes()));
        for (int i = 0; i < atOnce && !unasked.isEmpty(); i++) {
            askNext();
        }
    }

    private void askNext() {
        submissions.submit(unasked.remove(), command, keyMark, after, deadlineAt, this::hear);
    }

    private void hear(Response response, long stamp) {
        if (ended) {
            return;
        }
        boolean found = response instanceof Answer answer ? answer.json().length > 0 : stamp > 0;
        if (!found && response instanceof Failure && refusal.code() != Code.UNAVAILABLE) {
            refusal = response.equals(Tombstone.FORGOTTEN)
                    ? Tombstone.FORGOTTEN
                    : new Failure(
                            Code.UNAVAILABLE,
                            refusal.message()
                                    + ", and not every group has said whether an earlier version ran this call");
        }
        if (found || --awaited == 0) {
            ended = true;
            unasked.clear();
            done.accept(found ? response : refusal);
        } else if (!unasked.isEmpty()) {
            askNext();
        }
    }
}
