package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Machine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A keyed update runs once, whatever a deployment does to the way in which its shard key is computed. */
class ReroutedRetriesTest {
    private static final String SOURCE = """
            record Email(String text) { Email { text = text.trim() /*component .toLowerCase(Locale.ROOT) component*/; } }
            record Tag(String text) { public String toString() { return text /*callback + "!" callback*/; } }
            record Order(@ShardKey String buyer, Email email, Tag tag) { Order { buyer = email.text() + List.of(tag); } }
            @Application(name = "shop", services = Shop.class) @Service(name = "shop", shards = 4) class Shop {
                @Exposed public static long order(Update cx, Order order) { return cx.newId(); }
                /*other @Exposed public static void other(Update cx, @ShardKey int id) {} other*/
            }
            """;
    private static final byte[] FIRST = TestJars.compile(SOURCE);
    private static final int ORDERS = 12;

    private final Stage stage = new Stage(FIRST, 2);

    /** Only a rollback may change how a shard key is computed, and only by way of a version without the method did these come to run. */
    private void haveRun(String... changes) {
        byte[] without = TestJars.compile(SOURCE.replace("long order(", "long idle("));
        for (String change : changes) {
            stage.cluster.deploy(without, 1);
            stage.cluster.deploy(changed(change), 1);
        }
        stage.cluster.deploy(FIRST, 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"component", "callback"})
    void aRetryGetsItsFirstReply(String change) {
        haveRun(change);
        List<String> first = orders("first");
        stage.cluster.deploy(changed(change), 1);
        assertThat(orders("first")).isEqualTo(first).doesNotHaveDuplicates();

        List<String> second = orders("second");
        stage.cluster.deploy(FIRST, 1);
        assertThat(orders("second")).isEqualTo(second).doesNotHaveDuplicates().doesNotContainAnyElementsOf(first);
        stage.assertUnharmed();
    }

    @Test
    void alsoOnceTheOldReleaseCannotBeLoaded() {
        haveRun("component", "callback", "other");
        List<String> first = orders("first");
        stage.cluster.deploy(changed("component"), 1);
        stage.cluster.deploy(changed("callback"), 1);
        stage.cluster.deploy(changed("other"), 1);
        stage.cluster.machines().forEach(Machine::kill);
        stage.cluster.machines().forEach(Machine::start);
        stage.cluster.awaitReady();

        assertThat(orders("first")).isEqualTo(first);
    }

    @Test
    void alsoAfterALeapOfTheClusterClock() {
        haveRun("component");
        List<String> first = orders("first");
        stage.cluster.deploy(changed("component"), 1);
        stage.cluster.machines().forEach(Machine::kill);
        stage.cluster.machines().forEach(machine -> machine.clocks().misset(8 * 3_600_000_000L));
        stage.cluster.machines().forEach(Machine::start);
        stage.cluster.awaitReady();

        assertThat(orders("first")).isEqualTo(first);
    }

    @Test
    void alsoIfAGroupThatIsYoungerThanTheDeploymentSeesTheLeap() {
        stage.runFor(20_000);
        haveRun("component");
        List<String> first = orders("first");
        stage.cluster.deploy(changed("component"), 1);
        stage.cluster.foundGroupsFrom(stage.cluster.awaitLeader(0));
        stage.cluster.begin(NextEpoch.addGroups(stage.cluster.topology(), 1)).forEach(Machine::start);
        stage.cluster.machines().forEach(machine -> machine.hear(stage.cluster.topology()));
        stage.runFor(500);
        stage.administer(0, 0, new Command.MoveShard("shop-0", 2)).body();
        stage.runFor(1_000);
        stage.cluster.machines().forEach(Machine::kill);
        stage.cluster.machines().forEach(machine -> machine.clocks().misset(8 * 3_600_000_000L));
        stage.cluster.machines().forEach(Machine::start);
        stage.cluster.awaitReady();

        assertThat(orders("first")).isEqualTo(first);
    }

    @Test
    void aShardKeyThatChangesEachTimeItsRecordIsRebuiltIsRefused() {
        Stage unsteady =
                new Stage(TestJars.compile(SOURCE.replace("buyer = email.text()", "buyer += email.text()")), 2);

        Stage.Reply reply = unsteady.await(
                unsteady.startUpdate(0, "shop.order", "{'buyer':'','email':{'text':'a'},'tag':{'text':'b'}}", "key"));

        assertThat(reply.message()).contains("another shard key of its own output");
    }

    @Test
    void alsoAfterAMoveAndASplit() {
        haveRun("component");
        List<String> first = orders("first");
        stage.cluster.deploy(changed("component"), 1);
        stage.administer(0, 0, new Command.MoveShard("shop-0", 1)).body();
        stage.runFor(3_000);
        assertThat(orders("first")).isEqualTo(first);

        stage.administer(0, 1, new Command.ReshardService("shop", 8)).body();
        stage.runFor(8_000);
        assertThat(stage.cluster.machine(0).replica().status().services()).containsKey("shop-7");
        assertThat(orders("first")).isEqualTo(first);
    }

    @Test
    void whileGroupsRunDifferentVersionsNoCallRunsInBoth() {
        haveRun("component");
        stage.upgradeAllBut(1, changed("component"));
        List<String> byNew = orders(0, "first");
        List<String> byOld = orders(3, "first");
        stage.cluster.deploy(FIRST, 1);
        List<String> last = orders("first");

        assertThat(byNew).contains("unavailable");
        for (int i = 0; i < ORDERS; i++) {
            assertThat(List.of(byNew.get(i), byOld.get(i))).isSubsetOf("unavailable", last.get(i));
        }
    }

    @Test
    void aCallThatKeepsItsShardNeedsNoOtherGroup() {
        List<String> own = IntStream.range(0, ORDERS)
                .mapToObj(n -> order(0, "first", n).body().get("heights").has("g0") ? "ok" : "")
                .toList();
        stage.cluster.deploy(changed("other"), 1);
        stage.cluster.group(1).forEach(Machine::kill);

        assertThat(own).contains("ok");
        IntStream.range(0, ORDERS)
                .filter(n -> !own.get(n).isEmpty())
                .forEach(n -> order(0, "second", n).result());
    }

    private static byte[] changed(String change) {
        return TestJars.compile(SOURCE.replace("/*" + change, "").replace(change + "*/", ""));
    }

    private List<String> orders(String round) {
        stage.runFor(200);
        return orders(0, round);
    }

    private List<String> orders(int node, String round) {
        return IntStream.range(0, ORDERS)
                .mapToObj(n -> order(node, round, n).outcome())
                .toList();
    }

    private Stage.Reply order(int node, String round, int n) {
        String argument = "{'email':{'text':'Buyer" + n + "'},'tag':{'text':'t'}}";
        return stage.await(stage.startUpdate(node, "shop.order", argument, round + n));
    }
}
