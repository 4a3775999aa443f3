package dev.stillframe.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.client.StillframeClient;
import dev.stillframe.core.app.TestJars;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code stillframe reshard}, as an operator meets it. */
class ReshardedServiceTest {
    private static final int USERS = 60;
    private static final String SOURCE = """
            @Application(name = "club", services = {Points.class, Search.class}) class Club {}
            record Entry(@ShardKey String user, String word) {}
            @Service(name = "points", shards = 2) class Points {
                static final Table<String, Integer> POINTS = Table.of("points", String.class, Integer.class).shardedByKey();
                static final Table<String, Boolean> BANNED = Table.of("banned", String.class, Boolean.class).shardedByKey();
                @Exposed public static int add(Update cx, @ShardKey String user) {
                    int points = cx.get(POINTS, user).orElse(0) + 1;
                    cx.put(POINTS, user, points);
                    return points;
                }
                @Exposed public static void load(Update cx, List<Entry> entries) {
                    entries.forEach(entry -> cx.put(POINTS, entry.user(), cx.get(POINTS, entry.user()).orElse(0) + 1));
                }
                public static int of(Read cx, @ShardKey String user) { return cx.get(POINTS, user).orElse(0); }
                @Exposed public static void ban(Update cx, @ShardKey String user) { cx.put(BANNED, user, true); }
                @Exposed public static boolean banned(Read cx, @ShardKey String user) { return cx.get(BANNED, user).isPresent(); }
            }
            @Service(name = "search", shards = 2) class Search {
                static final Table<String, Integer> WORDS = Table.of("words", String.class, Integer.class).perShard();
                @Exposed public static List<Integer> points(Read cx, List<String> users) { return cx.askEach(Points::of, users).get(); }
                @Exposed public static void count(Update cx, Entry entry) { cx.put(WORDS, entry.word(), 1); }
            }
            """;

    @TempDir
    Path dir;

    @Test
    void aServiceGoesToAnyNumberOfShardsUnlessItsRowsCannotFollow() throws IOException {
        Path jar = Files.write(dir.resolve("club.jar"), TestJars.compile(SOURCE));
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(2, 1), dir.resolve("cluster"))) {
            cluster.admin().deploy(jar, 1);
            addToAll(cluster, 1);
            cluster.succeed(0, "update/points/ban", "\"user 7\"");
            IntStream.range(0, 20)
                    .forEach(user ->
                            cluster.succeed(0, "update/search/count", "{\"user\":\"u" + user + "\",\"word\":\"w\"}"));

            assertThat(reshard(cluster, "search", 4).complaint())
                    .contains("search.words is each shard's own and has rows");
            assertThat(reshard(cluster, "nothing", 4).complaint()).contains("no service named nothing");
            assertThat(reshard(cluster, "points", 0).complaint()).contains("number of shards");
            assertThat(reshard(cluster, "points", 3).output()).contains("points has 3 shards");
            assertThat(reshard(cluster, "points", 3).output()).contains("points has 3 shards");
            List.of(0, 1).forEach(cluster.nodes::kill);
            List.of(0, 1).forEach(cluster.nodes::start);
            cluster.nodes.awaitReady(TestCluster.PATIENCE);
            addToAll(cluster, 1);
            addToAll(cluster, 2);
            cluster.admin().deploy(jar, 1);

            assertThat(cluster.admin()
                            .status(1)
                            .json()
                            .path("services")
                            .propertyStream()
                            .map(Map.Entry::getKey))
                    .filteredOn(shard -> shard.startsWith("points"))
                    .containsExactly("points-0", "points-1", "points-2");
            String key = "Bearer " + cluster.folder().adminKey();
            JsonNode answer = cluster.succeed(
                            1, "read/points/banned", "\"user 7\"", "Stillframe-Proof", "true", "Authorization", key)
                    .body();
            assertThat(answer.path("result").asBoolean()).isTrue();
            Path proof = Files.writeString(dir.resolve("proof.json"), answer.toString());
            assertThat(Cli.run("verify", proof, "--cluster", cluster.folder().path(), "--app", jar)
                            .output())
                    .startsWith("verified");
        }
    }

    @Test
    void statusNamesOneThatStoppedBetweenItsSplitAndItsMerge() throws IOException {
        Path jar = Files.write(dir.resolve("club.jar"), TestJars.compile(SOURCE));
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(1, 1), dir.resolve("cluster"))) {
            Path folder = cluster.folder().path();
            cluster.admin().deploy(jar, 1);
            reshard(cluster, "points", 6).output();
            Files.writeString(folder.resolve(".reshard-points"), "6 3");
            assertThat(Cli.run("status", "--cluster", folder).output())
                    .contains("`stillframe reshard points 3` has not finished");

            reshard(cluster, "points", 3).output();
            assertThat(Cli.run("status", "--cluster", folder).output()).doesNotContain("has not finished");
        }
    }

    @Test
    void aBulkLoadStoresEachRowOnceWhileTheServiceIsSplitAndMerged() throws IOException {
        Path jar = Files.write(dir.resolve("club.jar"), TestJars.compile(SOURCE));
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(2, 1), dir.resolve("cluster"));
                StillframeClient client = StillframeClient.builder(cluster.folder()
                                .config()
                                .url(cluster.folder().config().members().getFirst())
                                .toString())
                        .build()) {
            cluster.admin().deploy(jar, 1);
            var resharded = CompletableFuture.supplyAsync(
                    () -> reshard(cluster, "points", 3).output());
            Stream<Map<String, String>> rows = IntStream.iterate(
                            0, row -> row < 20_000 || !resharded.isDone(), row -> row + 1)
                    .mapToObj(row -> Map.of("user", "user " + row % 5_000));

            long loaded = client.load("points", "load", rows);

            assertThat(resharded.join()).contains("points has 3 shards");
            List<String> users =
                    IntStream.range(0, 5_000).mapToObj(user -> "user " + user).toList();
            assertThat(client.read("search-0", "points", users, long[].class).result())
                    .containsExactly(LongStream.range(0, 5_000)
                            .map(user -> Math.ceilDiv(loaded - user, 5_000))
                            .toArray());
            assertThatThrownBy(() -> client.load("points", "load", List.of(Map.of("word", "w"))))
                    .hasMessageContaining("a row lacks its shard key, user");
        }
    }

    /** Each round has its own keys, so to repeat one changes nothing. */
    private static void addToAll(TestCluster cluster, int round) {
        for (int user = 0; user < USERS; user++) {
            TestCluster.Result added = cluster.succeed(
                    user % 2, "update/points/add", "\"user " + user + "\"", "Idempotency-Key", round + " of " + user);
            assertThat(added.body().path("result").asInt()).isEqualTo(round);
        }
    }

    private static Cli reshard(TestCluster cluster, Object... arguments) {
        return Cli.run(
                Stream.concat(Stream.of("reshard", "--cluster", cluster.folder().path()), Stream.of(arguments))
                        .toArray());
    }
}
