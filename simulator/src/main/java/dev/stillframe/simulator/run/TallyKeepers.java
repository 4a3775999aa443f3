package dev.stillframe.simulator.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.frame.Tokens;
import dev.stillframe.history.Json;
import dev.stillframe.history.check.Rule;
import dev.stillframe.history.check.Violation;
import dev.stillframe.simulator.SimulatedCluster;
import dev.stillframe.simulator.tallies.Tally;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A client for each owner of a {@link Tally}. It repeats each update until that is acknowledged, so it always knows its rows,
 * and holds every read to them. One in four is behind a {@link ResendingProxy}.
 */
final class TallyKeepers {
    private static final int OWNERS = 16;
    private static final Set<Code> PASSING =
            EnumSet.of(Code.UNAVAILABLE, Code.DEADLINE, Code.OVERLOADED, Code.OUTCOME_UNKNOWN);

    private final SimulatedCluster cluster;
    private final Coverage coverage;
    private final Dice dice;
    private final Consumer<Violation> violations;
    private final int[] counts = new int[OWNERS];
    private final int[] echoes = new int[OWNERS];
    private final String[] tokens = new String[OWNERS];
    private final long gapMicros;
    private final ResendingProxy proxy;
    private int busy;
    private boolean stopped;

    TallyKeepers(SimulatedCluster cluster, Coverage coverage, Dice dice, Consumer<Violation> violations) {
        this.cluster = cluster;
        this.coverage = coverage;
        this.dice = dice;
        this.violations = violations;
        this.gapMicros = dice.duration(40, 600);
        this.proxy = new ResendingProxy(cluster, coverage, dice.split());
    }

    void start() {
        busy = OWNERS;
        IntStream.range(0, OWNERS).forEach(this::count);
    }

    void stop() {
        stopped = true;
    }

    /** Once the faults are over, every owner's rows must be exactly those that were acknowledged. */
    void audit() {
        cluster.await("the last updates of the tallies", () -> busy == 0);
        busy = OWNERS;
        IntStream.range(0, OWNERS).forEach(this::count);
        cluster.await("one more update of each tally", () -> busy == 0);
        cluster.await("the messages of the tallies", () -> {
            if (busy == 0) {
                busy++;
                inspect(0);
            }
            return IntStream.iterate(0, owner -> owner < OWNERS, owner -> owner + 4)
                    .allMatch(owner -> echoes[owner + 1] == counts[owner]);
        });
    }

    /** The count that an owner has at least in a frame, by the token of its latest acknowledged update. */
    int leastCountAt(int owner, long frame) {
        return tokens[owner] != null && Tokens.claimedFrameOf(tokens[owner]) <= frame ? counts[owner] : 0;
    }

    private void count(int owner) {
        String key = owner + "/" + counts[owner];
        Request update = Request.update("tally", "count", argument(owner), key);
        Consumer<JsonNode> counted = answer -> {
            if (answer.path("result").asInt() != ++counts[owner]) {
                broke("update " + counts[owner] + " of owner " + owner + " got " + answer);
            }
            coverage.add("tallies_counted", 1);
            tokens[owner] = answer.path("token").asText();
            inspect(owner);
        };
        if (owner % 4 == 2) {
            proxy.update(update, answer -> counted.accept(Json.parse(answer.json())));
        } else {
            send(update, counted);
        }
    }

    private void inspect(int owner) {
        boolean census = stopped || dice.chance(0.3);
        Request read = census || owner % 4 != 3
                ? Request.read("tally", census ? "census" : "holding", argument(owner), tokens[owner])
                : peekAt(owner);
        send(read, answer -> {
            JsonNode result = answer.path("result");
            if (!answer.isMissingNode()) {
                check(owner, census ? result.valueStream().toList() : List.of(result));
            }
            if (stopped) {
                busy--;
            } else {
                cluster.timeline().after((long) (dice.random().nextDouble(2) * gapMicros), () -> count(owner));
            }
        });
    }

    private Request peekAt(int owner) {
        String peek = "{\"neighbour\": " + counts[owner] + ", \"owner\": " + owner + "}";
        return Request.read("tally", "peek", peek.getBytes(UTF_8), tokens[owner]);
    }

    private void check(int owner, List<JsonNode> holdings) {
        List<Integer> owners = new ArrayList<>();
        for (JsonNode holding : holdings) {
            int whose = holding.path("owner").asInt();
            int count = holding.path("count").asInt();
            List<Integer> marks =
                    holding.path("marks").valueStream().map(JsonNode::asInt).toList();
            if (owners.contains(whose)
                    || !holding.path("atHome").asBoolean()
                    || (whose == owner && count != counts[owner])
                    || holding.path("echoes").asInt() < 0
                    || !marks.equals(
                            IntStream.range(count, count + Tally.WINDOW).boxed().toList())) {
                broke("after update " + counts[owner] + " of owner " + owner + ", a shard has " + holding);
            }
            owners.add(whose);
            echoes[whose] = holding.path("echoes").asInt();
        }
        if (!owners.contains(owner)) {
            broke("no shard has owner " + owner + " after its update " + counts[owner]);
        }
    }

    private void send(Request request, Consumer<JsonNode> done) {
        cluster.submit(dice.pick(cluster.machines()).node(), request, response -> {
            switch (response) {
                case Answer answer -> done.accept(Json.parse(answer.json()));
                case Failure failure
                when PASSING.contains(failure.code()) ->
                    cluster.timeline().after(dice.duration(5, 200), () -> send(request, done));
                case Failure failure
                when request.method().equals("peek") && failure.message().contains("wrong shard") -> {
                    coverage.add("wrong_shards_refused", 1);
                    done.accept(MissingNode.getInstance());
                }
                case Failure failure -> {
                    broke("tally." + request.method() + " got " + failure);
                    busy--;
                }
            }
        });
    }

    private void broke(String how) {
        cluster.trace().note(() -> how);
        violations.accept(new Violation(Rule.ROWS_FOLLOW_THEIR_KEY, how));
    }

    private static byte[] argument(int owner) {
        return Integer.toString(owner).getBytes(UTF_8);
    }
}
