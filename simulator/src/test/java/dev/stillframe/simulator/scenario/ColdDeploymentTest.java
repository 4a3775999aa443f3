package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.history.Json;
import dev.stillframe.simulator.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deployment reads a table that lies on disk once, also if the block that takes the verdict misses a page and is made again. */
class ColdDeploymentTest {
    private static final String SOURCE = """
            @Application(name = "blog", services = Posts.class) @Service(name = "posts") class Posts {
                record Post(int author, String text) {}
                static final Table<Integer, Post> POSTS = Table.of("posts", Integer.class, Post.class);
                static final Index<Integer, Integer, Post> KEPT = POSTS.index("kept", Integer.class, Post::author);
                @Exposed public static void fill(Update cx, int from) {
                    for (int id = from; id < from + 2000; id++) { cx.put(POSTS, id, new Post(id, "p".repeat(200))); }
                }
                @Exposed public static void touch(Update cx, int id) { cx.put(POSTS, id, new Post(id, "")); }
                %s
            }
            """;
    private static final String INDEX =
            "static final Index<Integer, Integer, Post> OLD = POSTS.index(\"old\", Integer.class, Post::author);";

    private final Stage stage = new Stage(
            TestJars.compile(SOURCE.formatted(INDEX)),
            1,
            Limits.DEFAULTS.with(Limit.PAGE_CACHE_KIB, 64).with(Limit.CHECKPOINT_BYTES, 16 << 10));

    @Test
    void removingAnIndexCostsNoSecondReading() {
        for (int from = 0; from < 10_000; from += 2000) {
            stage.update(0, "posts.fill", from).result();
            stage.runFor(1_000);
        }
        long oneReading = pagesLoadedToCheck(INDEX, 2);
        assertThat(oneReading).isGreaterThan(100);
        assertThat(pagesLoadedToCheck("", 3)).isGreaterThan(100).isLessThan(oneReading * 3 / 2);
    }

    @Test
    void aReadingThatKeepsTooManyOldPagesIsGivenUp() {
        stage.update(0, "posts.fill", 0).result();
        byte[] slow = TestJars.compile(SOURCE.formatted(INDEX)
                .replace("String text) {}", "String text) { Post { for (int i = 0; i < 2000; i++) {} } }"));

        stage.cluster.machines().forEach(machine -> machine.drive().seemCrowded(true));
        assertThat(stage.cluster.tryDeploy(0, slow, 1)).asString().contains("nearly filled the disk");

        stage.cluster.machines().forEach(machine -> machine.drive().seemCrowded(false));
        stage.cluster.deploy(slow, 1);
    }

    /** A follower has certified the deployment's block, but cannot apply it until the pages of earlier blocks have come. */
    @ParameterizedTest
    @ValueSource(ints = {100_000, 300_000})
    void noFollowerDeniesAMethodToTheDeploymentsToken(int diskMicros) {
        for (int from = 0; from < 10_000; from += 2000) {
            stage.update(0, "posts.fill", from).result();
            stage.runFor(1_000);
        }
        stage.runFor(5_000);
        int leader = stage.cluster.awaitLeader(0).node();
        Machine follower = stage.cluster.machine((leader + 1) % 3);
        follower.drive().slowBy(diskMicros);
        for (int version = 0; version < 4; version++) {
            byte[] jar = TestJars.compile(
                    SOURCE.formatted(INDEX + "@Exposed public static void added" + version + "(Update cx) {}"));
            List<Response> responses = new ArrayList<>();
            stage.cluster.submitDeployment(leader, jar, 1, responses::add);
            for (int id = 0; responses.isEmpty(); id += 997) {
                stage.startUpdate(leader, "posts.touch", id % 10_000, null);
                stage.runFor(2);
            }
            String token = Json.parse(((Answer) responses.getFirst()).json())
                    .path("token")
                    .asText();

            Stage.Reply reply = stage.updateAfter(token, follower.node(), "posts.added" + version, "{}", null);
            assertThat(reply.code()).isIn("ok", "unavailable");
            stage.runFor(3_000);
        }
    }

    /** Each version has another constructor for the rows, so that the table must be read. */
    private long pagesLoadedToCheck(String members, int version) {
        byte[] jar = TestJars.compile(SOURCE.formatted(members)
                .replace("String text) {}", "String text) { Post { for (int i = 0; i < " + version + "; i++) {} } }"));
        stage.runFor(20_000);
        long before = pagesLoaded();
        assertThat(stage.administer(0, 0, new Command.Install(new Release("blog", Release.versionOf(jar), 1), jar))
                        .code())
                .isEqualTo("ok");
        return pagesLoaded() - before;
    }

    private long pagesLoaded() {
        return stage.cluster.awaitLeader(0).replica().status().gauges().get("page_loads");
    }
}
