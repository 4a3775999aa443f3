package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.across.backup.Founding;
import dev.stillframe.core.across.backup.Restoration;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Equipment;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.state.Draft;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** A group leaves only when nothing lies in it, and a new one decides nothing from its stale first state. */
class ComingAndGoingGroupsTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Till.class %s}) class Shop {}
            @Service(name = "till") class Till {
                @Exposed public static int buy(Update cx, int points) { %s return %d; }
            }
            %s
            """;
    private static final String POINTS = """
            @Service(name = "points") class Points {
                static final Table<Integer, Integer> SUM = Table.of("sum", Integer.class, Integer.class);
                @Exposed public static void add(Update cx, int points) { cx.put(SUM, 0, cx.get(SUM, 0).orElse(0) + points); }
                @Exposed public static int total(Read cx, int unused) { return cx.get(SUM, 0).orElse(0); }
            }
            """;
    private static final byte[] PLAIN = TestJars.compile(SOURCE.formatted("", "", 1, ""));
    private static final byte[] WITH_POINTS = withPoints(2);

    private final Stage stage = new Stage(PLAIN, new Topology(3, 1), Limits.DEFAULTS, 64 << 20, 1);
    private final SimulatedCluster cluster = stage.cluster;

    @Test
    void nobodyWritesOffAGroupInWhichARemovedServiceLay() {
        cluster.deploy(WITH_POINTS, 1);
        stage.update(0, "till.buy", 5).result();
        stage.awaitOutcome(0, "points.total", 0, "5");
        cluster.deploy(PLAIN, 1);
        cluster.machine(1).kill();

        assertThat(writeOff(0, 1).message()).contains("g1 keeps rows or messages of a removed service, points");
        assertThat(writeOff(0, 2).body().get("waiting")).isEmpty();
    }

    @Test
    void nobodyWritesOffAGroupThatAloneMayRunANewServiceWhateverIsTriedMeanwhile() {
        var release = new Release("shop", Release.versionOf(WITH_POINTS), 1);
        for (int group = 0; group < 3; group++) {
            stage.administer(0, group, new Command.Install(release, WITH_POINTS));
        }
        stage.administer(0, 1, new Command.Activate(release));
        stage.update(1, "points.add", 5).result();
        cluster.machine(1).kill();
        stage.runFor(5_000);

        for (byte[] jar : List.of(WITH_POINTS, withPoints(3), PLAIN)) {
            failToDeploy(jar);
            assertThat(writeOff(0, 1).message()).contains("may have put points in g1");
        }

        cluster.machine(1).start();
        cluster.awaitReady();
        cluster.deploy(WITH_POINTS, 1);
        move("points", 1, 2);
        cluster.machine(1).kill();
        assertThat(writeOff(0, 1).body().get("waiting")).isEmpty();
    }

    @Test
    void norDoesAGroupThatWasAddedSince() {
        var release = new Release("shop", Release.versionOf(WITH_POINTS), 1);
        for (int group = 0; group < 3; group++) {
            stage.administer(0, group, new Command.Install(release, WITH_POINTS));
        }
        stage.administer(0, 1, new Command.Activate(release));
        stage.runFor(5_000);
        cluster.foundGroupsFrom(cluster.machine(0));
        cluster.begin(NextEpoch.addGroups(cluster.topology(), 1)).forEach(Machine::start);
        announce();

        assertThat(writeOff(3, 1).message()).contains("may have put points in g1");

        cluster.deploy(WITH_POINTS, 1);
        move("points", 1, 2);
        assertThat(writeOff(3, 1).body().get("waiting")).isEmpty();
    }

    /** So is one that release 0.2.0 added, which told it of none. */
    @Test
    void aGroupThatRunsIsToldOfRemovedServicesButTakesNoneOfItsOwnForOne() {
        Draft told = Snapshot.EMPTY.edit();
        new Leftovers(
                        List.of(),
                        List.of(
                                new Leftovers.Service("till", List.of("till"), 0, true),
                                new Leftovers.Service("points", List.of("points"), 1, false)))
                .store(told);

        stage.administer(0, 2, new Command.Equip(Equipment.sharedRows(told), true))
                .body();

        assertThat(writeOff(2, 1).message()).contains("g1 keeps rows or messages of a removed service, points");
        assertThat(stage.await(stage.startDrop("till")).code()).isEqualTo("not_found");
    }

    @Test
    void aDeploymentThatFailsInItsFirstRoundKeepsNoGroupFromBeingWrittenOff() {
        cluster.machine(1).kill();
        failToDeploy(WITH_POINTS);

        assertThat(writeOff(0, 1).body().get("waiting")).isEmpty();
    }

    @Test
    void aGroupThatIsWrittenOffGetsNothingThoughItReturns() {
        assertThat(writeOff(0, 1).body().get("waiting")).isEmpty();

        assertThat(stage.administer(0, 0, new Command.MoveShard("till", 1)).message())
                .contains("g1 is being removed");
        assertThat(cluster.tryDeploy(0, WITH_POINTS, 1).toString())
                .contains("first finish `stillframe group remove g1`");
        assertThat(stage.warnings()).singleElement().asString().contains("`stillframe group remove g1`");

        announce(NextEpoch.setReader(cluster.topology(), 2, true));
        cluster.deploy(WITH_POINTS, 1);
        assertThat(stage.warnings()).noneMatch(text -> text.contains("group remove"));
    }

    @Test
    void aServiceWhoseTurnFallsOnARemovedGroupIsNotPutInOneThatIsRetiring() {
        remove(1);
        move("till", 0, 2);
        retire(0);

        assertThat(cluster.tryDeploy(0, WITH_POINTS, 1).toString())
                .contains("first finish `stillframe group remove g0`");
        assertThat(stage.warnings()).singleElement().asString().contains("`stillframe group remove g0`");
    }

    @Test
    void aNewGroupThatMissedAMoveAndARemovalLeavesTheShardWithItsOwner() {
        cluster.deploy(WITH_POINTS, 1);
        stage.update(0, "points.add", 10).result();
        cluster.foundGroupsFrom(cluster.machine(0));
        move("points", 1, 2);
        remove(1);
        cluster.begin(NextEpoch.addGroups(cluster.topology(), 1)).forEach(Machine::start);
        cluster.network().add(LinkFault.cut(Set.of(2), Set.of(3)));
        announce();

        assertThat(cluster.tryDeploy(0, withPoints(3), 1)).isInstanceOf(Answer.class);
        cluster.network().heal();
        stage.runFor(2_000);

        assertThat(stage.read(0, "points.total", 0, Consistency.FRESH, false).outcome())
                .isEqualTo("10");
        move("points", 2, 3);
        assertThat(stage.read(0, "points.total", 0, Consistency.FRESH, false).outcome())
                .isEqualTo("10");
    }

    @Test
    void aNewGroupTakesOverAllThatDeploymentsDidWhileItWaited() {
        cluster.deploy(WITH_POINTS, 1);
        cluster.foundGroupsFrom(cluster.machine(0));
        byte[] silent = TestJars.compile(SOURCE.formatted(", Points.class", "", 4, POINTS));
        String padding =
                new Random(1).ints(4_000).mapToObj(Integer::toHexString).collect(Collectors.joining());
        byte[] handlerGone = TestJars.compile(SOURCE.formatted(
                ", Points.class",
                "if (points == \"" + padding + "\".length()) return 0;",
                5,
                POINTS.replace(" add(", " credit(")));
        cluster.deploy(silent, 1);
        cluster.deploy(handlerGone, 1);

        cluster.begin(NextEpoch.addGroups(cluster.topology(), 1)).forEach(Machine::start);
        announce();

        assertThat(stage.update(3, "points.credit", 1).code()).isEqualTo("ok");
        assertThat(stage.update(3, "nobody.credit", 1).code()).isEqualTo("not_found");
        cluster.deploy(silent, 1);
        cluster.deploy(PLAIN, 1);
    }

    @Test
    void aGroupThatIsRestoredFromTheMiddleOfItsAdditionIsStillTakenForNew() {
        AppliedBlock founded = AppliedBlock.of(
                Founding.checkpointOf(cluster.machine(0).replica().founding()));

        var restoration = new Restoration(founded.stamp(), List.of(founded.header()), new Random(1));

        assertThat(Deployment.isUnconfirmed(restoration.firstCheckpoint(founded).state()))
                .isTrue();
    }

    @Test
    void aGroupCountsAShardThatHasLeftAndReturned() {
        move("till", 0, 1);
        move("till", 1, 0);

        assertThat(cluster.machines())
                .extracting(machine -> machine.replica().status().gauges().get("shard_moves"))
                .containsExactly(2L, 0L, 0L);
    }

    private static byte[] withPoints(int version) {
        return TestJars.compile(SOURCE.formatted(", Points.class", "cx.send(Points::add, points);", version, POINTS));
    }

    private void failToDeploy(byte[] jar) {
        List<Response> replies = new ArrayList<>();
        cluster.submitDeployment(0, jar, 1, replies::add);
        stage.runFor(40_000);
        assertThat(replies).singleElement().isNotInstanceOf(Answer.class);
    }

    private Stage.Reply writeOff(int by, int group) {
        Stage.Reply reply = stage.administer(
                0, by, new Command.WriteOff(group, cluster.topology().epoch()));
        stage.runFor(100);
        return reply;
    }

    private void move(String shard, int from, int to) {
        cluster.await(
                shard + " to move",
                () -> stage.administer(0, from, new Command.MoveShard(shard, to))
                        .body()
                        .path("stage")
                        .asText()
                        .equals("elsewhere"));
        stage.runFor(1_000);
    }

    private void retire(int group) {
        Command command = new Command.RetireGroup(cluster.topology().epoch());
        cluster.await(
                "it to retire",
                () -> stage.administer(0, group, command).body().get("waiting").isEmpty());
    }

    private void remove(int group) {
        retire(group);
        Machine leaving = cluster.machine(group);
        announce(NextEpoch.removeGroup(cluster.topology(), group));
        leaving.kill();
    }

    private void announce(Topology next) {
        cluster.begin(next);
        announce();
    }

    private void announce() {
        cluster.machines().forEach(machine -> machine.hear(cluster.topology()));
        stage.runFor(3_000);
    }
}
