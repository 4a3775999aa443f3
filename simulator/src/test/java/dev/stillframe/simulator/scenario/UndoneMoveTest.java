package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Machine;
import org.junit.jupiter.api.Test;

/** A command that has seen its move begin only follows it, whatever other operators do meanwhile. */
class UndoneMoveTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Till.class}) class Shop {}
            @Service(name = "till") class Till { @Exposed public static long id(Update cx) { return cx.newId(); } }
            """);

    private final Stage stage = new Stage(JAR, 3);

    @Test
    void anUndoneMoveStaysUndoneAlsoUnderANewLeaderUntilItIsAskedForAnew() {
        stage.cluster.group(1).forEach(Machine::pause);
        assertThat(stageOf(ask(0, 1, false))).isEqualTo("copying");
        assertThat(stageOf(ask(0, 1, true))).isEqualTo("copying");
        assertThat(stageOf(ask(0, 0, false))).isEqualTo("done");
        stage.cluster.group(1).forEach(Machine::resume);
        stage.cluster.awaitLeader(0).kill();
        stage.runFor(3_000);

        assertThat(ask(0, 1, true).message()).isEqualTo("till stays in g0, since the move was undone");

        assertThat(stageOf(ask(0, 1, false))).isEqualTo("copying");
        stage.runFor(2_000);
        assertThat(stageOf(ask(1, 1, true))).isEqualTo("done");
    }

    @Test
    void aLatePollDoesNotUndoTheNextMove() {
        ask(0, 1, false).body();
        stage.runFor(2_000);
        stage.cluster.group(0).forEach(Machine::pause);
        assertThat(stageOf(ask(1, 0, false))).isEqualTo("copying");

        assertThat(stageOf(ask(1, 1, true))).isEqualTo("done");

        stage.cluster.group(0).forEach(Machine::resume);
        stage.runFor(3_000);
        assertThat(stageOf(ask(0, 0, true))).isEqualTo("done");
    }

    private Stage.Reply ask(int group, int to, boolean follows) {
        return stage.administer(6, group, new Command.MoveShard("till", to, follows));
    }

    private static String stageOf(Stage.Reply reply) {
        return reply.body().get("stage").asText();
    }
}
