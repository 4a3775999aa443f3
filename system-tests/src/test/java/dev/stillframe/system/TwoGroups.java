package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.cluster.Faults;
import dev.stillframe.cluster.LocalCluster;
import dev.stillframe.cluster.Member;
import dev.stillframe.history.Json;
import dev.stillframe.history.probe.Argument;
import dev.stillframe.history.probe.Step;
import dev.stillframe.system.TestCluster.Result;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/** Two groups of three that run {@code probe}. The even cells are in g0, and the odd ones in g1. */
final class TwoGroups implements AutoCloseable {
    static final List<Integer> G0 = List.of(0, 1, 2);
    static final List<Integer> G1 = List.of(3, 4, 5);
    static final List<Integer> ALL = List.of(0, 1, 2, 3, 4, 5);
    static final String[] FRESH = {"Stillframe-Consistency", "fresh"};

    /** The failures that a busy machine can cause. */
    private static final Set<String> PASSING = Set.of("deadline", "unavailable", "overloaded", "outcome_unknown");

    final LocalCluster nodes;
    private final TestCluster cluster;

    TwoGroups(Path dir) {
        cluster = TestCluster.start(TestCluster.plan(2, 3), dir);
        nodes = cluster.nodes;
    }

    /** A walk that reads one key in a cell, and makes these calls. */
    static Step step(String cell, String key, Step... calls) {
        return new Step(cell, List.of(key), null, List.of(calls));
    }

    static String valueIn(JsonNode found) {
        return found.path("values").valueStream().findFirst().orElseThrow().asText("");
    }

    /** One attempt. */
    Result call(int node, String cell, Argument argument, String... headers) {
        String call = (argument.updates() ? "update/" : "read/") + cell + "/" + argument.method();
        return cluster.call(node, call, new String(Json.write(argument), UTF_8), headers);
    }

    /** Tries until it gets an answer or a lasting refusal. */
    Result settle(int node, String cell, Argument argument, String... headers) {
        var last = new Result[1];
        eventually(argument + " is settled", () -> {
            last[0] = call(node, cell, argument, headers);
            return !PASSING.contains(last[0].code());
        });
        return last[0];
    }

    /** Runs an update exactly once. */
    Result update(int node, String cell, Argument argument) {
        return succeeded(settle(
                node, cell, argument, "Idempotency-Key", UUID.randomUUID().toString()));
    }

    Result read(int node, Step first, String... headers) {
        return succeeded(settle(node, first.service(), first.walk(), headers));
    }

    /** A key's value, or the empty string. */
    String get(int node, String cell, String key, String... headers) {
        return valueIn(read(node, step(cell, key), headers).body().path("result"));
    }

    String getWithQuery(int node, String cell, String key, String query) {
        String walk = new String(Json.write(step(cell, key).walk()), UTF_8);
        return valueIn(cluster.succeed(node, "read/" + cell + "/walk?" + query, walk)
                .body()
                .path("result"));
    }

    int leader(int group) {
        var leader = new AtomicInteger();
        eventually("there is a leader", () -> {
            Optional<Member> member = nodes.admin().leader(group);
            member.ifPresent(found -> leader.set(found.node()));
            return member.isPresent();
        });
        return leader.get();
    }

    /** A node's log between two heights, both included. */
    List<String> log(int node, long from, long to) {
        List<String> lines = new ArrayList<>();
        eventually("the log reaches height " + to, () -> {
            lines.addAll(nodes.admin().log(node, from + lines.size()));
            return lines.size() > to - from;
        });
        assertThat(lines.getFirst()).startsWith("{\"height\":" + from + ",");
        return lines.subList(0, (int) (to - from + 1));
    }

    void cutOff(int node) {
        nodes.admin()
                .inject(
                        node,
                        Faults.dropping(ALL.stream()
                                .filter(peer -> peer != node)
                                .map(this::id)
                                .toList()));
    }

    void delay(int node, List<Integer> senders, int millis) {
        nodes.admin()
                .inject(
                        node,
                        Faults.delay(senders.stream()
                                .filter(peer -> peer != node)
                                .collect(Collectors.toMap(this::id, _ -> millis))));
    }

    /** Ends every fault, and waits for every node. */
    void heal() {
        for (int node : ALL) {
            if (nodes.isRunning(node)) {
                nodes.resume(node);
                nodes.admin().inject(node, Faults.NONE);
            } else {
                nodes.start(node);
            }
        }
        nodes.awaitReady(TestCluster.PATIENCE);
    }

    private String id(int node) {
        return nodes.folder().config().member(node).id();
    }

    private static Result succeeded(Result result) {
        assertThat(result.code()).as(result.message()).isEqualTo("ok");
        return result;
    }

    @Override
    public void close() {
        cluster.close();
    }
}
