package dev.stillframe.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.reads.chain.RandomApplication;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.updates.submit.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * Compiled code against the general engine in a whole cluster, through updates, moves, reshardings and deployments. A traced read always runs
 * in the general engine, so each read is sent at one instant, with a trace and without. {@code -Dapplications=N} runs more.
 */
class BothEnginesTest {
    private static final int APPLICATIONS = Integer.getInteger("applications", 2);
    private static final int GROUPS = 3;
    private static final int READS = 120;

    @Test
    void aReadIsAnsweredAlikeWithATraceAndWithout() {
        for (int seed = 0; seed < APPLICATIONS; seed++) {
            new Comparison(seed).run();
        }
    }

    private static final class Comparison {
        private final int seed;
        private final SplittableRandom random;
        private final String source;
        private final Stage stage;
        private int moves;

        Comparison(int seed) {
            this.seed = seed;
            this.random = new SplittableRandom(seed);
            this.source =
                    (seed % 2 == 0 ? new RandomApplication(seed) : new RandomApplication(seed).withIndexes()).source();
            this.stage = new Stage(
                    TestJars.compile(source),
                    new Topology(GROUPS, 3).withReadersApart(1),
                    Limits.DEFAULTS,
                    256 << 20,
                    seed);
        }

        void run() {
            byte[] next = TestJars.compile(source.replace("int n = x;", "int n = x + 1;"));
            readWhile(this::write);
            readWhile(this::moveShard);
            assertThat(moves).isGreaterThan(1);
            int ended = moves;
            stage.cluster.await("the last move to end", () -> {
                moveShard();
                return moves > ended;
            });
            reshard();
            readWhile(this::write);
            stage.cluster.await(
                    "the resharding to end", () -> reshard() && stage.warnings().isEmpty());
            stage.upgradeAllBut(seed % GROUPS, next);
            readWhile(this::write);
            stage.cluster.deploy(next, 1);
            readWhile(this::write);

            assertThat(stage.count(Counter.GENERAL_READS_MISSING_ROWS)).isPositive();
            assertThat(stage.count(Counter.GENERAL_READS_OTHER_RELEASE)).isPositive();
        }

        private void readWhile(Runnable change) {
            long compiled = stage.count(Counter.READS_COMPILED);
            long reused = stage.count(Counter.CALLS_REUSED);
            for (int read = 0; read < READS; read++) {
                change.run();
                stage.runFor(random.nextInt(10));
                compare();
            }
            assertThat(stage.count(Counter.READS_COMPILED)).isGreaterThan(compiled);
            assertThat(stage.count(Counter.CALLS_REUSED)).isGreaterThan(reused);
        }

        private void write() {
            stage.startUpdate(0, "s" + random.nextInt(RandomApplication.SERVICES) + ".write", random.nextInt(), null);
            stage.startUpdate(0, "spread.write", random.nextInt(RandomApplication.KEYS), null);
        }

        /** Returns whether it is done. */
        private boolean reshard() {
            return stage.administer(0, 0, new Command.ReshardService("spread", 4))
                    .body()
                    .get("stage")
                    .asText()
                    .equals("done");
        }

        /** Takes one shard round the groups. Only the group that has it acts on the command. */
        private void moveShard() {
            String shard = source.contains("\"s0\", shards = 1") ? "s0" : "s0-0";
            int group = random.nextInt(GROUPS);
            Stage.Reply reply = stage.administer(3 * group, group, new Command.MoveShard(shard, moves % GROUPS));
            moves += reply.body().get("stage").asText().equals("done") ? 1 : 0;
        }

        private void compare() {
            int method = 2 * random.nextInt(RandomApplication.METHODS / 2);
            int key = random.nextInt(RandomApplication.KEYS);

            List<Response> first = send(method, key, false);
            List<Response> traced = send(method, key, true);
            List<Response> again = send(method, key, false);
            stage.cluster.await("the answers", () -> !first.isEmpty() && !traced.isEmpty() && !again.isEmpty());

            String read = "m%d(%d) of application %d".formatted(method, key, seed);
            String expected = withoutTrace(traced.getFirst());
            assertThat(withoutTrace(again.getFirst())).as(read).isEqualTo(expected);
            assertThat(withoutTrace(first.getFirst())).as(read).isEqualTo(expected);
        }

        /** Goes past the network, whose delays would give two reads two frames. */
        private List<Response> send(int method, int key, boolean trace) {
            var read = new Request(
                    false,
                    "s" + method % RandomApplication.SERVICES,
                    "m" + method,
                    Integer.toString(key).getBytes(UTF_8),
                    null,
                    0,
                    Consistency.FRAME,
                    null,
                    false,
                    trace,
                    Request.ANONYMOUS,
                    true);
            List<Response> responses = new ArrayList<>();
            stage.cluster.machine(stage.cluster.topology().readers().getFirst()).submit(read, responses::add);
            return responses;
        }

        /** The trace is an answer's last field. */
        private static String withoutTrace(Response response) {
            return response instanceof Answer answer
                    ? new String(answer.json(), UTF_8).replaceFirst(",\"trace\":.*", "}")
                    : response.toString();
        }
    }
}
