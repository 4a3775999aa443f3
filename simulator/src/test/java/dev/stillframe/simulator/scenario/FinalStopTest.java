package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.across.message.Triage;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedBackup;
import java.util.List;
import org.junit.jupiter.api.Test;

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
        assertThat(stage.read(0, "back.taken", "{}").outcome()).isEqualTo("'a'");
    }

    @Test
    void messagesAndTimersWaitForTheRestoredClusterAndRunOnceThere() {
        assertThat(take(stage, "a")).isEqualTo("'a'");
        assertThat(stage.update(0, "back.later", "'t'").code()).isEqualTo("ok");
        stop(1);
        assertThat(stage.update(0, "front.send", "'m'").code()).isEqualTo("ok");
        stop(0);
        stage.runFor(3_000);
        assertThat(stage.read(0, "back.taken", "{}").outcome()).isEqualTo("'a'");

        var backup = new SimulatedBackup(stage.cluster, stage.cluster.machines());
        stage.cluster.await("the backup", backup::isFinished);
        var restored = new Stage(backup.restore(3, 1));
        restored.runFor(5_000);

        assertThat(take(restored, "a")).isEqualTo("'a'");
        assertThat(take(restored, "b")).isIn("'amtb'", "'atmb'");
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

    private void stop(int group) {
        assertThat(stage.administer(0, group, new Command.Stop()).code()).isEqualTo("ok");
    }

    private static String take(Stage stage, String word) {
        return stage.await(stage.startUpdate(0, "back.take", "'" + word + "'", word))
                .outcome();
    }
}
