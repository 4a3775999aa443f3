package dev.stillframe.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.across.message.Triage;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.reads.watch.WatchEvent;
import dev.stillframe.core.reads.watch.WatchRequest;
import dev.stillframe.core.reads.watch.Watcher;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedBackup;
import dev.stillframe.simulator.SimulatedWatch;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a group does, and no longer does, once it has stopped for a final backup. {@code front} is in g0, {@code back} in g1. */
class FinalStopTest {
    private static final String SOURCE = """
            @Application(name = "demo", services = {Front.class, Back.class}) class Demo {}

            @Service(name = "front") class Front {
                @Exposed public static String send(Update cx, String word) { cx.send(Back::take, word); return "V"; }
            }

            @Service(name = "back") class Back {
                static final Table<Integer, String> TAKEN = Table.of("taken", Integer.class, String.class);

                @Exposed public static String take(Update cx, String word) {
                    String all = cx.get(TAKEN, 0).orElse("") + word;
                    cx.put(TAKEN, 0, all);
                    return all;
                }

                @Exposed public static void later(Update cx, String word) {
                    cx.sendAt(cx.now().plusSeconds(1), Back::take, word);
                }

                @Exposed public static String taken(Read cx) { return cx.get(TAKEN, 0).orElse(""); }
            }
            """;
    private static final byte[] JAR = TestJars.compile(SOURCE);

    private final Stage stage = new Stage(JAR, new Topology(2, 1), Limits.DEFAULTS, 256 << 20, 1);

    @Test
    void updatesAreRefusedAcrossRestartsAndRetriesGetTheirReplies() {
        assertThat(take(stage, "a")).isEqualTo("'a'");
        stop(1);
        stage.cluster.machines().forEach(Machine::kill);
        stage.cluster.machines().forEach(Machine::start);
        stage.cluster.awaitReady();

        assertThat(take(stage, "b")).isEqualTo("stopped");
        assertThat(take(stage, "a")).isEqualTo("'a'");
        assertThat(lastRows()).isEqualTo("a");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void p4ReadsAndWatchesAreRefusedAndAFollowerGetsTheLastChangesFirst(int node) {
        var old = new Stage(JAR, new Topology(2, 1).withReadersApart(1), Limits.DEFAULTS, 256 << 20, 1);
        old.repeat(node, "back.taken", "{}", "''");
        List<Failure> ends = new ArrayList<>();
        var request = new WatchRequest(List.of(Request.read("back", "taken", "{}".getBytes(UTF_8), null)), null, false);
        var _ = SimulatedWatch.open(old.cluster, node, request, new Watcher() {
            @Override
            public boolean isReady() {
                return true;
            }

            @Override
            public void show(WatchEvent event) {}

            @Override
            public void end(Failure why) {
                ends.add(why);
            }
        });
        String before = changesAfter(old, node, null).body().get("token").asText();
        assertThat(take(old, "a")).isEqualTo("'a'");
        old.runFor(500);
        List.of(0, 1)
                .forEach(group -> old.administer(0, group, new Command.Stop()).body());

        assertThat(old.read(node, "back.taken", "{}", Consistency.FRESH, false).code())
                .isEqualTo("stopped");
        old.runFor(Limits.DEFAULTS.get(Limit.STALENESS_MS));
        assertThat(old.read(node, "back.taken", "{}").code()).isEqualTo("stopped");
        assertThat(ends).map(Failure::code).containsExactly(Code.STOPPED);
        Stage.Reply last = changesAfter(old, node, before);
        assertThat(last.body().toString()).contains("\"a\"");
        assertThat(changesAfter(old, node, last.body().get("token").asText()).code())
                .isEqualTo("stopped");
    }

    private static Stage.Reply changesAfter(Stage stage, int node, String token) {
        return stage.export(node, (exports, done) -> exports.changes("back", "taken", token, done));
    }

    /** A stopped cluster still exports its tables. */
    private String lastRows() {
        return stage.export(0, (exports, done) -> exports.rows("back", "taken", null, null, done))
                .body()
                .findValue("value")
                .asText();
    }

    @Test
    void messagesAndTimersWaitForTheRestoredClusterAndRunOnceThere() {
        assertThat(take(stage, "a")).isEqualTo("'a'");
        assertThat(stage.update(0, "back.later", "'t'").code()).isEqualTo("ok");
        stop(1);
        assertThat(stage.update(0, "front.send", "'m'").code()).isEqualTo("ok");
        stop(0);
        stage.runFor(3_000);
        assertThat(lastRows()).isEqualTo("a");

        var backup = new SimulatedBackup(stage.cluster, stage.cluster.machines());
        stage.cluster.await("the backup", backup::isFinished);
        var restored = new Stage(backup.restore(3, 1));
        restored.runFor(5_000);

        assertThat(take(restored, "a")).isEqualTo("'a'");
        assertThat(take(restored, "b")).isIn("'amtb'", "'atmb'");
        assertThat(restored.read(0, "back.taken", "{}", Consistency.FRESH, false)
                        .outcome())
                .isIn("'amtb'", "'atmb'");
    }

    @Test
    void aStoppedGroupForgetsNoKey() {
        assertThat(take(stage, "a")).isEqualTo("'a'");
        stop(0);
        stop(1);
        stage.runFor(Limits.DEFAULTS.get(Limit.IDEMPOTENCY_MS) + 60_000);
        assertThat(take(stage, "a")).isEqualTo("'a'");

        var backup = new SimulatedBackup(stage.cluster, stage.cluster.machines());
        stage.cluster.await("the backup", backup::isFinished);
        var restored = new Stage(backup.restore(1, 1));
        restored.runFor(5_000);

        assertThat(take(restored, "a")).isEqualTo("'a'");
    }

    @Test
    void anOperatorsChangesAreRefusedToo() {
        stop(0);
        stop(1);

        assertThat(stage.cluster.tryDeploy(0, TestJars.compile(SOURCE.replace("\"V\"", "\"W\"")), 1))
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.code()).isEqualTo(Code.STOPPED));
        assertThat(List.of(new Command.MoveShard("back", 0), new Command.Messages(new Triage(Triage.Verb.DROP, "all"))))
                .allSatisfy(command ->
                        assertThat(stage.administer(0, 1, command).code()).isEqualTo("stopped"));
        assertThat(stage.administer(0, 1, new Command.Messages(new Triage(Triage.Verb.LIST, "")))
                        .code())
                .isEqualTo("ok");
        assertThat(stage.cluster.tryDeploy(0, JAR, 1))
                .as("the jar that runs, which a group may need to rejoin")
                .isInstanceOf(Answer.class);
    }

    /** Groups that stopped on different releases could not be brought together, as one that has lost its majority needs. */
    @Test
    void aStopNeverFallsBetweenTheRoundsOfADeployment() {
        byte[] next = TestJars.compile(SOURCE.replace("\"V\"", "\"W\""));
        Set<Boolean> deployed = new HashSet<>();
        for (int delayMs = 0; delayMs <= 300; delayMs += 30) {
            var slow = new Stage(JAR, new Topology(2, 1), Limits.DEFAULTS, 256 << 20, 1);
            slow.cluster.network().add(LinkFault.lag(Set.of(0), Set.of(1), 50_000));
            List<Response> outcome = new ArrayList<>();
            slow.cluster.submitDeployment(0, next, 1, outcome::add);
            slow.runFor(delayMs);
            slow.cluster.await(
                    "g1 to stop",
                    () -> slow.administer(1, 1, new Command.Stop()).code().equals("ok"));
            slow.cluster.await("the deployment to end", () -> !outcome.isEmpty());
            slow.runFor(500);

            deployed.add(outcome.getFirst() instanceof Answer);
            assertThat(slow.cluster.machine(1).replica().status().applications())
                    .as("after %d ms", delayMs)
                    .isEqualTo(slow.cluster.machine(0).replica().status().applications());
        }
        assertThat(deployed).as("the stops came before it and after it").hasSize(2);
    }

    @Test
    void aGroupThatHasLostAnErasingDeploymentRejoinsTheStopped() {
        String source = """
                @Application(name = "demo", services = Counts.class) class Demo {}
                record Count(int n%s) {}
                @Service(name = "counts", shards = 2) class Counts {
                    static final Table<Integer, Count> ALL = Table.of("all", Integer.class, Count.class).shardedByKey();
                    @Exposed public static void put(Update cx, @ShardKey int key) { cx.put(ALL, key, new Count(key%s)); }
                }
                """;
        byte[] without = TestJars.compile(source.formatted("", ""));
        var wide = new Stage(TestJars.compile(source.formatted(", String note", ", \"old\"")), 2);
        IntStream.range(0, 8).forEach(key -> wide.update(0, "counts.put", key).body());
        wide.runFor(1_500);
        wide.cluster.machine(3).kill();
        wide.runFor(1_500);
        wide.cluster.deploy(without, 1, "Count.note");
        wide.administer(0, 0, new Command.Stop()).body();
        for (Machine lost : List.of(wide.cluster.machine(4), wide.cluster.machine(5))) {
            lost.kill();
            lost.drive().insert(new MemoryDisk());
        }
        wide.cluster.group(1).forEach(Machine::start);
        wide.consentingToLosses().runFor(6_000);
        assertThat(wide.warnings()).anyMatch(warning -> warning.contains("has lost a deployment"));

        assertThat(wide.cluster.tryDeploy(0, without, 1, "Count.note")).isInstanceOf(Answer.class);

        wide.cluster.awaitReady();
        wide.administer(0, 1, new Command.Stop()).body();
        var backup = new SimulatedBackup(wide.cluster, List.of(wide.cluster.machine(0), wide.cluster.machine(3)));
        wide.cluster.await("the backup", backup::isFinished);
    }

    private void stop(int group) {
        assertThat(stage.administer(0, group, new Command.Stop()).code()).isEqualTo("ok");
    }

    private static String take(Stage stage, String word) {
        return stage.await(stage.startUpdate(0, "back.take", "'" + word + "'", word))
                .outcome();
    }
}
