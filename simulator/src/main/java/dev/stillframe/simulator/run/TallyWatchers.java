package dev.stillframe.simulator.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.history.Json;
import dev.stillframe.history.check.Rule;
import dev.stillframe.history.check.Violation;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Holds a stream that watches some owners' tallies, and the census of all, to what their keepers have been told. */
record TallyWatchers(TallyKeepers keepers, Consumer<Violation> violations) {
    private static final int OWNERS = 3;

    static final List<Request> READS = IntStream.rangeClosed(0, OWNERS)
            .mapToObj(owner -> Request.read(
                    "tally",
                    owner < OWNERS ? "holding" : "census",
                    Integer.toString(owner).getBytes(UTF_8),
                    null))
            .toList();

    void check(WatchingClient.View view) {
        JsonNode census = resultOf(view.answers().getLast());
        for (int each = 0; each < OWNERS; each++) {
            int owner = each;
            JsonNode holding = resultOf(view.answers().get(owner));
            int count = holding.path("count").asInt(-1);
            if (count < keepers.leastCountAt(owner, view.event().frame())) {
                broke(view, "owner " + owner + " has a later count than " + holding);
            }
            List<JsonNode> counted = census.valueStream()
                    .filter(other -> other.path("owner").asInt() == owner)
                    .toList();
            if (!counted.equals(count == 0 ? List.of() : List.of(holding))) {
                broke(view, holding + " is not of the same state as the census, which has " + counted);
            }
        }
    }

    private static JsonNode resultOf(Response response) {
        return response instanceof Answer answer
                ? Json.parse(answer.json()).path("result")
                : new TextNode(response.toString());
    }

    private void broke(WatchingClient.View view, String how) {
        violations.accept(new Violation(
                Rule.WATCH_MISSES_NOTHING,
                "at " + view.node() + " in frame " + view.event().frame() + ", " + how));
    }
}
