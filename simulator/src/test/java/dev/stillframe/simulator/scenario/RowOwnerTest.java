package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Machine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A table says whose its rows are, and nothing is guessed. */
class RowOwnerTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Bills.class}) class Shop {}

            record Id(String tenant, String currency, long number) {}
            record Batch(@ShardKey String tenant, List<String> others) {}

            @Service(name = "bills", shards = 2) class Bills {
                static final Table<Id, Boolean> BILLS = Table.of("bills", Id.class, Boolean.class)%s;
                static final Table<String, Long> COUNTER = Table.of("counter", String.class, Long.class)%s;

                @Exposed public static void add(Update cx, @ShardKey String tenant) { cx.put(BILLS, new Id(tenant, "EUR", cx.newId()), true); }
                @Exposed public static void count(Update cx, @ShardKey String tenant) { cx.put(COUNTER, "next", 1L); }
                @Exposed public static void batch(Update cx, Batch batch) { batch.others().forEach(other -> here(cx, other)); }
                @Exposed public static void here(Update cx, String tenant) { cx.put(BILLS, new Id(tenant, "EUR", 0), true); }
                @Exposed public static void clear(Update cx, String tenant) { cx.delete(BILLS, new Id(tenant, "EUR", 0)); }
                @Exposed public static int rows(Read cx, @ShardKey String tenant) { return cx.scanPrefix(BILLS, 100, tenant).size(); }
                @Exposed public static int all(Read cx) { return cx.scan(BILLS, null, null, 100).size(); }
            }
            """;

    private static final byte[] PER_SHARD = jar(".perShard()", ".perShard()");
    private static final byte[] BY_TENANT = jar(".shardedBy(\"tenant\")", ".perShard()");

    /** Its methods' shard keys have no name that gives the mistake away. */
    private static final byte[] BY_CURRENCY = TestJars.compile(anonymous(".shardedBy(\"currency\")"));

    private static final List<String> TENANTS =
            IntStream.range(0, 12).mapToObj(n -> "'t" + n + "'").toList();

    @Test
    void anUpdateWithAShardKeyPutsOnlyThatKeysRows() {
        var stage = new Stage(BY_TENANT, 2);

        for (String other : TENANTS.subList(1, TENANTS.size())) {
            assertThat(stage.update(0, "bills.batch", "{'tenant':'t0','others':['t0'," + other + "]}")
                            .message())
                    .contains("of bills.bills has another shard key than this update", "its key's tenant");
        }
        assertThat(rowsOf(stage)).containsOnly(0);
    }

    @Test
    void anUpdateWithNoShardKeyWritesOnlyItsShardsRows() {
        var stage = new Stage(BY_TENANT, 2);

        for (String tenant : TENANTS) {
            assertThat(inBothShards(stage, "clear", tenant)).containsExactlyInAnyOrder("ok", "service_error");
            assertThat(inBothShards(stage, "here", tenant)).containsExactlyInAnyOrder("ok", "service_error");
        }
        assertThat(rowsOf(stage)).containsOnly(1);
    }

    @Test
    void aWrongShardKeyFailsItsFirstPutInEveryShard() {
        var stage = new Stage(BY_CURRENCY, 2);

        assertThat(TENANTS)
                .extracting(tenant -> stage.update(0, "bills.add", tenant).code())
                .containsOnly("service_error");
    }

    @Test
    void aShardKeyThatNoCallCouldUseIsNoApplication() {
        assertThatThrownBy(() -> Program.load(jar(".shardedBy(\"owner\")", ".shardedBy(\"name\")"), 1))
                .hasMessageContainingAll("name one of [tenant, currency, number]", "use shardedByKey()");
        assertThatThrownBy(() -> Program.load(jar(".shardedBy(\"number\")", ""), 1))
                .hasMessageContaining("no method has a @ShardKey of that type");
        assertThatThrownBy(() -> Program.load(jar(".shardedByKey()", ""), 1))
                .hasMessageContaining("no method has a @ShardKey of that type");
        assertThatThrownBy(() -> Program.load(jar(".shardedBy(\"tenant\").perShard()", ""), 1))
                .hasMessageContaining("says twice");
        assertThatThrownBy(() -> Program.load(jar(".shardedBy(\"currency\")", ""), 1))
                .hasMessageContaining("methods mark tenant as their @ShardKey");
    }

    @Test
    void aTableOfEachShardsOwnMovesAndIsReshardedOnceItHasAShardKey() {
        var stage = new Stage(PER_SHARD, 2);
        TENANTS.forEach(tenant -> stage.update(0, "bills.add", tenant).result());

        assertThat(split(stage)).contains("bills.bills is each shard's own");
        stage.administer(0, 1, new Command.MoveShard("bills-1", 0)).body();
        stage.runFor(2_000);
        assertThat(stage.cluster.machine(0).replica().status().services()).containsEntry("bills-1", 0);

        stage.cluster.deploy(BY_TENANT, 1);
        assertThat(split(stage)).isEqualTo("done");
        assertThat(rowsOf(stage)).containsOnly(1);
        stage.cluster.deploy(PER_SHARD, 1);
        assertThat(rowsOf(stage)).containsOnly(1);
    }

    @Test
    void aCounterOfEachShardsOwnIsNeverSharedOut() {
        var stage = new Stage(BY_TENANT, 2);
        stage.update(0, "bills.count", "'t0'").result();

        assertThat(split(stage)).contains("bills.counter is each shard's own and has rows");
    }

    @Test
    void aShardKeyThatStoredRowsContradictIsNotDeployed() {
        var stage = new Stage(TestJars.compile(anonymous(".perShard()")), 2);
        TENANTS.forEach(tenant -> stage.update(0, "bills.add", tenant).result());
        assertThatThrownBy(() -> stage.cluster.deploy(BY_CURRENCY, 1)).hasMessageContaining("its key's currency");

        byte[] byTenant = TestJars.compile(anonymous(".shardedBy(\"tenant\")"));
        inBothShards(stage, "here", "'stray'");
        assertThatThrownBy(() -> stage.cluster.deploy(byTenant, 1))
                .hasMessageContainingAll("stray", "belongs in bills-");

        inBothShards(stage, "clear", "'stray'");
        stage.cluster.deploy(byTenant, 1);
        assertThat(rowsOf(stage)).containsOnly(1);
    }

    @Test
    void aRowThatStrayedDuringTheDeploymentUndoesAReshardingUntilItIsDeleted() {
        // The fence keeps such a row out, so it is stored by nodes that run the old jar in the place of the new.
        var stage = new Stage(BY_TENANT, 2);
        stage.cluster.machines().forEach(Machine::kill);
        stage.cluster.machines().forEach(machine -> machine.startWith(PER_SHARD));
        stage.cluster.awaitReady();
        assertThat(inBothShards(stage, "here", "'stray'")).containsOnly("ok");
        stage.cluster.machines().forEach(Machine::kill);
        stage.cluster.machines().forEach(Machine::start);
        stage.cluster.awaitReady();
        stage.runFor(1_000);

        assertThat(split(stage)).contains("keeps its 2 shards", "stray", "Delete it there first");

        assertThat(inBothShards(stage, "clear", "'stray'")).containsOnly("ok");
        stage.runFor(11_000);
        assertThat(split(stage)).isEqualTo("done");
    }

    private static byte[] jar(String bills, String counter) {
        return TestJars.compile(SOURCE.formatted(bills, counter));
    }

    private static String anonymous(String bills) {
        return SOURCE.formatted(bills, ".perShard()").replace("String tenant, List", "String who, List");
    }

    private static List<String> inBothShards(Stage stage, String method, String tenant) {
        return List.of(
                stage.update(0, "bills-0." + method, tenant).code(),
                stage.update(0, "bills-1." + method, tenant).code());
    }

    private static List<Integer> rowsOf(Stage stage) {
        return TENANTS.stream()
                .map(tenant -> stage.read(0, "bills.rows", tenant).result().asInt())
                .toList();
    }

    /** Gives "done", or the refusal. */
    static String split(Stage stage) {
        for (int tries = 0; tries < 100; tries++) {
            Stage.Reply reply = stage.administer(0, 0, new Command.ReshardService("bills", 4));
            if (!reply.code().equals("ok") || reply.body().get("stage").asText().equals("done")) {
                return reply.code().equals("ok") ? "done" : reply.message();
            }
            stage.runFor(100);
        }
        throw new AssertionError("the split never ended");
    }
}
