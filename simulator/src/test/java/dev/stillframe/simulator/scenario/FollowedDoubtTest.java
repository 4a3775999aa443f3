package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** P9 and P3: a follower is never left at a frame inside a time when the table's groups stamped out of order. */
class FollowedDoubtTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "diary", services = Log.class) class Diary {}
            record Line(int step, int bytes) {}
            @Service(name = "log", shards = 2) class Log {
                static final Table<Integer, String> LINES = Table.of("lines", Integer.class, String.class).perShard();
                @Exposed public static void put(Update cx, Line line) { cx.put(LINES, line.step(), "x".repeat(line.bytes())); }
            }
            """);

    private final Stage stage = new Stage(JAR, new Topology(2, 1), Limits.DEFAULTS, 2048L << 20, 1);
    private final List<String> tokensOfSteps = new ArrayList<>();

    @Test
    void changesEndOnlyAtStatesThatTheTableHad() {
        String token = changes(null).body().get("token").asText();
        writeInTurnWhileApart(40, 20_000);

        Set<Integer> copy = new TreeSet<>();
        for (int answers = 0; copy.size() < 40 && answers < 40; answers++) {
            JsonNode body = changes(token).body();
            body.get("changes").forEach(change -> copy.add(change.get("key").asInt()));
            token = body.get("token").asText();
            assertThat(copy)
                    .containsExactlyElementsOf(
                            IntStream.range(0, copy.size()).boxed().toList());
        }
        assertThat(copy).hasSize(40);
    }

    @Test
    void changesThatAreTooManyForOneAnswerMakeItBeginAgain() {
        String token = changes(null).body().get("token").asText();
        writeInTurnWhileApart(40, 1_000_000);

        assertThat(changes(token).message()).contains("lost touch", "begin again");
        assertThat(rows(null).code()).isEqualTo("ok");
    }

    @Test
    void rowsAreNotGivenAtAFrameInsideTheDoubt() {
        writeInTurnWhileApart(10, 1);

        assertThat(rows(tokensOfSteps.get(5)).code()).isEqualTo("bad_token");

        String later = stage.update(0, "log-0.put", "{'step':10,'bytes':1}")
                .body()
                .get("token")
                .asText();
        assertThat(rows(later).body().get("rows")).hasSize(6);
    }

    /** Each step is sent after the last one's reply, but g0 stamps its own half a second later than g1 would. */
    private void writeInTurnWhileApart(int steps, int bytes) {
        stage.cluster.isolate(node -> node == 0);
        stage.cluster.machine(0).clocks().gain(500_000);
        for (int step = 0; step < steps; step++) {
            String line = "{'step':" + step + ",'bytes':" + bytes + "}";
            tokensOfSteps.add(stage.update(step % 2, "log-" + step % 2 + ".put", line)
                    .body()
                    .get("token")
                    .asText());
        }
        stage.cluster.network().heal();
        stage.runFor(2_000);
    }

    private Stage.Reply changes(String token) {
        return stage.export(0, (it, done) -> it.changes("log", "lines", token, done));
    }

    private Stage.Reply rows(String token) {
        return stage.export(0, (it, done) -> it.rows("log", "lines", token, null, done));
    }
}
