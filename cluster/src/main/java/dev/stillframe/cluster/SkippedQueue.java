package dev.stillframe.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.across.message.Stalled;
import dev.stillframe.core.across.message.Triage;
import java.time.Duration;
import java.util.function.Supplier;

/** Watches a queue that was just skipped. Its receiver has seen only the first messages, so cannot say whether all fit. */
public final class SkippedQueue {
    /** Long enough for the sender to hear why its next message waits now. */
    private static final Duration PAUSE = Duration.ofMillis(500);

    /** It gives up once the queue has got no shorter in so many looks. */
    private static final int MOST_IDLE_LOOKS = 30;

    private SkippedQueue() {}

    /** Returns once the skipped messages have left the queue, and throws if they stay. */
    public static void await(ClusterFolder folder, String queue) {
        await(queue, PAUSE, () -> MessageAdmin.ask(folder, new Triage(Triage.Verb.LIST, "")));
    }

    static void await(String queue, Duration pause, Supplier<MessageAdmin.Answers> listing) {
        long began = System.nanoTime();
        long leastDepth = Long.MAX_VALUE;
        for (int idleLooks = 0; ; idleLooks++) {
            sleep(pause);
            long sinceMillis = Duration.ofNanos(System.nanoTime() - began).toMillis();
            MessageAdmin.Answers found = listing.get();
            JsonNode waiting = found.all("waiting").stream()
                    .filter(each -> each.path("id").asText().equals(queue))
                    .findFirst()
                    .orElse(null);
            if (waiting == null) {
                found.requireAll();
                return;
            }
            String cause = waiting.path("cause").asText();
            long depth = waiting.path("depth").asLong();
            if (cause.startsWith(Stalled.SKIP_STOPPED)) {
                throw new ClusterException(depth + " messages of " + queue + " still wait, since "
                        + Stalled.SKIP_STOPPED + ": drop failed messages, or delete rows");
            }
            if (waiting.path("age_ms").asLong() < sinceMillis) {
                return;
            }
            if (depth < leastDepth) {
                leastDepth = depth;
                idleLooks = 0;
            } else if (idleLooks >= MOST_IDLE_LOOKS) {
                throw new ClusterException(depth + " messages of " + queue + " still wait: " + cause);
            }
        }
    }

    private static void sleep(Duration pause) {
        try {
            Thread.sleep(pause);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ClusterException("interrupted", e);
        }
    }
}
