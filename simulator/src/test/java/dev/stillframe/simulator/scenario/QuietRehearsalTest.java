package dev.stillframe.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.reads.read.Intake;
import dev.stillframe.core.reads.read.Lane;
import dev.stillframe.core.reads.read.LaneThread;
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
    private Lane lane;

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
        Intake backstage = reader.replica().quietRehearsal().openLane(this::drive);
        List<Response> responses = new ArrayList<>();

        backstage.submit(Request.read("prices", "sum", "10".getBytes(UTF_8), null), responses::add);
        backstage.submit(Request.read("prices", "sum", "1500000".getBytes(UTF_8), null), responses::add);
        turn(50);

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
        Intake backstage = reader.replica().quietRehearsal().openLane(this::drive);
        long fetched = stage.count(Counter.ROWS_FETCHED);
        List<Response> responses = new ArrayList<>();
        int late = 0;

        for (int sent = 1; sent <= 100; sent++) {
            backstage.submit(Request.read("prices", "price", "7".getBytes(UTF_8), null), responses::add);
            stage.runFor(30);
            var _ = lane.turn();
            late += responses.size() < sent ? 1 : 0;
            turn(5);
        }
        turn(500);

        assertThat(late).isPositive();
        assertThat(responses)
                .hasSize(100)
                .allMatch(response -> response instanceof Answer answer
                        && new String(answer.json(), UTF_8).startsWith("{\"result\":14,"));
        assertThat(stage.count(Counter.ROWS_FETCHED)).isEqualTo(fetched);
    }

    private void turn(int millis) {
        for (int left = millis; left > 0; left--) {
            stage.runFor(1);
            var _ = lane.turn();
        }
    }

    private LaneThread drive(Lane opened) {
        lane = opened;
        return new LaneThread() {
            @Override
            public void start() {}

            @Override
            public void wake() {}

            @Override
            public long cpuMicros() {
                return 0;
            }

            @Override
            public void abandon() {}
        };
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
