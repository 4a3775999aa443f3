package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.across.backup.Founding;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A deployment that meets another, a drop, a move or a resharding ends the same in every group. */
class RacingCommandsTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = Bills.class) class Shop {}
            @Service(name = "bills", shards = 3) class Bills {
                @Exposed public static String version(Read cx, int unused) { return "%s"; }
                %s
            }
            """;
    private static final byte[] BASE = jar("base", "");
    private static final byte[] RED = jar("red", "");
    private static final byte[] BLUE = jar("blue", "");
    private static final byte[] NOTED = jar("noted", """
            static final Table<Integer, Integer> NOTES = Table.of("notes", Integer.class, Integer.class).perShard();
            @Exposed public static void fill(Update cx, int row) { cx.put(NOTES, row, row); }
            @Exposed public static int count(Read cx, int unused) { return cx.scan(NOTES, null, null, 10).size(); }
            """);

    @Test
    void twoDeploymentsLeaveOneVersion() {
        for (int delayMs = 0; delayMs <= 120; delayMs += 20) {
            Stage stage = farApart();
            Map<String, Response> replies = new TreeMap<>();
            stage.cluster.submitDeployment(0, RED, 1, reply -> replies.put("'red'", reply));
            stage.runFor(delayMs);
            stage.cluster.submitDeployment(2, BLUE, 1, reply -> replies.put("'blue'", reply));
            stage.cluster.await("both replies", () -> replies.size() == 2);

            Set<String> versions = inEachShard(stage, "version");
            assertThat(versions).as("after %d ms", delayMs).hasSize(1);
            assertThat(replies.get(versions.iterator().next())).isInstanceOf(Answer.class);
            assertThat(replies.values()).noneMatch(RacingCommandsTest::isUnknown);
        }
    }

    @Test
    void aDeploymentThatMeetsAMoveOrAReshardingIsDoneOrRefused() {
        for (Command rival : List.of(new Command.MoveShard("bills-0", 1), new Command.ReshardService("bills", 6))) {
            for (int delayMs = 0; delayMs <= 200; delayMs += 25) {
                Stage stage = farApart();
                List<Response> replies = new ArrayList<>();
                stage.cluster.submitDeployment(2, RED, 1, replies::add);
                stage.runFor(delayMs);
                stage.administer(0, 0, rival).body();
                stage.cluster.await("the reply", () -> !replies.isEmpty());

                assertThat(replies).as("%s after %d ms", rival, delayMs).noneMatch(RacingCommandsTest::isUnknown);
                assertThat(inEachShard(stage, "version"))
                        .containsOnly(replies.getFirst() instanceof Answer ? "'red'" : "'base'");
            }
        }
    }

    /** The first meets a move, and learns that it must give up when the second has passed its first round. */
    @Test
    void aRefusedDeploymentDoesNotHalveAnotherOfTheSameJar() {
        Stage stage = farApart();
        List<Response> first = new ArrayList<>();
        List<Response> second = new ArrayList<>();
        stage.administer(0, 0, new Command.MoveShard("bills-0", 1)).body();
        stage.cluster.machine(2).pause();
        stage.cluster.submitDeployment(1, RED, 1, first::add);
        stage.runFor(3_000);
        stage.cluster.submitDeployment(0, RED, 1, second::add);
        stage.runFor(1_000);
        stage.cluster.machine(2).resume();
        stage.cluster.await("both replies", () -> !first.isEmpty() && !second.isEmpty());

        assertThat(first.toString()).contains("cannot be deployed");
        assertThat(second).singleElement().isInstanceOf(Answer.class);
        assertThat(inEachShard(stage, "version")).containsOnly("'red'");
    }

    @Test
    void aTableThatComesBackDuringItsDropHasAllRowsOrNone() {
        for (int delayMs = 0; delayMs <= 200; delayMs += 25) {
            Stage stage = farApart();
            stage.cluster.deploy(NOTED, 1);
            IntStream.range(0, 3)
                    .forEach(shard ->
                            stage.update(0, "bills-" + shard + ".fill", 1).result());
            stage.cluster.deploy(BASE, 1);

            stage.cluster.submitDeployment(2, NOTED, 1, _ -> {});
            stage.runFor(delayMs);
            String dropped = stage.await(stage.startDrop("bills.notes")).code();
            stage.runFor(1_000);
            stage.cluster.deploy(NOTED, 1);

            assertThat(inEachShard(stage, "count"))
                    .as("after %d ms", delayMs)
                    .containsOnly(dropped.equals("ok") ? "0" : "1");
        }
    }

    @Test
    void aDeploymentWhoseNodeFellSilentGivesWayAndCannotUndoItsSuccessor() {
        Stage stage = farApart();
        var red = new Release("shop", Release.versionOf(RED), 1);
        stage.administer(0, 1, new Command.Install(red, RED));

        stage.cluster.deploy(BLUE, 1);

        assertThat(stage.administer(0, 1, new Command.Activate(red)).message()).contains("stopped waiting");
        assertThat(inEachShard(stage, "version")).containsOnly("'blue'");
    }

    @Test
    void aDeploymentKeepsItsGroupsWhileItWaitsForASlowOne() {
        Stage stage = farApart();
        stage.cluster.machine(2).pause();
        List<Response> replies = new ArrayList<>();
        stage.cluster.submitDeployment(0, RED, 1, replies::add);
        stage.runFor(15_000);

        assertThat(stage.administer(0, 0, new Command.MoveShard("bills-0", 1))
                        .body()
                        .get("stage")
                        .asText())
                .isEqualTo("waiting");

        stage.cluster.machine(2).resume();
        assertThat(inEachShard(stage, "version")).containsOnly("'red'");
        assertThat(replies).singleElement().isInstanceOf(Answer.class);
    }

    @Test
    void refusedDeploymentsLeaveTheJarThatAnotherGroupRuns() {
        var stage = new Stage(BASE, new Topology(3, 1), Limits.DEFAULTS, 64 << 20, 1);
        var red = new Release("shop", Release.versionOf(RED), 1);
        List.of(0, 1, 2).forEach(group -> stage.administer(0, group, new Command.Install(red, RED)));
        stage.administer(0, 1, new Command.Activate(red));

        for (int shards = 4; shards < 11; shards++) {
            byte[] unfit = TestJars.compile(SOURCE.formatted("unfit", "").replace("shards = 3", "shards = " + shards));
            assertThat(stage.cluster.tryDeploy(0, unfit, 1).toString()).contains("cannot be deployed");
        }
        stage.cluster.machines().forEach(Machine::kill);
        stage.cluster.machines().forEach(Machine::start);
        stage.cluster.awaitReady();

        assertThat(jarsIn(stage, 0)).containsExactlyInAnyOrder(Release.versionOf(BASE), red.version());
        assertThat(jarsIn(stage, 1)).containsExactlyInAnyOrder(Release.versionOf(BASE), red.version());
    }

    /** What a new group would be given is the only view of a group's jars. */
    private static List<String> jarsIn(Stage stage, int group) {
        Snapshot state = Founding.checkpointOf(
                        stage.cluster.machine(group).replica().founding())
                .state();
        return new Decoder(state.get(PlatformRow.JAR_LIST.key("shop").toBytes())).list(Decoder::string);
    }

    /** Commands through g0 and through g2 reach the groups in opposite orders. */
    private static Stage farApart() {
        var stage = new Stage(BASE, new Topology(3, 1), Limits.DEFAULTS, 64 << 20, 1);
        stage.cluster.network().add(LinkFault.lag(Set.of(0), Set.of(2), 40_000));
        stage.cluster.network().add(LinkFault.lag(Set.of(2), Set.of(0), 40_000));
        return stage;
    }

    private static Set<String> inEachShard(Stage stage, String method) {
        stage.runFor(3_000);
        return IntStream.range(0, 3)
                .mapToObj(shard -> stage.read(0, "bills-" + shard + "." + method, 0, Consistency.FRESH, false)
                        .outcome())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static boolean isUnknown(Response reply) {
        return reply instanceof Failure failure && failure.code() == Code.OUTCOME_UNKNOWN;
    }

    private static byte[] jar(String version, String more) {
        return TestJars.compile(SOURCE.formatted(version, more));
    }
}
