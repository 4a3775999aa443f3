package dev.stillframe.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.host.ServiceLog;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** When a reader that serves warms its own code, and that nobody else can tell. */
class QuietRehearsalTest {
    private static final int READER = 3;

    private final List<String> lines = new ArrayList<>();
    private final List<Supplier<List<Request>>> plays = new ArrayList<>();
    private final List<Runnable> ends = new ArrayList<>();
    private final Stage stage =
            new Stage(timesOf(2), new Topology(1, 3).withReadersApart(1), Limits.DEFAULTS, 1 << 30, 1);
    private final Machine reader = stage.cluster.machine(READER);

    QuietRehearsalTest() {
        stage.cluster.logServicesTo(new ServiceLog() {
            @Override
            public void line(String method, String text) {
                lines.add(text);
            }

            @Override
            public void unheard(String method, Failure failure) {}
        });
        reader.kill();
        reader.start();
        stage.cluster.awaitReady();
        reader.replica().quietRehearsal().playWith((sample, done) -> {
            plays.add(sample);
            ends.add(done);
        });
    }

    private static byte[] timesOf(int factor) {
        return TestJars.compile("""
                @Application(name = "shop", services = {Prices.class}) class Shop {}

                @Service(name = "prices") class Prices {
                    @Exposed public static int price(Read cx, int key) { return %d * key; }

                    @Exposed public static long sum(Read cx, int count) {
                        cx.log("summed");
                        long sum = 0;
                        for (int i = 0; i < count; i++) { sum += i; }
                        return sum;
                    }
                }
                """.formatted(factor));
    }

    @Test
    void aReaderInSteadyUseRehearsesOnceForEachRelease() {
        serve(3, 12);
        assertThat(plays).hasSize(1);
        assertThat(plays.getFirst().get()).hasSizeGreaterThan(100);

        ends.getFirst().run();
        serve(3, 15);
        assertThat(plays).hasSize(1);
        assertThat(plays.getFirst().get()).isEmpty();

        stage.cluster.deploy(timesOf(3), 1);
        serve(3, 12);
        assertThat(plays).hasSize(2);
    }

    @Test
    void aShortUseCostsNoRehearsal() {
        serve(20, 4);
        stage.runFor(15_000);

        assertThat(plays).isEmpty();
    }

    @Test
    void aHeavyLoadEndsItUntilThatIsOver() {
        serve(3, 12);
        serve(60, 2);
        assertThat(plays.getFirst().get()).isEmpty();

        ends.getFirst().run();
        serve(3, 5);
        assertThat(plays).hasSize(1);
        serve(3, 7);
        assertThat(plays).hasSize(2);
    }

    @Test
    void aDeploymentEndsItSinceItMayEraseData() {
        serve(3, 12);
        stage.cluster.deploy(timesOf(3), 1);
        serve(3, 1);

        assertThat(plays.getFirst().get()).isEmpty();
    }

    @Test
    void withNoCoresToSpareItGivesUp() {
        serve(3, 12);
        stage.runFor(121_000);

        assertThat(plays.getFirst().get()).isEmpty();
    }

    @Test
    void itsReadsAreNeitherCountedNorLoggedAndTakeNoSlowLane() {
        serve(3, 12);
        long served = stage.count(Counter.READS);
        var backstage = new DrivenLane(reader.replica().quietRehearsal()::openLane);
        List<Response> responses = new ArrayList<>();

        backstage.read("prices", "sum", 10, responses::add);
        backstage.read("prices", "sum", 1500000, responses::add);
        turn(backstage, 50);

        assertThat(responses).hasExactlyElementsOfTypes(Answer.class, Failure.class);
        assertThat(stage.count(Counter.READS)).isEqualTo(served);
        assertThat(stage.count(Counter.LONG_READS)).isZero();
        assertThat(lines).isEmpty();
        assertThat(stage.read(READER, "prices.sum", 10).outcome()).isEqualTo("45");
        assertThat(lines).containsExactly("summed");
    }

    @Test
    void itsReadsSometimesWaitAsForALateFeedAndFetchNothing() {
        serve(3, 12);
        var backstage = new DrivenLane(reader.replica().quietRehearsal()::openLane);
        long fetched = stage.count(Counter.ROWS_FETCHED);
        List<Response> responses = new ArrayList<>();
        int late = 0;

        for (int sent = 1; sent <= 100; sent++) {
            backstage.read("prices", "price", 7, responses::add);
            stage.runFor(30);
            backstage.turn();
            late += responses.size() < sent ? 1 : 0;
            turn(backstage, 5);
        }
        turn(backstage, 500);

        assertThat(late).isPositive();
        assertThat(responses)
                .hasSize(100)
                .allMatch(response -> response instanceof Answer answer
                        && new String(answer.json(), UTF_8).startsWith("{\"result\":14,"));
        assertThat(stage.count(Counter.ROWS_FETCHED)).isEqualTo(fetched);
    }

    @Test
    void outOfTouchItPausesAndLeavesClientsTheRoomToWait() {
        serve(3, 12);
        var backstage = new DrivenLane(reader.replica().quietRehearsal()::openLane);
        assertThat(reader.replica().quietRehearsal().isUntimely()).isFalse();
        stage.cluster.isolate(node -> node == READER);
        stage.runFor(3_000);
        List<Response> refused = new ArrayList<>();

        for (int key = 0; key < 1_000; key++) {
            backstage.read("prices", "price", key, refused::add);
        }
        turn(backstage, 300);

        assertThat(reader.replica().quietRehearsal().isUntimely()).isTrue();
        assertThat(refused).hasSize(1_000 - 64);
    }

    private void turn(DrivenLane backstage, int millis) {
        for (int left = millis; left > 0; left--) {
            stage.runFor(1);
            backstage.turn();
        }
    }

    private void serve(int everyTenMillis, int seconds) {
        for (int step = 0; step < 100 * seconds; step++) {
            for (int i = 0; i < everyTenMillis; i++) {
                stage.startRead(READER, "prices.price", step);
            }
            stage.runFor(10);
        }
    }
}
