package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** P9: a follower's token is from a time of other groups, shards or tables. */
class FollowedPastTest {
    private static final int READER = 9;
    private static final String SOURCE = """
            @Application(name = "shop", services = {Prices.class, Archive.class}) class Shop {}
            @Service(name = "prices", shards = 2) class Prices {
                %s
                @Exposed public static void set(Update cx, @ShardKey int id) { %s }
            }
            @Service(name = "archive", shards = 3) class Archive {
                static final Table<Integer, String> PAGES = Table.of("pages", Integer.class, String.class).perShard();
                @Exposed public static void fill(Update cx, int rows) {
                    for (int row = 0; row < rows; row++) { cx.put(PAGES, row, "x".repeat(100_000)); }
                }
            }
            """;
    private static final byte[] WITHOUT = TestJars.compile(SOURCE.formatted("", ""));
    private static final byte[] FIRST = withPrice("int cents", "id");

    private final Stage stage =
            new Stage(WITHOUT, new Topology(3, 3).withReadersApart(1), Limits.DEFAULTS, 128 << 20, 1);
    private final SimulatedCluster cluster = stage.cluster;
    private String token;

    FollowedPastTest() {
        cluster.deploy(FIRST, 1);
        takeToken();
    }

    @Test
    void p9TheChangesOfARemovedGroupAreNotLeftOut() {
        write(0, 20);
        move("prices-1", 1, 0);
        String early = token;
        assertThat(follow(0)).isEqualTo(ids(0, 20));

        remove(1);
        write(20, 30);

        assertThat(follow(0)).as("a follower that was up to date").isEqualTo(ids(20, 30));
        token = early;
        assertThat(changes(0).code()).isEqualTo("bad_token");
    }

    @Test
    void p9AShardThatPassedThroughARemovedGroupIsMissed() {
        move("prices-1", 1, 2);
        write(0, 20);
        move("prices-1", 2, 1);
        move("archive-0", 2, 0);
        remove(2);

        assertThat(changes(0).code()).isEqualTo("bad_token");
    }

    @Test
    void p9AFollowerGoesOnThroughANewGroupAlsoAtANodeThatWasCutOff() {
        write(0, 10);
        cluster.isolate(node -> node == READER);
        cluster.foundGroupsFrom(cluster.machine(0));
        cluster.begin(NextEpoch.addGroups(cluster.topology(), 1)).forEach(Machine::start);
        cluster.isolate(node -> node == READER);
        cluster.machines().stream()
                .filter(machine -> machine.node() != READER)
                .forEach(machine -> machine.hear(cluster.topology()));
        cluster.awaitLeader(3);
        move("prices-0", 0, 3);
        write(10, 30);
        stage.runFor(300);
        cluster.network().heal();

        assertThat(followAtOnce(READER)).containsAll(ids(0, 30));
    }

    @Test
    void p9ADroppedTableIsNotTakenForItsSuccessor() {
        for (byte[] successor : List.of(FIRST, withPrice("String text", "\"\""))) {
            write(0, 10);
            assertThat(follow(0)).isEqualTo(ids(0, 10));
            cluster.deploy(WITHOUT, 1);
            stage.runFor(300);
            assertThat(changes(0).code()).isEqualTo("not_found");
            assertThat(stage.await(stage.startDrop("prices.prices")).code()).isEqualTo("ok");
            cluster.deploy(successor, 1);

            assertThat(changes(0).code()).isEqualTo("bad_token");
            takeToken();
        }
    }

    @Test
    void p9ReplicasThatTrailDenyNoTableThatIsBack() {
        Stage one = new Stage(WITHOUT, 1);
        one.cluster.deploy(FIRST, 1);
        String before = one.update(0, "prices.set", 0).body().get("token").asText();
        one.cluster.deploy(WITHOUT, 1);
        one.runFor(500);
        one.cluster.network().add(LinkFault.lag(Set.of(0), Set.of(1), 200_000));
        assertThat(one.cluster.tryDeploy(0, FIRST, 1)).isInstanceOf(Answer.class);

        assertThat(one.export(2, (it, done) -> it.changes("prices", "prices", before, done))
                        .code())
                .isEqualTo("bad_token");
    }

    @Test
    void p9ADeploymentEndsACopyOnlyIfItChangesHowRowsLook() {
        cluster.deploy(withPrice("int cents", "id + 1"), 1);
        write(0, 10);
        assertThat(follow(0)).isEqualTo(ids(0, 10));

        cluster.deploy(withPrice("int cents, int tax", "id, 0"), 1);

        assertThat(changes(0).code()).isEqualTo("bad_token");
    }

    @Test
    void p9AConstructorEndsACopyOnlyIfItMayAlterTheRows() {
        String checks = "Price { long least = -1; if (cents < least) throw new IllegalArgumentException(); }";
        cluster.deploy(withPrice("int cents", checks, "id"), 1);
        assertThat(changes(0).code()).isEqualTo("ok");

        for (String alters : List.of(
                "Price { cents = Math.max(cents, 5); }",
                "Price { if (cents == 0) cents++; }",
                "Price(int cents) { this.cents = cents < 7 ? 7 : cents; }")) {
            cluster.deploy(FIRST, 1);
            takeToken();
            cluster.deploy(withPrice("int cents", alters, "id"), 1);

            assertThat(changes(0).code()).as(alters).isEqualTo("bad_token");
        }
    }

    @Test
    void p9AConstructorThatCanReachBytesEndsACopy() {
        String fields = "int cents, java.util.List<byte[]> codes";
        cluster.deploy(withPrice(fields, "id, java.util.List.of()"), 1);
        takeToken();

        cluster.deploy(
                withPrice(fields, "Price { for (byte[] code : codes) code[0] = 0; }", "id, java.util.List.of()"), 1);

        assertThat(changes(0).code()).isEqualTo("bad_token");
    }

    @Test
    void p9AFollowerMayBeAwayForMinutesWhileAnotherServiceWritesHeavily() {
        for (int round = 0; round < 6; round++) {
            write(10 * round, 10 * round + 10);
            stage.update(0, "archive-1.fill", 60).result();
            stage.runFor(20_000);
        }

        assertThat(follow(READER)).isEqualTo(ids(0, 60));
        assertThat(cluster.machine(0).replica().status().gauges().get("change_log_bytes"))
                .isLessThan(3 << 20);
    }

    @Test
    void p9ABurstThatOverrunsTheWindowCostsAFollowerNothing() {
        var tight = new Stage(FIRST, 1, Limits.DEFAULTS.with(Limit.SNAPSHOT_HEAP_PERCENT, 1), 128 << 20, 1);
        String before = tight.update(0, "prices.set", 0).body().get("token").asText();
        tight.update(0, "prices.set", 1).result();
        tight.update(0, "archive-0.fill", 8).result();
        for (int round = 0; round < 5; round++) {
            List<Stage.Reply> burst = IntStream.range(0, 12)
                    .mapToObj(i -> tight.startUpdate(i % 3, "archive-" + i % 3 + ".fill", 8, null))
                    .toList();
            burst.forEach(tight::await);
        }

        assertThat(tight.export(0, (it, done) -> it.changes("prices", "prices", before, done))
                        .body()
                        .get("changes"))
                .hasSize(1);
    }

    @Test
    void p9AGroupThatHoldsNoShardOfTheTableIsNotNeeded() {
        cluster.group(2).forEach(Machine::kill);
        write(0, 10);

        assertThat(follow(READER)).isEqualTo(ids(0, 10));
    }

    @Test
    void p9AReaderWithANewDiskDeniesNoTable() {
        Machine reader = cluster.machine(READER);
        reader.kill();
        reader.drive().insert(new MemoryDisk());
        reader.start();

        for (int i = 0; i < 20; i++) {
            assertThat(changes(READER).code()).isEqualTo("ok");
        }
    }

    @Test
    void p9APageOfAnotherClusterOrFromBeforeARestoreIsRefused() {
        String next = stage.export(0, (it, done) -> it.rows("prices", "prices", null, null, done))
                .body()
                .get("next")
                .asText();
        Stage other = new Stage(FIRST, 3, Limits.DEFAULTS, 64 << 20, 2);

        assertThat(other.export(0, (it, done) -> it.rows("prices", "prices", null, next, done))
                        .code())
                .isEqualTo("bad_token");
    }

    private static byte[] withPrice(String fields, String values) {
        return withPrice(fields, "", values);
    }

    private static byte[] withPrice(String fields, String body, String values) {
        return TestJars.compile(SOURCE.formatted(
                "record Price(" + fields + ") {" + body + "}"
                        + " static final Table<Integer, Price> PRICES = Table.of(\"prices\", Integer.class, Price.class).perShard();",
                "cx.put(PRICES, id, new Price(" + values + "));"));
    }

    private static List<Integer> ids(int from, int to) {
        return IntStream.range(from, to).boxed().toList();
    }

    private void write(int from, int to) {
        ids(from, to).forEach(id -> stage.update(0, "prices.set", id).result());
    }

    private void move(String shard, int from, int to) {
        stage.administer(0, from, new Command.MoveShard(shard, to)).body();
        cluster.await(
                shard + " to move",
                () -> cluster.leader(to)
                        .filter(leader -> leader.replica().status().services().get(shard) == to)
                        .isPresent());
        stage.runFor(1_000);
    }

    private void remove(int group) {
        for (int shard = 0; shard < 3; shard++) {
            if (cluster.awaitLeader(group).replica().status().services().get("archive-" + shard) == group) {
                move("archive-" + shard, group, 0);
            }
        }
        cluster.await(
                "the group to retire",
                () -> stage.administer(
                                0,
                                group,
                                new Command.RetireGroup(stage.cluster.topology().epoch()))
                        .body()
                        .get("waiting")
                        .isEmpty());
        List<Machine> leaving = cluster.group(group);
        cluster.begin(NextEpoch.removeGroup(cluster.topology(), group));
        cluster.machines().forEach(machine -> machine.hear(cluster.topology()));
        leaving.forEach(Machine::kill);
    }

    private void takeToken() {
        token = null;
        token = changes(0).body().get("token").asText();
    }

    /** The keys of the changes up to the present. */
    private List<Integer> follow(int node) {
        stage.runFor(300);
        return followAtOnce(node);
    }

    private List<Integer> followAtOnce(int node) {
        List<Integer> keys = new ArrayList<>();
        JsonNode body;
        do {
            body = changes(node).body();
            body.get("changes").forEach(change -> keys.add(change.get("key").asInt()));
            token = body.get("token").asText();
        } while (body.get("more").asBoolean());
        return keys;
    }

    private Stage.Reply changes(int node) {
        return stage.export(node, (it, done) -> it.changes("prices", "prices", token, done));
    }
}
