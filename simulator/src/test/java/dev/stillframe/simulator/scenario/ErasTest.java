package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedBackup;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups that lose their timekeepers find their way into one era again. */
class ErasTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Front.class, Back.class}) class Shop {}

            @Service(name = "front") class Front {
                @Exposed public static long note(Update cx, int key) { return cx.newId(); }

                @Exposed public static int page(Read cx, int key) { return cx.call(Back::get, key); }
            }

            @Service(name = "back") class Back {
                static final Table<Integer, Integer> ROWS = Table.of("rows", Integer.class, Integer.class);

                @Exposed public static long note(Update cx, int key) { return cx.newId(); }
                public static int get(Read cx, int key) { return cx.get(ROWS, key).orElse(0); }
            }
            """);

    @Test
    void theGroupsOfSharedNodesAreReadTogetherThoughNoOtherNodeIsLeft() {
        Stage stage = start(new Topology(2, 1).withReadersApart(2).onSharedNodes(1));
        stage.cluster.machines().stream()
                .filter(machine -> stage.cluster.topology().isNonVoting(machine.node()))
                .forEach(Machine::kill);

        assertServedFor(4_000, stage);
    }

    @Test
    void aGroupThatReachesOnlyOneOtherIsStillReadWithIt() {
        Stage stage = start(new Topology(4, 3));
        stage.cluster
                .network()
                .add(LinkFault.cut(
                        stage.cluster.nodes(node -> node / 3 == 1), stage.cluster.nodes(node -> node / 3 > 1)));

        assertServedFor(3_000, stage);
        long settled = eraOf(stage);
        assertServedFor(5_000, stage);
        assertThat(eraOf(stage)).isEqualTo(settled);
    }

    @Test
    void twoGroupsThatReachNoOtherNodeAreReadTogetherSoonAfterTheirLinkHeals() {
        Stage stage = start(new Topology(5, 1));
        LinkFault apart = LinkFault.cut(Set.of(0), Set.of(1));
        stage.cluster.network().add(LinkFault.cut(Set.of(0, 1), Set.of(2, 3, 4)));
        stage.cluster.network().add(apart);
        call(900, stage);

        stage.cluster.network().remove(apart);
        Stage.Reply read = stage.read(0, "front.page", 0, Consistency.FRESH, false);

        assertThat(read.code()).isEqualTo("ok");
        assertThat(read.tookMicros()).isLessThan(400_000);
        assertServedFor(500, stage);
    }

    @Test
    void twoBusyGroupsWhoseRoundTripIs400MsAreReadTogetherAndSeldomDrawTheTimekeepers() {
        Stage stage = start(new Topology(2, 3));
        stage.cluster.network().add(new LinkFault(Set.of(0, 1, 2), Set.of(3, 4, 5), true, 0, 0, 200_000, 0));
        long first = eraOf(stage);
        assertServedFor(12_000, stage);
        assertThat(eraOf(stage) - first).isLessThanOrEqualTo(2);
    }

    @Test
    void theyAreAlsoReadTogetherIfTheirUpdatesAllowOnlyASecond() {
        Stage stage = start(new Topology(2, 3));
        stage.cluster.network().add(new LinkFault(Set.of(0, 1, 2), Set.of(3, 4, 5), true, 0, 0, 200_000, 0));
        assertServedFor(3_000, stage);
        List<Stage.Reply> calls = new ArrayList<>();

        for (int passed = 0; passed < 3_000; passed += 50) {
            calls.add(stage.startUpdateWithin(1_000, 0, "front.note", 0));
            calls.add(stage.startUpdateWithin(1_000, 3, "back.note", 0));
            calls.add(stage.startRead(0, "front.page", 0));
            stage.runFor(50);
        }

        assertThat(calls).map(call -> stage.await(call).code()).containsOnly("ok");
    }

    @Test
    void p8NoUpdateThatAllowsASecondWaitsLongerForDistantTimekeepers() {
        Stage stage = start(new Topology(3, 1));
        assertServedFor(500, stage);
        stage.cluster.network().add(LinkFault.lag(Set.of(0, 1, 2), Set.of(0, 1, 2), 260_000));
        List<Stage.Reply> updates = new ArrayList<>();

        for (int passed = 0; passed < 5_000; passed += 50) {
            updates.add(stage.startUpdateWithin(1_000, 0, "front.note", 0));
            stage.runFor(50);
        }

        assertThat(updates).map(update -> stage.await(update).code()).containsOnly("ok");
    }

    @Test
    void copiesOfAnAnsweredUpdateDoNotHurryALateGroup() {
        Stage stage = start(new Topology(3, 3).withReadersApart(1));
        Set<Integer> late = Set.of(3, 4, 5);
        stage.cluster.network().add(LinkFault.lag(late, stage.cluster.nodes(node -> !late.contains(node)), 900_000));
        List<Stage.Reply> calls = new ArrayList<>();

        for (int passed = 0; passed < 5_000; passed += 50) {
            calls.add(stage.startUpdate(9, "front.note", 0, null));
            calls.add(stage.startUpdateWithin(2_500, 9, "back.note", 0));
            calls.add(stage.startRead(9, "front.page", 0));
            stage.runFor(50);
        }

        assertThat(calls).map(call -> stage.await(call).code()).containsOnly("ok");
        assertThat(stage.count(Counter.HOLDS_BY_CLOCK)).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void anIdleGroupStaysInOrderThoughItsLastUpdateWaitedLong(long seed) {
        var stage = new Stage(JAR, new Topology(2, 3), Limits.DEFAULTS, 256 << 20, seed);
        stage.runFor(1_000);
        Set<Integer> all = stage.cluster.nodes(_ -> true);
        stage.cluster.network().add(LinkFault.lag(all, all, 25_000));
        LinkFault apart = LinkFault.cut(Set.of(0, 1, 2), Set.of(3, 4, 5));
        stage.cluster.network().add(apart);
        call(50, stage);
        stage.runFor(3_000);

        stage.cluster.network().remove(apart);
        List<Machine> leaders = List.of(stage.cluster.awaitLeader(0), stage.cluster.awaitLeader(1));
        stage.cluster
                .network()
                .add(LinkFault.cut(
                        Set.of(leaders.getFirst().node()),
                        Set.of(leaders.getLast().node())));
        stage.runFor(3_000);

        List<Machine> followers = leaders.stream()
                .map(leader -> stage.cluster.machine(leader.node() / 3 * 3 + (leader.node() + 1) % 3))
                .toList();
        for (int i = 0; i < 10; i++) {
            var backup = new SimulatedBackup(stage.cluster, followers);
            stage.runFor(3_330);
            assertThat(backup.refusals()).isEmpty();
            assertThat(backup.isFinished()).isTrue();
        }
    }

    private static long eraOf(Stage stage) {
        return stage.cluster.machines().stream()
                .mapToLong(machine -> machine.replica().status().gauges().get("era"))
                .max()
                .orElseThrow();
    }

    private static Stage start(Topology topology) {
        var stage = new Stage(JAR, topology, Limits.DEFAULTS, 256 << 20, 1);
        stage.runFor(1_000);
        return stage;
    }

    private static void assertServedFor(int millis, Stage stage) {
        assertThat(call(millis, stage)).map(call -> stage.await(call).code()).containsOnly("ok");
    }

    private static List<Stage.Reply> call(int millis, Stage stage) {
        List<Stage.Reply> calls = new ArrayList<>();
        for (int passed = 0; passed < millis; passed += 50) {
            calls.add(stage.startUpdate(0, "front.note", 0, null));
            calls.add(stage.startUpdate(stage.cluster.topology().node(1, 0), "back.note", 0, null));
            calls.add(stage.startRead(0, "front.page", 0));
            stage.runFor(50);
        }
        return calls;
    }
}
