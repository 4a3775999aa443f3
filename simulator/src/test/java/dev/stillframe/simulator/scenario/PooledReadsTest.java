package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.metrics.Counter;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Four groups, with a service in each. Clients come in by one node of the first, the door. */
class PooledReadsTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Front.class, Stock.class, Tax.class, Post.class}) class Shop {}

            @Service(name = "front") class Front {
                @Exposed public static int page(Read cx, boolean whole) {
                    return whole ? narrow(cx, 0) + cx.call(Tax::rate, 0) + cx.call(Post::fee, 0) : 0;
                }

                @Exposed public static int narrow(Read cx, int item) { return cx.call(Stock::level, item); }
            }

            @Service(name = "stock") class Stock {
                static final Table<Integer, Integer> LEVELS = Table.of("levels", Integer.class, Integer.class);

                @Exposed public static void set(Update cx, int level) { cx.put(LEVELS, 0, level); }

                public static int level(Read cx, int item) { return cx.get(LEVELS, item).orElse(0); }
            }

            @Service(name = "tax") class Tax { public static int rate(Read cx, int region) { return 10; } }

            @Service(name = "post") class Post { public static int fee(Read cx, int region) { return 100; } }
            """;
    private static final byte[] JAR = TestJars.compile(SOURCE);

    /** Only reads that wait for rows overlap, and those at a new frame do. */
    private static final int NEW_FRAME_MS = 130;

    private final Stage stage = new Stage(JAR, 4);
    private final SimulatedCluster cluster = stage.cluster;
    private Machine door;

    @BeforeEach
    void pickTheDoorWhosePoolLeadsLeast() {
        door = cluster.group(0).stream()
                .min(Comparator.comparingLong(
                        machine -> poolOf(machine).filter(this::leads).count()))
                .orElseThrow();
        stage.update(0, "stock.set", 1).result();
        poolOf(door).forEach(member -> stage.read(member.node(), "front.page", true));
    }

    @Test
    void overlappingReadsGatherOnOneRunnerThatDoesNotLead() {
        poolOf(door).forEach(member -> awaitAll(start(member, "front.page", true, 3)));
        List<Long> before = poolOf(door).map(PooledReadsTest::pagesRun).toList();

        poolOf(door).forEach(member -> assertAnswered(start(member, "front.page", true, 5), "111"));

        List<Machine> ran = poolOf(door)
                .filter(member -> pagesRun(member) > before.get(member.group()))
                .toList();
        assertThat(ran).hasSize(1).noneMatch(this::leads);
    }

    @Test
    void aLoneClientsReadsRunWhereTheyArrive() {
        for (int i = 0; i < 50; i++) {
            assertThat(stage.read(door.node(), "front.page", true).outcome()).isEqualTo("111");
        }

        assertThat(stage.count(Counter.READS_POOLED)).isZero();
    }

    @Test
    void narrowReadsStayHomeHoweverTheyOverlap() {
        for (int i = 0; i < 10; i++) {
            stage.runFor(NEW_FRAME_MS);
            assertAnswered(start(door, "front.narrow", 0, 20), "1");
        }

        assertThat(stage.count(Counter.READS_POOLED)).isZero();
    }

    @Test
    void aRestartedDoorRunsNoWideReadWhileItsPoolIsAtWork() {
        Machine runner = findRunner();
        door.cutPower();
        door.start();
        cluster.awaitReady();
        for (int passed = 0; passed < 300; passed += 2) {
            start(runner, "front.page", true, 2);
            stage.runFor(2);
        }

        assertAnswered(start(door, "front.page", true, 1), "111");
        assertAnswered(start(door, "front.narrow", 0, 1), "1");
        assertThat(door.replica().status().serviceCalls().getOrDefault("front", 0L))
                .isZero();

        assertAnswered(start(door, "front.narrow", 0, 1), "1");
        assertThat(pagesRun(door)).as("it has heard that this one is narrow").isOne();
    }

    @Test
    void aDeadRunnerCostsOnlyTime() {
        findRunner().cutPower();

        assertDelayedOnce("111");
    }

    @Test
    void aDeadRunnerIsNotTriedAgainUntilItHasBeenHeardFrom() {
        findRunner().cutPower();
        assertDelayedOnce("111");

        for (int round = 0; round < 30; round++) {
            stage.runFor(NEW_FRAME_MS);
            assertThat(awaitAll(start(door, "front.page", true, 10))).allMatch(reply -> reply.tookMicros() < 100_000);
        }
    }

    @Test
    void aFrozenRunnerCostsOnlyTime() {
        findRunner().pause();

        assertDelayedOnce("111");
    }

    @Test
    void soDoesOneThatTrailsItsGroup() {
        Machine runner = findRunner();
        Set<Integer> group = cluster.nodes(node -> node / 3 == runner.group());
        cluster.network().add(LinkFault.lag(group, Set.of(runner.node()), 3_000_000));
        stage.runFor(1_000);
        stage.update(door.node(), "stock.set", 2).result();
        stage.runFor(300);

        assertDelayedOnce("112");
    }

    @Test
    void theNumberOfRunnersFollowsTheirEffort() {
        keepBusy(1_000);
        assertThat(runners()).isEqualTo(1);

        poolOf(door)
                .filter(member -> member != door)
                .forEach(member -> member.processor().slowTo(2_500, 0));
        keepBusy(1_000);
        assertThat(runners()).isGreaterThan(1);

        poolOf(door).forEach(member -> member.processor().slowTo(0, 0));
        keepBusy(1_000);
        assertThat(runners()).as("it narrows reluctantly").isGreaterThan(1);
        keepBusy(12_000);
        assertThat(runners()).isEqualTo(1);
    }

    @Test
    void aSaturatedRunnerCostsAnIdleDoorNoRead() {
        findRunner();
        poolOf(door)
                .filter(member -> member != door)
                .forEach(member -> member.processor().slowTo(500, 7_500));
        keepBusy(600);
        long pooled = stage.count(Counter.READS_POOLED);

        assertAnswered(start(door, "front.page", false, 1_000), "0");
        assertThat(stage.count(Counter.READS_POOLED) - pooled).isGreaterThan(500);
    }

    @Test
    void aSaturatedNodeShedsWhatWouldOnlyQueue() {
        cluster.machines().forEach(machine -> machine.processor().slowTo(8_000, 0));
        // With only the door kept busy, a runner may have room for the whole burst, and is then right to take it.
        for (int passed = 0; passed < 600; passed += 2) {
            cluster.machines().forEach(machine -> stage.startRead(machine.node(), "front.page", true));
            stage.runFor(2);
        }

        List<Stage.Reply> burst = awaitAll(start(door, "front.page", true, 1_500));

        assertThat(burst).extracting(Stage.Reply::outcome).containsOnly("111", "overloaded");
        assertThat(burst).filteredOn(reply -> reply.code().equals("ok")).hasSizeBetween(150, 500);
        assertThat(burst).allMatch(reply -> reply.tookMicros() < 100_000);
    }

    @Test
    void aStarvedDoorTakesItsReadsBackFromARunnerThatCannotHearIt() {
        Machine runner = findRunner();
        door.processor().slowTo(500, 2_500);
        keepBusy(600);
        cluster.network().add(LinkFault.cutOneWay(Set.of(door.node()), Set.of(runner.node())));

        List<Stage.Reply> replies = start(door, "front.page", false, 10);
        for (int i = 0; i < 500; i++) {
            stage.startRead(runner.node(), "front.page", true);
            stage.startRead(door.node(), "front.narrow", 0);
            stage.runFor(2);
        }

        assertAnswered(replies, "0");
    }

    @Test
    void aRunnerThatLacksTheNewReleaseCostsNoRead() {
        Machine runner = findRunner();
        byte[] second = TestJars.compile(SOURCE.replace(
                "class Front {",
                "class Front { @Exposed public static int leaf(Read cx, boolean whole) { return page(cx, whole); }"));
        stage.upgradeAllBut(runner.group(), second);
        stage.runFor(2_000);
        stage.read(door.node(), "front.leaf", true).result();
        overlap();
        long pooled = stage.count(Counter.READS_POOLED);

        assertAnswered(start(door, "front.leaf", false, 10), "0");
        assertThat(stage.count(Counter.READS_POOLED)).isGreaterThan(pooled);
    }

    /** The next reads are answered in good time, and those after them no longer wait for the runner. */
    private void assertDelayedOnce(String outcome) {
        List<Stage.Reply> first = start(door, "front.page", true, 10);
        assertAnswered(first, outcome);
        assertThat(first).allMatch(reply -> reply.tookMicros() < 450_000);

        List<Stage.Reply> later = start(door, "front.page", true, 10);
        assertAnswered(later, outcome);
        assertThat(later).allMatch(reply -> reply.tookMicros() < 100_000);
    }

    private void overlap() {
        stage.runFor(NEW_FRAME_MS);
        awaitAll(start(door, "front.page", true, 20));
    }

    private Machine findRunner() {
        overlap();
        Machine runner = poolOf(door)
                .max(Comparator.comparingLong(PooledReadsTest::pagesRun))
                .orElseThrow();
        assertThat(runner).isNotSameAs(door);
        return runner;
    }

    private void keepBusy(int millis) {
        for (int passed = 0; passed < millis; passed += 2) {
            start(door, "front.page", true, 2);
            stage.runFor(2);
        }
    }

    private List<Stage.Reply> start(Machine at, String call, Object argument, int reads) {
        List<Stage.Reply> replies = new ArrayList<>();
        for (int i = 0; i < reads; i++) {
            replies.add(stage.startRead(at.node(), call, argument));
        }
        return replies;
    }

    private List<Stage.Reply> awaitAll(List<Stage.Reply> replies) {
        replies.forEach(stage::await);
        return replies;
    }

    private void assertAnswered(List<Stage.Reply> replies, String outcome) {
        assertThat(awaitAll(replies).stream().map(Stage.Reply::outcome).distinct())
                .containsExactly(outcome);
    }

    private long runners() {
        return door.replica().status().gauges().get("pool_runners");
    }

    private Stream<Machine> poolOf(Machine member) {
        return cluster.machines().stream().filter(machine -> machine.node() % 3 == member.node() % 3);
    }

    private boolean leads(Machine machine) {
        return machine.replica().status().role().equals("leader");
    }

    private static long pagesRun(Machine machine) {
        return machine.replica().status().serviceCalls().get("front");
    }
}
