package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Machine;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A keyed update runs once, also if it first ran while a constructor could still compute its shard key. */
class ReroutedRetriesTest {
    private static final String COMPUTING = "(@ShardKey String buyer, String email) { Order { buyer = email; } }";
    private static final String KEEPING = "(@ShardKey String buyer, String email) {}";
    private static final byte[] OLD = jar(COMPUTING, "");
    private static final byte[] MENDED = jar(KEEPING, "");
    private static final int ORDERS = 12;

    private final Stage stage = new Stage(OLD, 2);

    @Test
    void aRetryGetsItsFirstReplyThoughANewCallIsRefused() {
        List<String> first = ordersOfTheLastRelease();

        assertThat(orders("first")).isEqualTo(first);
        assertThat(orders("second")).containsOnly("bad_request");
    }

    @Test
    void aRetryGetsItsFirstReplyFromTheMendedVersion() {
        List<String> first = ordersOfTheLastRelease();
        stage.cluster.deploy(MENDED, 1);

        assertThat(orders("first")).isEqualTo(first);
        List<String> second = orders("second");
        stage.cluster.deploy(OLD, 1);
        assertThat(orders("second")).isEqualTo(second).doesNotHaveDuplicates().doesNotContainAnyElementsOf(first);
        stage.assertUnharmed();
    }

    @Test
    void alsoOnceTheOldReleaseCannotBeLoaded() {
        List<String> first = ordersOfTheLastRelease();
        for (String spare : List.of("A", "B", "C")) {
            stage.cluster.deploy(jar(KEEPING, spare), 1);
        }
        restart(Machine::start);

        assertThat(orders("first")).isEqualTo(first);
    }

    @Test
    void alsoAfterALeapOfTheClusterClock() {
        List<String> first = ordersOfTheLastRelease();
        stage.cluster.deploy(MENDED, 1);
        restartEightHoursAhead();

        assertThat(orders("first")).isEqualTo(first);
    }

    @Test
    void alsoIfAGroupThatIsYoungerThanTheDeploymentSeesTheLeap() {
        stage.runFor(20_000);
        List<String> first = ordersOfTheLastRelease();
        stage.cluster.deploy(MENDED, 1);
        stage.cluster.foundGroupsFrom(stage.cluster.awaitLeader(0));
        stage.cluster.begin(NextEpoch.addGroups(stage.cluster.topology(), 1)).forEach(Machine::start);
        stage.cluster.machines().forEach(machine -> machine.hear(stage.cluster.topology()));
        stage.runFor(500);
        stage.administer(0, 0, new Command.MoveShard("shop-0", 2)).body();
        stage.runFor(1_000);
        restartEightHoursAhead();

        assertThat(orders("first")).isEqualTo(first);
    }

    @Test
    void alsoAfterAMoveAndASplit() {
        List<String> first = ordersOfTheLastRelease();
        stage.cluster.deploy(MENDED, 1);
        stage.administer(0, 0, new Command.MoveShard("shop-0", 1)).body();
        stage.runFor(3_000);
        assertThat(orders("first")).isEqualTo(first);

        stage.administer(0, 1, new Command.ReshardService("shop", 8)).body();
        stage.runFor(8_000);
        assertThat(stage.cluster.machine(0).replica().status().services()).containsKey("shop-7");
        assertThat(orders("first")).isEqualTo(first);
    }

    @Test
    void whileGroupsRunDifferentVersionsNoCallRunsAgain() {
        List<String> first = ordersOfTheLastRelease();
        stage.upgradeAllBut(1, MENDED);
        List<String> byNew = orders(0, "first");
        List<String> byOld = orders(3, "first");

        assertThat(byNew).contains("unavailable");
        for (int i = 0; i < ORDERS; i++) {
            assertThat(List.of(byNew.get(i), byOld.get(i))).isSubsetOf("unavailable", first.get(i));
        }
    }

    @Test
    void whereNoConstructorAssignsToTheKeyACallNeedsNoOtherGroup() {
        var plain = new Stage(MENDED, 2);
        List<Integer> own = IntStream.range(0, ORDERS)
                .filter(n -> order(plain, 0, "first", n).body().get("heights").has("g0"))
                .boxed()
                .toList();
        plain.cluster.deploy(jar("(@ShardKey String buyer, String email) { Order { email = email.trim(); } }", ""), 1);
        plain.cluster.deploy(MENDED, 1);
        plain.cluster.machines().forEach(Machine::kill);
        plain.cluster.machines().forEach(Machine::start);
        plain.cluster.awaitReady();
        plain.cluster.group(1).forEach(Machine::kill);

        assertThat(own)
                .isNotEmpty()
                .allSatisfy(n -> order(plain, 0, "second", n).result());
    }

    /** Those went where the constructor sent them. So for a while the nodes run a jar that picks those shards without one. */
    private List<String> ordersOfTheLastRelease() {
        byte[] byEmail = jar("(String buyer, @ShardKey String email) {}", "");
        restart(machine -> machine.startWith(byEmail));
        List<String> ids = orders("first");
        assertThat(ids).doesNotHaveDuplicates();
        restart(Machine::start);
        return ids;
    }

    private void restartEightHoursAhead() {
        restart(machine -> {
            machine.clocks().misset(8 * 3_600_000_000L);
            machine.start();
        });
    }

    private void restart(Consumer<Machine> start) {
        stage.cluster.machines().forEach(Machine::kill);
        stage.cluster.machines().forEach(start);
        stage.cluster.awaitReady();
    }

    private static byte[] jar(String order, String spare) {
        return TestJars.compile("""
                record Order%s
                record Spare%s() {}
                @Application(name = "shop", services = Shop.class) @Service(name = "shop", shards = 4) class Shop {
                    @Exposed public static long order(Update cx, Order order) { return cx.newId(); }
                }
                """.formatted(order, spare));
    }

    private List<String> orders(String round) {
        stage.runFor(200);
        return orders(0, round);
    }

    private List<String> orders(int node, String round) {
        return IntStream.range(0, ORDERS)
                .mapToObj(n -> order(stage, node, round, n).outcome())
                .toList();
    }

    private static Stage.Reply order(Stage on, int node, String round, int n) {
        String argument = "{'buyer':'Buyer" + n + "','email':'email" + n + "'}";
        return on.await(on.startUpdate(node, "shop.order", argument, round + n));
    }
}
