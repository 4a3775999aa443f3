package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nothing that waited for a dropped service runs when it returns. */
class DroppedServiceTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Orders.class /*2 , Points.class 2*/}) class Shop {}
            @Service(name = "orders") class Orders {
                static final Table<Integer, Integer> SEEN = Table.of("seen", Integer.class, Integer.class);
                public static void note(Update cx, int n) { cx.put(SEEN, 0, seen(cx) + n); }
                static int seen(Context cx) { return cx.get(SEEN, 0).orElse(0); }
                @Exposed public static int total(Read cx) { return seen(cx); }
                @Exposed public static void plan(Update cx, int count) {
                    cx.sendAt(cx.now().plusSeconds(10), Orders::note, 1);
                    /*2 for (int i = 0; i < count; i++) { cx.sendAt(cx.now().plusSeconds(10), Points::add, 1); } 2*/
                }
            }
            /*2
            @Service(name = "points") class Points {
                static final Table<Integer, Integer> TOTAL = Table.of("total", Integer.class, Integer.class);
                public static void add(Update cx, int n) { cx.put(TOTAL, 0, total(cx, 0) + n); }
                public static void refuse(Update cx, int n) { throw new Rejected("no"); }
                static int total(Context cx, int key) { return cx.get(TOTAL, key).orElse(0); }
                @Exposed public static int sum(Read cx) { return total(cx, 0); }
                @Exposed public static void plan(Update cx) {
                    cx.sendAt(cx.now().plusSeconds(10), Points::add, 1);
                    cx.sendAt(cx.now().plusSeconds(10), Orders::note, 100);
                    cx.send(Points::refuse, 1);
                }
            }
            2*/
            """;

    private static final byte[] FIRST = TestJars.compile(SOURCE);
    private static final byte[] SECOND =
            TestJars.compile(SOURCE.replace("/*2", "").replace("2*/", ""));

    private Stage stage = new Stage(FIRST, 2);

    @Test
    void itsTimersAndFailedMessagesGoWithIt() {
        leaveTimers(2_500);

        assertThat(stage.await(stage.startDrop("points")).code()).isEqualTo("ok");

        assertItReturnsEmpty();
    }

    @Test
    void itCannotReturnBeforeTheyHaveGone() {
        leaveTimers(20_000);
        stage.startDrop("points");
        stage.runFor(40);
        stage.cluster.machines().forEach(Machine::kill);
        stage.cluster.machines().forEach(Machine::start);
        stage.cluster.awaitReady();

        assertThat(stage.cluster.tryDeploy(0, SECOND, 1))
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.message()).contains("points: was dropped, but"));

        assertThat(stage.await(stage.startDrop("points")).code()).isEqualTo("ok");
        assertItReturnsEmpty();
    }

    @Test
    void aDropDuringAMoveLeavesNoTimerOfTheShardThatMoves() {
        for (int afterMs = 0; afterMs < 200; afterMs += 8) {
            stage = new Stage(FIRST, 2);
            leaveTimers(300);
            stage.cluster.administer(0, 0, new Command.MoveShard("orders", 1), _ -> {});
            stage.runFor(afterMs);

            String first = stage.await(stage.startDrop("points")).code();
            stage.runFor(3_000);
            if (!first.equals("ok")) {
                assertThat(first).isEqualTo("unavailable");
                assertThat(stage.await(stage.startDrop("points")).code()).isEqualTo("ok");
            }

            assertItReturnsEmpty();
        }
    }

    @Test
    void soDoMessagesForAGroupThatHasBeenRemoved() {
        stage.cluster.deploy(SECOND, 1);
        stage.update(0, "orders.plan", 3).result();
        stage.cluster.deploy(FIRST, 1);
        List<Machine> leaving = stage.cluster.group(1);
        Topology smaller = NextEpoch.removeGroup(stage.cluster.topology(), 1);
        stage.cluster.begin(smaller);
        stage.cluster.machines().forEach(machine -> machine.hear(smaller));
        leaving.forEach(Machine::kill);
        stage.runFor(15_000);

        assertThat(stage.await(stage.startDrop("points")).code()).isEqualTo("ok");

        assertItReturnsEmpty();
    }

    @Test
    void aNewGroupKnowsTheRemovedServicesAndThePastReleases() {
        stage.cluster.foundGroupsFrom(stage.cluster.awaitLeader(0));
        stage.cluster.deploy(SECOND, 1);
        stage.update(0, "orders.plan", 3).result();
        stage.cluster.deploy(FIRST, 1);
        stage.cluster.begin(NextEpoch.addGroups(stage.cluster.topology(), 1)).forEach(Machine::start);
        stage.cluster.machines().forEach(machine -> machine.hear(stage.cluster.topology()));
        stage.cluster.awaitReady();
        stage.cluster.submitEquipment(stage.cluster.awaitLeader(0).node(), 2, _ -> {});
        stage.runFor(2_000);
        stage.administer(0, 0, new Command.MoveShard("orders", 2)).body();
        stage.runFor(15_000);
        assertThat(stage.cluster.awaitLeader(2).replica().catalog().groupOf("orders", 0))
                .isEqualTo(2);

        assertThat(stage.await(stage.startDrop("points")).code()).isEqualTo("ok");

        assertItReturnsEmpty();
    }

    @Test
    void andSoTakesARollbackToOneThatItMissed() {
        byte[] missed = TestJars.compile(SOURCE + "class Unused {}");
        stage.cluster.foundGroupsFrom(stage.cluster.awaitLeader(0));
        stage.cluster.deploy(missed, 1);
        stage.cluster.deploy(SECOND, 1);
        stage.cluster.begin(NextEpoch.addGroups(stage.cluster.topology(), 1)).forEach(Machine::start);
        stage.cluster.machines().forEach(machine -> machine.hear(stage.cluster.topology()));
        stage.cluster.awaitReady();
        stage.cluster.submitEquipment(stage.cluster.awaitLeader(0).node(), 2, _ -> {});
        stage.runFor(2_000);

        assertThat(stage.cluster.tryDeploy(0, missed, 1)).isInstanceOf(Answer.class);
    }

    private void leaveTimers(int count) {
        stage.cluster.deploy(SECOND, 1);
        stage.update(0, "orders.plan", count).result();
        stage.update(0, "points.plan", "{}").result();
        stage.runFor(200);
        stage.cluster.deploy(FIRST, 1);
    }

    private void assertItReturnsEmpty() {
        stage.cluster.deploy(SECOND, 1);
        stage.update(0, "orders.plan", 1).result();
        stage.runFor(12_000);
        assertThat(stage.read(0, "points.sum", "{}").outcome())
                .as("the new timer's")
                .isEqualTo("1");
        assertThat(stage.read(0, "orders.total", "{}").outcome())
                .as("its own two")
                .isEqualTo("2");
        assertThat(stage.warnings()).isEmpty();
    }
}
