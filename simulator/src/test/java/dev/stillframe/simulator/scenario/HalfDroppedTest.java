package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.Reservation;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.LinkFault;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A drop that one group misses, from any moment on. */
class HalfDroppedTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Orders.class /*2 , Points.class, Stars.class 2*/}) class Shop {}
            @Service(name = "orders", shards = 2) class Orders {
                public static int echo(Read cx, @ShardKey int n) { return n; }
                @Exposed public static void plan(Update cx, @ShardKey int member) {
                    /*2 cx.sendAt(cx.now().plusSeconds(20), Stars::add, 1); 2*/
                }
            }
            /*2
            @Service(name = "points", shards = 2) class Points {
                static final Table<Integer, Integer> HELD = Table.of("held", Integer.class, Integer.class).shardedByKey();
                @Exposed public static void give(Update cx, @ShardKey int member) { cx.put(HELD, member, 1); }
                @Exposed public static void award(Update cx, @ShardKey int member) { cx.send(Stars::slowly, 300, Points::awarded, member); }
                public static void awarded(Update cx, Integer member, Outcome<Integer> outcome) { cx.put(HELD, member, 1); }
                public static int own(Read cx, Void none) { return cx.scan(HELD, null, null, 100).size(); }
                @Exposed public static int count(Read cx, @ShardKey int any) {
                    return cx.askAll(Points::own, null).get().stream().mapToInt(each -> each).sum();
                }
            }
            @Service(name = "stars") class Stars {
                static final Table<Integer, Integer> SUM = Table.of("sum", Integer.class, Integer.class);
                public static void add(Update cx, int n) { cx.put(SUM, 0, cx.get(SUM, 0).orElse(0) + n); }
                public static Integer slowly(Update cx, int calls) { for (int i = 0; i < calls; i++) { cx.call(Orders::echo, i); } add(cx, 1); return 1; }
                @Exposed public static int count(Read cx) { return cx.get(SUM, 0).orElse(0); }
            }
            2*/
            """;
    private static final byte[] FIRST = TestJars.compile(SOURCE);
    private static final byte[] SECOND =
            TestJars.compile(SOURCE.replace("/*2", "").replace("2*/", ""));

    @Test
    void aServiceReturnsWithAllOfItsRowsOrNone() {
        List<String> outcomes = new ArrayList<>();
        for (int cutAfterMs = 5; cutAfterMs < 160; cutAfterMs += 20) {
            Stage stage = new Stage(FIRST, new Topology(2, 1), Limits.DEFAULTS, 256 << 20, 1);
            stage.cluster.deploy(SECOND, 1);
            IntStream.range(0, 10)
                    .forEach(member -> stage.update(0, "points.give", member).result());
            stage.cluster.deploy(FIRST, 1);
            interruptDrop(stage, "points", cutAfterMs);
            assertThat(stage.await(stage.startDrop("stars")).code()).isEqualTo("ok");

            outcomes.add(deployOrFinish(stage, "points"));
            stage.runFor(100);
            outcomes.add(stage.read(0, "points.count", 0).outcome());
        }

        assertThat(outcomes).containsOnly("taken", "refused", "10", "0");
    }

    @Test
    void soItDoesWithItsTimers() {
        List<String> outcomes = new ArrayList<>();
        for (int cutAfterMs = 5; cutAfterMs < 160; cutAfterMs += 20) {
            Stage stage = new Stage(FIRST, new Topology(2, 1), Limits.DEFAULTS, 256 << 20, 1);
            stage.cluster.deploy(SECOND, 1);
            IntStream.range(0, 10)
                    .forEach(member -> stage.update(0, "orders.plan", member).result());
            stage.cluster.deploy(FIRST, 1);
            interruptDrop(stage, "stars", cutAfterMs);

            outcomes.add(deployOrFinish(stage, "stars"));
            stage.runFor(1_000);
            outcomes.add(stage.read(0, "stars.count", "{}").outcome());
        }

        assertThat(outcomes).containsOnly("taken", "refused", "10", "0");
    }

    @Test
    void aDroppedSenderIsToldWhatItsMessageWaitsFor() {
        Stage stage = new Stage(FIRST, new Topology(2, 1), Limits.DEFAULTS, 256 << 20, 1);
        stage.cluster.deploy(SECOND, 1);
        stage.update(0, "points.award", 1).result();
        stage.cluster.deploy(FIRST, 1);
        assertThat(stage.await(stage.startDrop("points")).code()).isEqualTo("ok");

        assertThat(((Failure) stage.cluster.tryDeploy(0, SECOND, 1)).message())
                .contains("to stars", "a version that has stars, with an empty service in the place of points");
        stage.cluster.deploy(
                TestJars.compile(SOURCE.replace("/*2", "").replace("2*/", "").replace("Points.class", "Spare.class")
                        + "@Service(name = \"spare\", shards = 2) class Spare {}"),
                1);
        stage.awaitOutcome(0, "stars.count", "{}", "1");
        stage.runFor(3_000);
        stage.cluster.deploy(SECOND, 1);
        stage.runFor(1_000);

        assertThat(stage.read(0, "points.count", 0).outcome()).isEqualTo("0");
    }

    /** The group could then be removed, and with it the only sign that the drop is unfinished. */
    @Test
    void noShardTakesItsTimersOutOfAGroupThatHasYetToDropThem() {
        Stage stage = new Stage(FIRST, new Topology(2, 1), Limits.DEFAULTS, 256 << 20, 1);
        stage.cluster.deploy(SECOND, 1);
        stage.cluster.deploy(FIRST, 1);
        var stars = new Leftovers(List.of(), List.of(new Leftovers.Service("stars", List.of("stars"), 0, false)));
        stage.administer(0, 1, new Command.Reserve(Reservation.holderOfDrop("stars")));
        stage.administer(0, 1, new Command.Condemn("stars", stars)).body();
        stage.runFor(5_000);
        var move = new Command.MoveShard("orders-1", 0);

        assertThat(stage.administer(0, 1, move).message()).contains("`stillframe drop stars`");

        assertThat(stage.await(stage.startDrop("stars")).code()).isEqualTo("ok");
        assertThat(stage.administer(0, 1, move).code()).isEqualTo("ok");
    }

    private static void interruptDrop(Stage stage, String name, int afterMs) {
        stage.cluster.network().add(LinkFault.lag(Set.of(0, 1), Set.of(0, 1), 10_000));
        Stage.Reply drop = stage.startDrop(name);
        stage.runFor(afterMs);
        stage.cluster.machine(1).kill();
        stage.runFor(40_000);
        assertThat(drop.hasCome()).isTrue();
        stage.cluster.machine(1).start();
        stage.cluster.awaitReady();
    }

    private static String deployOrFinish(Stage stage, String name) {
        if (!(stage.cluster.tryDeploy(0, SECOND, 1) instanceof Failure refusal)) {
            return "taken";
        }
        assertThat(refusal.message()).contains("stillframe drop " + name);
        assertThat(stage.warnings()).anyMatch(warning -> warning.contains("stillframe drop " + name + "` finishes"));
        assertThat(stage.await(stage.startDrop(name)).code()).isEqualTo("ok");
        assertThat(stage.warnings()).noneMatch(warning -> warning.contains("half deleted"));
        stage.cluster.deploy(SECOND, 1);
        return "refused";
    }
}
