package dev.stillframe.bench.run;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.bench.check.Evidence;
import dev.stillframe.bench.fill.Caller;
import dev.stillframe.bench.log.Logs;
import dev.stillframe.bench.watch.Agreement;
import dev.stillframe.cluster.ClusterException;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The logs that were copied during a run, and the orders that can be read after it. */
final class ClusterEvidence implements Evidence {
    private final Logs logs;
    private final long[] startHeights;
    private final Agreement agreement;
    private final Caller caller;
    private @Nullable String unread;

    ClusterEvidence(Logs logs, long[] startHeights, Agreement agreement, Caller caller) {
        this.logs = logs;
        this.startHeights = startHeights;
        this.agreement = agreement;
        this.caller = caller;
    }

    @Override
    public int groups() {
        return logs.groups();
    }

    @Override
    public Stream<String> log(int group) {
        return logs.lines(group);
    }

    @Override
    public long startHeight(int group) {
        return group < startHeights.length ? startHeights[group] : 0;
    }

    @Override
    public Map<Long, Long> reportedStamps(int group) {
        return group < startHeights.length ? agreement.stamps(group) : Map.of();
    }

    /** A cluster that has stopped answering is waited for only once, and the rest of the check goes on. */
    @Override
    public Optional<String> order(int user, int number) {
        if (unread != null) {
            return Optional.empty();
        }
        try {
            JsonNode body = caller.read("storefront/orders", "{\"user\":" + user + ",\"from\":" + number + "}");
            return Optional.of((body.path("result").has(0) ? body.path("result").get(0) : body).toString());
        } catch (ClusterException e) {
            unread = "orders could not be read back: " + e.getMessage();
            return Optional.empty();
        }
    }

    Optional<String> problem() {
        return Optional.ofNullable(unread);
    }
}
