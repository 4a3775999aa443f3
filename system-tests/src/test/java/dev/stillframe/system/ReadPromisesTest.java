package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static dev.stillframe.system.TwoGroups.ALL;
import static dev.stillframe.system.TwoGroups.FRESH;
import static dev.stillframe.system.TwoGroups.G0;
import static dev.stillframe.system.TwoGroups.G1;
import static dev.stillframe.system.TwoGroups.step;
import static dev.stillframe.system.TwoGroups.valueIn;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.history.Block;
import dev.stillframe.history.probe.Argument;
import dev.stillframe.history.probe.Step;
import dev.stillframe.system.TestCluster.Result;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The promises about reads, P2 to P5 and P7, against real processes. */
class ReadPromisesTest {
    private static final int ROUNDS = 30;

    private static TwoGroups cluster;

    @BeforeAll
    static void start(@TempDir Path dir) {
        cluster = new TwoGroups(dir);
    }

    @AfterEach
    void heal() {
        cluster.heal();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void p2AnAnswerIsWhatTheLogsHoldAtTheHeightsThatItNames() {
        Step diamond = step("cell-0", "p2", step("cell-1", "p2", step("cell-2", "p2")), step("cell-3", "p2"));
        JsonNode before = cluster.read(0, diamond, FRESH).body().get("heights");
        cluster.delay(1, G0, 100);

        List<JsonNode> answers = readDuring(diamond, () -> {
            for (int i = 0; i < ROUNDS; i++) {
                cluster.update(0, "cell-" + i % 4, new Argument.Append("p2", i + ";"));
            }
        });

        List<Block> blocks = new ArrayList<>();
        for (int group = 0; group < 2; group++) {
            String name = "g" + group;
            long newest = answers.stream()
                    .mapToLong(answer -> answer.get("heights").get(name).asLong())
                    .max()
                    .orElseThrow();
            cluster.log(3 * group, before.get(name).asLong(), newest)
                    .forEach(line -> blocks.add(Block.parse(name, line.getBytes(UTF_8))));
        }
        for (JsonNode answer : answers) {
            assertThat(answer.get("heights").fieldNames()).toIterable().containsExactlyInAnyOrder("g0", "g1");
            assertThat(Stream.of("", "/calls/0", "/calls/0/calls/0", "/calls/1")
                            .map(path -> valueIn(answer.at("/result" + path))))
                    .containsExactlyElementsOf(IntStream.range(0, 4)
                            .mapToObj(cell -> appended(blocks, "cell-" + cell, answer.get("heights")))
                            .toList());
        }
    }

    @Test
    void p3NobodySeesALaterUpdateOrAnEffectWithoutWhatCameBefore() {
        G1.forEach(node -> cluster.delay(node, G0, 30));
        Step all = step("cell-0", "p3", step("cell-1", "p3"), step("cell-2", "p3"));

        // No token ties the second update to the first. The third is a message from the second.
        List<JsonNode> answers = readDuring(all, () -> {
            for (int i = 0; i < ROUNDS; i++) {
                String round = "%03d".formatted(i);
                cluster.update(0, "cell-0", new Argument.Put("p3", round));
                cluster.update(3, "cell-1", new Argument.Relay("p3", round, List.of("cell-2")));
            }
        });

        eventually(
                "the last message arrives", () -> cluster.get(0, "cell-2", "p3").equals("%03d".formatted(ROUNDS - 1)));
        for (JsonNode answer : answers) {
            assertThat(Stream.of("/calls/1", "/calls/0", "").map(path -> valueIn(answer.at("/result" + path))))
                    .isSorted();
        }
    }

    @Test
    void p4ATrailingReplicaHonoursTokensAndFreshReads() {
        int leader = cluster.leader(0);
        int trailing = (leader + 1) % 3;
        cluster.delay(trailing, G0, 200);

        for (int i = 0; i < 5; i++) {
            String token = cluster.update(leader, "cell-0", new Argument.Put("p4", "token " + i))
                    .token();
            assertThat(cluster.get(trailing, "cell-0", "p4", "Stillframe-Token", token))
                    .isEqualTo("token " + i);
            cluster.update(leader, "cell-0", new Argument.Put("p4", "fresh " + i));
            assertThat(cluster.get(trailing, "cell-0", "p4", FRESH)).isEqualTo("fresh " + i);
            cluster.update(leader, "cell-0", new Argument.Put("p4", "query " + i));
            assertThat(cluster.getWithQuery(trailing, "cell-0", "p4", "fresh=1"))
                    .isEqualTo("query " + i);
        }
    }

    @Test
    void p4ACutOffReplicaRefusesReadsPastTheStalenessLimit() throws InterruptedException {
        int leader = cluster.leader(0);
        cluster.cutOff(leader);
        Thread.sleep(Limit.STALENESS_MS.defaultValue());

        assertThat(cluster.call(leader, "cell-0", step("cell-0", "a").walk()).code())
                .isIn("unavailable", "deadline");
    }

    @Test
    void p5ReadsLeaveOnlyEmptyBlocks() {
        Step walk = step("cell-0", "p5", step("cell-1", "p5"));
        JsonNode before = cluster.read(0, walk, FRESH).body().get("heights");

        for (int node : ALL) {
            for (String consistency : List.of("frame", "fresh", "replicated")) {
                cluster.read(node, walk, "Stillframe-Consistency", consistency);
            }
        }

        JsonNode after = cluster.read(0, walk, FRESH).body().get("heights");
        for (int group = 0; group < 2; group++) {
            String name = "g" + group;
            assertThat(cluster.log(
                            3 * group,
                            before.get(name).asLong() + 1,
                            after.get(name).asLong()))
                    .isNotEmpty()
                    .allSatisfy(line -> assertThat(
                                    Block.parse(name, line.getBytes(UTF_8)).entries())
                            .isEmpty());
        }
    }

    @Test
    void p7AReadThatBreaksALimitIsRefusedWhole() {
        Step hundred = new Step(
                "cell-1", List.of(), null, Collections.nCopies(100, new Step("cell-2", List.of(), null, List.of())));
        Step cycle = step("cell-1", "a", step("cell-2", "a"), step("cell-4", "a", step("cell-1", "b")));

        assertThat(cluster.read(0, line(0, 16)).body().get("sub_reads").asInt()).isEqualTo(16);
        assertRefused(cluster.settle(0, "cell-0", line(0, 17).walk()), "too_deep");
        assertRefused(cluster.settle(0, "cell-1", cycle.walk()), "cycle");
        assertRefused(cluster.settle(0, "cell-0", new Argument.Spin()), "over_budget");
        assertRefused(
                cluster.settle(
                        0,
                        "cell-0",
                        new Argument.Walk(List.of(), null, Collections.nCopies(100, hundred)),
                        "Stillframe-Deadline-Ms",
                        "5000"),
                "over_budget");
        assertRefused(cluster.settle(0, "cell-0", new Argument.Recording("p7", cycle, false)), "cycle");
        assertThat(cluster.get(0, "cell-0", "p7", FRESH)).isEmpty();
    }

    @Test
    void p7AReadWithOneBranchMissingAtItsDeadlineIsRefusedWhole() {
        G1.forEach(cluster.nodes::freeze);

        // A reader has all the rows of earlier frames.
        String token = cluster.update(0, "cell-0", new Argument.Put("a", "after the freeze"))
                .token();
        Step walk = step("cell-0", "a", step("cell-2", "a"), step("cell-1", "a"));

        assertRefused(cluster.call(0, "cell-0", walk.walk(), "Stillframe-Token", token), "deadline", "unavailable");
    }

    /** Reads at every node in turn, without tokens, until the writer is done. The answers span several states. */
    private static List<JsonNode> readDuring(Step walk, Runnable writer) {
        List<JsonNode> answers = new ArrayList<>();
        answers.add(cluster.read(0, walk).body());
        CompletableFuture<Void> writing = CompletableFuture.runAsync(writer, Thread::startVirtualThread);
        while (!writing.isDone()) {
            ALL.forEach(node -> answers.add(cluster.read(node, walk).body()));
        }
        writing.join();
        answers.add(cluster.read(0, walk, FRESH).body());
        assertThat(answers.stream().map(answer -> answer.get("result")).distinct())
                .hasSizeGreaterThan(1);
        return answers;
    }

    private static String appended(List<Block> blocks, String cell, JsonNode heights) {
        return blocks.stream()
                .filter(block -> block.height() <= heights.get(block.group()).asLong())
                .flatMap(block -> block.entries().stream())
                .filter(entry -> entry.cell().equals(cell))
                .map(entry -> entry.argument() instanceof Argument.Append append ? append.value() : "")
                .collect(Collectors.joining());
    }

    /** A path through the cells from {@code first} up to but excluding {@code end}. */
    private static Step line(int first, int end) {
        return first + 1 == end ? step("cell-" + first, "a") : step("cell-" + first, "a", line(first + 1, end));
    }

    private static void assertRefused(Result result, String... codes) {
        assertThat(result.code()).isIn((Object[]) codes);
        assertThat(result.body().has("result")).isFalse();
    }
}
