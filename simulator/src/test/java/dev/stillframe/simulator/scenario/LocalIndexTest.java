package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.simulator.Machine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Local indexes, on two groups. */
class LocalIndexTest {
    private static final String SOURCE = """
            @Application(name = "desk", services = Desk.class) class App {}
            record Id(int org, int number) {}
            record Rank(int org, int rank) {}
            record Put(@ShardKey int org, int number, int rank) {}
            record Pair(@ShardKey int one, int other) {}
            record Ask(@ShardKey int at, int org, int limit, Optional<String> after) {}
            @Service(name = "desk", shards = 4) class Desk {
                static final Table<Id, Integer> T = Table.of("t", Id.class, Integer.class).shardedBy("org");
                static final Table<Integer, Integer> OWN = Table.of("own", Integer.class, Integer.class).perShard();
                static final Index<Integer, Integer, Integer> OWNS = OWN.index("owns", Integer.class, n -> n).local().unique();
                static final Index<Rank, Id, Integer> I =
                        T.index(%s, Rank.class, (id, rank) -> rank == 0 ? null : new Rank(rank == -1 ? 1000 : id.org(), rank))%s;

                @Exposed public static void put(Update cx, Put put) { cx.put(T, new Id(put.org(), put.number()), put.rank()); }
                @Exposed @Atomic public static void putBoth(Update cx, Pair orgs) {
                    for (int org : List.of(orgs.one(), orgs.other())) cx.update(Desk::put, new Put(org, 101, 7));
                }
                @Exposed public static void fill(Update cx, Put put) {
                    for (int n = put.number(); n < put.number() + 2000; n++) cx.put(T, new Id(put.org(), n), 1 + n);
                }
                @Exposed public static IndexPage<Id, Integer> page(Read cx, Ask ask) {
                    return cx.scan((ask.org() < 0 ? I.all() : I.withPrefix(ask.org())).after(ask.after().orElse(null)), ask.limit());
                }
                @Exposed public static int count(Read cx, @ShardKey int org) { return cx.scan(I.at(new Rank(org, 7)), 9).rows().size()
                        + cx.scan(I.between(new Rank(org, 8), new Rank(org, Integer.MAX_VALUE)).backward(), 100_000).rows().size(); }
                @Exposed public static int onward(Read cx, @ShardKey int org) {
                    return cx.scan(I.between(new Rank(org, 0), new Rank(org + 8, 0)), 99).rows().size();
                }
                @Exposed public static int own(Update cx, Put put) {
                    cx.put(OWN, put.number(), put.rank());
                    return cx.scan(OWNS.all(), 9).rows().size();
                }
            }
            """;
    private static final byte[] GLOBAL = jarOf("i", "");
    private static final byte[] LOCAL = jarOf("i", ".local()");
    private static final byte[] UNIQUE = jarOf("u", ".local().unique()");

    private Stage stage;

    @Test
    void aTenantIsServedWhileTheOtherGroupIsDown() {
        stage = new Stage(UNIQUE, 2);
        int org = orgIn(1);
        put(org, 1, 7).body();
        stage.cluster.group(0).forEach(Machine::kill);
        stage.runFor(4_000);

        assertThat(stage.read(3, "desk.count", org).outcome()).isEqualTo("1");
        assertThat(stage.update(3, "desk.put", row(org, 2, 7)).code()).isEqualTo("rejected");
        stage.update(3, "desk.put", row(org, 2, 8)).body();
        stage.runFor(2_000);
        JsonNode first = page(3, org, org, 1, null).result();
        assertThat(page(3, org, org, 1, first.get("next"))
                        .result()
                        .at("/rows/0/value")
                        .asInt())
                .isEqualTo(8);
        assertThat(page(3, org, -1, 1, null).code()).isEqualTo("unavailable");
    }

    @Test
    void rowsAreNoCalls() {
        stage = new Stage(LOCAL, 2);
        IntStream.range(0, 6)
                .forEach(part ->
                        stage.update(0, "desk.fill", row(1, 2_000 * part, 0)).body());

        for (int node : List.of(0, 3)) {
            assertThat(stage.read(node, "desk.count", 1).outcome()).isEqualTo("11994");
        }
    }

    @Test
    void aScanBeyondItsOwnTenantMissesNothing() {
        stage = new Stage(LOCAL, 2);
        IntStream.range(0, 10).forEach(org -> put(org, 1, 7).body());

        assertThat(stage.read(0, "desk.onward", 1).outcome()).isEqualTo("8");
        assertThat(page(0, 0, -1, 99, null).result().get("rows")).hasSize(10);
        assertThat(page(0, orgIn(0), orgIn(1), 9, null)
                        .result()
                        .at("/rows/0/key/org")
                        .asInt())
                .isEqualTo(orgIn(1));
    }

    @Test
    void aKeyIsUniqueForEachTenantThroughReshardingsAndCursorsLast() {
        stage = new Stage(UNIQUE, 2);
        for (int org = 0; org < 8; org++) {
            put(org, 1, 7).body();
            put(org, 2, 8).body();
        }
        List<JsonNode> cursors = IntStream.range(0, 8)
                .mapToObj(org -> page(0, org, org, 1, null).result().get("next"))
                .toList();

        for (int shards : List.of(8, 2)) {
            stage.reshard(0, "desk", shards);
            stage.runFor(2_000);
            for (int org = 0; org < 8; org++) {
                assertThat(put(org, 3, 7).message()).contains("is taken");
                assertThat(page(0, org, org, 1, cursors.get(org))
                                .result()
                                .at("/rows/0/value")
                                .asInt())
                        .isEqualTo(8);
            }
        }
    }

    @Test
    void aKeyOfAnotherTenantIsNeitherStoredNorDeployed() {
        stage = new Stage(GLOBAL, 2);
        put(1, 1, 7).body();
        put(1, 2, 8).body();
        put(1, 3, -1).body();
        JsonNode ofAllShards = page(0, 0, -1, 1, null).result().get("next");
        assertThat(refusalOf(LOCAL)).contains("does not begin with the row's shard key");

        put(1, 3, 0).body();
        stage.cluster.deploy(LOCAL, 1);
        assertThat(put(1, 3, -1).message()).contains("does not begin with the row's shard key");
        assertThat(page(0, 1, 1, 1, null).result().get("next").isTextual()).isTrue();
        stage.reshard(0, "desk", 2);
        stage.runFor(2_000);
        assertThat(page(0, 0, -1, 1, ofAllShards).result().at("/rows/0/value").asInt())
                .isEqualTo(8);
    }

    @Test
    void aUniqueIndexBecomesLocalOnlyByAnotherName() {
        stage = new Stage(jarOf("u", ".unique()"), 2);

        assertThat(refusalOf(UNIQUE)).contains("local in only one", "a new name");
    }

    @Test
    void aFillFindsDuplicatesAndHoldsUpOnlyItsOwnShard() {
        stage = new Stage(GLOBAL, 2);
        int calm = orgIn(0);
        int torn = orgIn(1);
        put(calm, 1, 5).body();
        put(torn, 1, 5).body();
        put(torn, 2, 5).body();
        stage.cluster.deploy(UNIQUE, 1);
        stage.runFor(3_000);

        assertThat(stage.warnings()).anyMatch(warning -> warning.contains("shares the key"));
        assertThat(stage.read(0, "desk.count", calm).outcome()).isEqualTo("0");
        assertThat(stage.read(0, "desk.count", torn).code()).isEqualTo("unavailable");
        put(torn, 2, 7).body();
        stage.awaitOutcome(0, "desk.count", torn, "1");
    }

    @Test
    void anAtomicUpdateClaimsNoKeyInAShardThatIsStillBeingFilled() {
        stage = new Stage(GLOBAL, 2);
        int large = orgIn(1);
        int small = orgIn(0);
        String both = "{'one':%d,'other':%d}".formatted(small, large);
        IntStream.range(0, 3)
                .forEach(part -> stage.update(0, "desk.fill", row(large, 1_000 + 2_000 * part, 0))
                        .body());
        put(large, 50_000, 7).body();
        stage.cluster.deploy(UNIQUE, 1);
        stage.runFor(40);
        stage.awaitOutcome(0, "desk.count", small, "0");

        assertThat(stage.update(0, "desk.put_both", both).message()).contains("still being filled");
        stage.awaitOutcome(0, "desk.count", large, "6001");
        assertThat(stage.update(0, "desk.put_both", both).message()).contains("is taken");
    }

    @Test
    void eachShardHasItsOwnIndexOfATableThatItKeepsForItself() {
        stage = new Stage(LOCAL, 2);

        assertThat(IntStream.range(0, 2)
                        .mapToObj(group -> stage.update(0, "desk.own", row(orgIn(group), 1, 7))
                                .outcome()))
                .containsOnly("1");
        assertThat(stage.update(0, "desk.own", row(orgIn(0), 2, 7)).message()).contains("is taken");
        assertThat(stage.read(0, "desk.own#rows", "{'index':'owns'}").message()).contains("for itself");
    }

    private int orgIn(int group) {
        return IntStream.range(0, 100)
                .filter(org -> put(org, 0, 0).body().path("heights").has("g" + group))
                .findFirst()
                .orElseThrow();
    }

    private String refusalOf(byte[] jar) {
        return ((Failure) stage.cluster.tryDeploy(0, jar, 1)).message();
    }

    private Stage.Reply put(int org, int number, int rank) {
        return stage.update(0, "desk.put", row(org, number, rank));
    }

    private Stage.Reply page(int node, int at, int org, int limit, JsonNode after) {
        return stage.read(
                node, "desk.page", "{'at':%d,'org':%d,'limit':%d,'after':%s}".formatted(at, org, limit, after));
    }

    private static String row(int org, int number, int rank) {
        return "{'org':%d,'number':%d,'rank':%d}".formatted(org, number, rank);
    }

    private static byte[] jarOf(String name, String declaration) {
        return TestJars.compile(SOURCE.formatted('"' + name + '"', declaration));
    }
}
