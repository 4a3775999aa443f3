package dev.stillframe.client;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Makes an update's refusal certain. A proxy may send a request again without saying so, and a node's refusal covers only the
 * try that it saw. So one that has come through a proxy is reported only once the group has barred all of that call's tries.
 */
final class Settlement {
    private static final int TOO_LARGE = 413;
    private static final int MOST_CHECKED = 1024;

    /** What a node says of a request's head, before any group is asked, and so of every try alike. */
    private static final Set<Integer> MALFORMED = Set.of(400, 404, 414, 431);

    /** The requests to one update's path under {@code /v1/settle}. */
    interface Requests {
        /** Asks whether the client's key may make this update. */
        Call.Sender check();

        Call.Sender settle(boolean withArgument);

        /** Whether a bar on the call's present name leaves no try that can run. */
        boolean barCoversAll();
    }

    private final Nodes nodes;

    /** Whether its requests bear a key: its own, or one that a proxy has turned out to add. */
    private volatile boolean hasKey;

    /** The services for which no node has refused the key. */
    private final Set<String> checked = ConcurrentHashMap.newKeySet();

    Settlement(Nodes nodes, boolean hasKey) {
        this.nodes = nodes;
        this.hasKey = hasKey;
    }

    Attempt.Answered run(Call update, String service, Requests requests) {
        if (hasKey && !checked.contains(service)) {
            checkKey(update, service, requests);
        }
        Attempt last = update.end();
        if (!(last instanceof Attempt.Refused refusal) || !update.isUnsettled() || !isVerdict(refusal)) {
            return update.conclude(last);
        }
        Attempt settled = update.followedBy(requests.settle(refusal.status() != TOO_LARGE))
                .end();
        if (!(settled instanceof Attempt.Refused reply) || reply.token() != null) {
            update.settle();
            return update.conclude(settled);
        }
        if ((reply.equals(Attempt.Refused.NOT_RUN) && !update.mayBeForgotten() && requests.barCoversAll())
                || holdsForEveryTry(refusal, reply)) {
            update.settle();
        } else if (reply.code() == Code.UNAUTHORIZED) {
            hasKey = true;
            checked.remove(service);
        }
        return update.conclude(refusal);
    }

    /** A wrong key can settle nothing, so it must be found before any update is sent. No other reply stops the update. */
    private void checkKey(Call update, String service, Requests requests) {
        long waitMs = Math.clamp(update.remainingMs() / 2, 1, Call.FIRST_PATIENCE_MS);
        if (requests.check().send(nodes.pick().address, waitMs, waitMs).await(waitMs) instanceof Attempt.Refused refusal
                && refusal.code() == Code.UNAUTHORIZED) {
            update.conclude(refusal);
        }
        if (checked.size() >= MOST_CHECKED) {
            checked.clear();
        }
        checked.add(service);
    }

    private static boolean isVerdict(Attempt.Refused refusal) {
        return refusal.status() != 0 && refusal.code() != Code.OUTCOME_UNKNOWN;
    }

    /** If any node may have let an earlier try in, the settle request is refused in other words. */
    private boolean holdsForEveryTry(Attempt.Refused refusal, Attempt.Refused reply) {
        return reply.message().equals(refusal.message())
                && (reply.code() == Code.UNAUTHORIZED ? !hasKey : MALFORMED.contains(reply.status()));
    }
}
