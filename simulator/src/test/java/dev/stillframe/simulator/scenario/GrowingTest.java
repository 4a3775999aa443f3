package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedBackup;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A change of topology holds up no call for long. */
class GrowingTest {
    private static final long PROMPT_MICROS = 100_000;
    private static final int READER = 9;
    private static final String SOURCE = """
            @Application(name = "app", services = {Front.class, Counts.class}) class App {}

            @Service(name = "front") class Front {
                @Exposed public static int total(Read cx, int key) { return cx.call(Counts::total, key); }
            }

            @Service(name = "counts") class Counts {
                static final Table<Integer, Integer> COUNT = Table.of("count", Integer.class, Integer.class);

                @Exposed public static void add(Update cx, int key) { cx.put(COUNT, key, cx.get(COUNT, key).orElse(0) + 1); }

                public static int total(Read cx, int key) { return cx.get(COUNT, key).orElse(0); }
            }
            """;
    private static final byte[] JAR = TestJars.compile(SOURCE);

    private final Stage stage = new Stage(JAR, new Topology(3, 3).withReadersApart(1), Limits.DEFAULTS, 64 << 20, 1);
    private final SimulatedCluster cluster = stage.cluster;
    private int total;

    @Test
    void aGroupComesAndGoes() {
        cluster.foundGroupsFrom(cluster.machine(0));
        cluster.begin(NextEpoch.addGroups(cluster.topology(), 1)).forEach(Machine::start);
        countFor(3_000);
        announce();
        countFor(2_000);
        assertThat(stage.warnings()).isEmpty();

        List<Machine> leaving = cluster.group(3);
        cluster.begin(NextEpoch.removeGroup(cluster.topology(), 3));
        announce();
        leaving.forEach(Machine::kill);
        countFor(2_000);
    }

    @Test
    void aBackupDoesNotFinishWithoutAGroupThatWasAddedBeforeItsFrame() {
        List<Machine> sources = List.of(cluster.machine(0), cluster.machine(3), cluster.machine(6));
        var before = new SimulatedBackup(cluster, sources);
        stage.runFor(1_000);

        var during = new SimulatedBackup(cluster, sources);
        cluster.foundGroupsFrom(cluster.machine(0));
        cluster.begin(NextEpoch.addGroups(cluster.topology(), 1)).forEach(Machine::start);
        announce();
        stage.runFor(5_000);

        assertThat(before.isFinished()).isTrue();
        assertThat(during.isFinished()).isFalse();
    }

    @Test
    void aCommandEndsAsSoonAsItsGroupIsRemoved() {
        cluster.foundGroupsFrom(cluster.machine(0));
        cluster.begin(NextEpoch.addGroups(cluster.topology(), 1)).forEach(Machine::start);
        announce();
        stage.runFor(3_000);
        cluster.group(3).forEach(Machine::pause);
        List<Response> replies = new ArrayList<>();
        cluster.administer(0, 3, new Command.Barrier(), replies::add);
        stage.runFor(4_000);

        cluster.begin(NextEpoch.removeGroup(cluster.topology(), 3));
        announce();
        stage.runFor(20);

        assertThat(replies).hasSize(1);
    }

    @Test
    void aNewGroupThatMissedTheDeploymentDeniesNoService() {
        var young = new SimulatedCluster(new Topology(1, 3), Limits.DEFAULTS, 64 << 20, 1);
        young.machines().forEach(Machine::start);
        young.awaitReady();
        young.foundGroupsFrom(young.machine(0));
        young.deploy(JAR, 1);
        addGroupThatTheFirstLeaderCannotReach(young);
        var late = new Stage(young);

        assertThat(late.update(3, "counts.add", 0).code()).isEqualTo("unavailable");
        assertThat(late.read(3, "front.total", 0, Consistency.REPLICATED, false).code())
                .isIn("ok", "unavailable");

        young.network().heal();
        late.runFor(5_000);
        assertThat(late.update(3, "counts.add", 0).code()).isEqualTo("ok");
        assertThat(late.update(3, "nobody.add", 0).code()).isEqualTo("not_found");
    }

    /** Release 0.2.0 did not mark a new group as waiting for its applications. */
    @Test
    void anUnmarkedGroupWithNoApplicationsDeniesNoServiceEither() {
        var young = new Stage(JAR, 1);
        addGroupThatTheFirstLeaderCannotReach(young.cluster);

        assertThat(young.update(3, "counts.add", 0).code()).isEqualTo("unavailable");
    }

    @Test
    void aNewGroupThatMissedALaterDeploymentDeniesNothingThatItAdded() {
        var young = new Stage(JAR, 2);
        young.cluster.foundGroupsFrom(young.cluster.machine(0));
        young.cluster.deploy(
                TestJars.compile(SOURCE.replace(
                        "public static int total(Read cx, int key) { return cx.get",
                        "static final Table<Integer, Integer> LATER = Table.of(\"later\", Integer.class, Integer.class);"
                                + "@Exposed public static void touch(Update cx, int key) {} @Exposed public static int one(Read cx, int key) { return 1; }"
                                + " public static int total(Read cx, int key) { return cx.get")),
                1);
        addGroupThatTheFirstLeaderCannotReach(young.cluster);

        assertThat(young.update(6, "counts.touch", 0).code()).isEqualTo("unavailable");
        assertThat(young.read(6, "counts.one", 0).code()).isIn("ok", "unavailable");

        assertThat(young.export(6, (exports, done) -> exports.rows("counts", "later", null, null, done))
                        .code())
                .isIn("ok", "unavailable");

        young.cluster.network().heal();
        young.runFor(5_000);
        assertThat(young.update(6, "counts.touch", 0).code()).isEqualTo("ok");
        assertThat(young.update(6, "nobody.add", 0).code()).isEqualTo("not_found");
        assertThat(young.read(6, "nobody.total", 0).code()).isEqualTo("not_found");
    }

    @Test
    void equippingANewGroupNeverUndoesALaterDeployment() {
        byte[] missed = TestJars.compile(SOURCE.replace("+ 1", "+ 2"));
        byte[] latest = TestJars.compile(SOURCE.replace("+ 1", "+ 3"));
        for (int headStartMs = 0; headStartMs <= 400; headStartMs += 50) {
            var young = new Stage(JAR, 1);
            young.cluster.foundGroupsFrom(young.cluster.machine(0));
            young.cluster.deploy(missed, 1);
            young.cluster
                    .begin(NextEpoch.addGroups(young.cluster.topology(), 1))
                    .forEach(Machine::start);
            young.cluster.machines().forEach(machine -> machine.hear(young.cluster.topology()));
            young.cluster.awaitReady();
            int leader = young.cluster.awaitLeader(0).node();
            int slow = (leader + 1) % 3;
            young.cluster.network().add(LinkFault.lag(Set.of(slow), Set.of(3, 4, 5), 100_000));

            List<Response> replies = new ArrayList<>();
            young.cluster.submitEquipment(slow, 1, replies::add);
            young.runFor(headStartMs);
            young.cluster.submitDeployment(leader, latest, 1, replies::add);
            young.runFor(3_000);

            assertThat(young.cluster
                            .awaitLeader(1)
                            .replica()
                            .catalog()
                            .placementOf("app")
                            .release()
                            .version())
                    .isEqualTo(Release.versionOf(latest));
            assertThat(replies).hasSize(2).allMatch(Answer.class::isInstance);
        }
    }

    @Test
    void aGroupThatMissedAnUpgradeHasItsReadsRunWhereTheJarIs() {
        var young = new Stage(JAR, 1);
        young.cluster.foundGroupsFrom(young.cluster.machine(0));
        young.cluster.deploy(TestJars.compile(SOURCE.replace("orElse(0); }", "orElse(7); }")), 1);
        young.cluster.begin(NextEpoch.addGroups(young.cluster.topology(), 1)).forEach(Machine::start);
        young.cluster.machines().forEach(machine -> machine.hear(young.cluster.topology()));
        young.cluster.awaitReady();

        Stage.Reply read = young.read(3, "front.total", 0, Consistency.FRESH, false);

        assertThat(read.outcome()).isEqualTo("7");
    }

    @Test
    void replicasComeLateAndGo() {
        for (int wanted : List.of(5, 3)) {
            while (!NextEpoch.hasSize(cluster.topology(), wanted)) {
                List<Machine> added = cluster.begin(NextEpoch.resize(cluster.topology(), wanted));
                announce();
                countFor(1_000);
                added.forEach(Machine::start);
                countFor(4_000);
            }
        }
    }

    /** So the group stays without its equipment until the network heals. */
    private static void addGroupThatTheFirstLeaderCannotReach(SimulatedCluster young) {
        int group = young.topology().groupBound();
        young.begin(NextEpoch.addGroups(young.topology(), 1)).forEach(Machine::start);
        young.network()
                .add(LinkFault.cutOneWay(Set.of(young.awaitLeader(0).node()), young.nodes(node -> node / 3 == group)));
        young.machines().forEach(machine -> machine.hear(young.topology()));
        young.awaitLeader(group);
        young.timeline().runFor(1_500_000);
    }

    private void announce() {
        cluster.machines().forEach(machine -> machine.hear(cluster.topology()));
    }

    private void countFor(long millis) {
        long untilMicros = cluster.timeline().nowMicros() + millis * 1000;
        while (cluster.timeline().nowMicros() < untilMicros) {
            Stage.Reply update = stage.update(READER, "counts.add", 0);
            Stage.Reply read = stage.read(READER, "front.total", 0, Consistency.FRESH, false);

            assertThat(read.outcome()).isEqualTo(String.valueOf(++total));
            assertThat(update.tookMicros())
                    .as("update at %s", cluster.topology())
                    .isLessThan(PROMPT_MICROS);
            assertThat(read.tookMicros()).as("read at %s", cluster.topology()).isLessThan(PROMPT_MICROS);
        }
    }
}
