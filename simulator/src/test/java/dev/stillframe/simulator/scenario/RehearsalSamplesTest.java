package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.reads.read.Samples;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.simulator.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

/** Where a starting reader gets reads to rehearse, how long those are kept, and when it is ready. */
class RehearsalSamplesTest {
    private static final int STAND_IN = 0;
    private static final String FILE = "samples";
    private static final byte[] JAR = timesOf(2);

    private final List<Request> played = new ArrayList<>();
    private final List<LongConsumer> ends = new ArrayList<>();
    private LongSupplier enough = () -> -1;
    private Stage stage;
    private Machine reader;

    private static byte[] timesOf(int factor) {
        return TestJars.compile("""
                @Application(name = "shop", services = {Prices.class}) class Shop {}

                @Service(name = "prices") class Prices {
                    @Exposed public static int price(Read cx, int key) { return %d * key; }
                }
                """.formatted(factor));
    }

    @Test
    void aReaderRehearsesWhatTheStandInsHaveTurnedAwayAndIsReadyOnlyThen() {
        stage = new Stage(JAR, new Topology(4, 3).withReadersApart(12), Limits.DEFAULTS, 1 << 30, 1);
        reader = stage.cluster.machine(12);
        stage.cluster.machines().stream()
                .filter(machine -> machine.node() >= reader.node())
                .forEach(Machine::kill);
        for (int key = 0; key < 4_500; key++) {
            stage.startRead(STAND_IN, "prices.price", key);
        }
        stage.runFor(500);

        start();
        stage.runFor(3_000);

        assertThat(played).isNotEmpty().allMatch(read -> read.method().equals("price"));
        assertThat(reader.replica().isReady()).isFalse();

        ends.forEach(end -> end.accept(0));
        stage.runFor(600);
        assertThat(reader.replica().isReady()).isTrue();
    }

    @Test
    void afterEveryNodeHasLostItsPowerAReaderRehearsesItsOwnSampleForOnlyAsLongAsItMust() {
        saveASample();
        stage.cluster.machines().forEach(Machine::cutPower);
        stage.cluster.machines().stream().filter(other -> other != reader).forEach(Machine::start);
        start();
        stage.cluster.await("the rehearsal", () -> !played.isEmpty());
        stage.runFor(9_000);

        assertThat(reader.replica().isReady()).isFalse();
        assertThat(enough.getAsLong()).as("the rate that it was getting").isBetween(450L, 550L);
        stage.runFor(1_100);
        assertThat(reader.replica().isReady()).isTrue();
    }

    @Test
    void aDeploymentDeletesTheSampleSinceItMayEraseData() {
        saveASample();
        stage.cluster.deploy(timesOf(3), 1);
        serve(reader, 1, 500);
        assertThat(reader.drive().disk().list()).doesNotContain(FILE);

        assertOnlyLaterReadsAreKept();
    }

    @Test
    void aReaderThatMissedADeploymentDeletesItsSampleUnused() {
        saveASample();
        reader.kill();
        stage.cluster.deploy(timesOf(3), 1);
        start();
        stage.cluster.awaitReady();
        stage.runFor(100);

        assertThat(played).isEmpty();
        assertThat(reader.drive().disk().list()).doesNotContain(FILE);
    }

    @Test
    void noReadIsKeptForOverTenMinutes() {
        saveASample();
        stage.runFor(310_000);
        assertThat(reader.drive().disk().list()).doesNotContain(FILE);

        assertOnlyLaterReadsAreKept();
    }

    private void assertOnlyLaterReadsAreKept() {
        serve(reader, 7, 21_000);
        reader.kill();
        start();
        stage.cluster.await("the rehearsal", () -> !played.isEmpty());
        assertThat(played).allMatch(read -> read.argument()[0] == '7');
    }

    @Test
    void aDamagedSampleIsDeletedUnused() {
        saveASample();
        reader.kill();
        reader.drive().diskToDamage().corrupt(new SplittableRandom(1));
        start();
        stage.cluster.awaitReady();

        assertThat(played).isEmpty();
        assertThat(reader.drive().disk().list()).doesNotContain(FILE);
    }

    @Test
    void whileAnotherServesAReaderIsReadyOnlyAfterItHasCarriedItsShare() {
        rehearseBesideABusyReader();
        serve(reader, 1, 7_500);
        assertThat(reader.replica().rehearsal().isSettling()).isTrue();
        assertThat(reader.replica().isReady()).isFalse();

        serve(reader, 1, 1_000);
        assertThat(reader.replica().isReady()).isTrue();
    }

    @Test
    void aReaderThatGetsNoCallsUntilItIsReadyDoesNotWaitForThem() {
        rehearseBesideABusyReader();
        stage.runFor(2_100);

        assertThat(reader.replica().isReady()).isTrue();
    }

    @Test
    void aReaderIsReadyAtOnceWhenTheOneThatServedMeanwhileDies() {
        Machine busy = rehearseBesideABusyReader();
        serve(reader, 1, 500);
        busy.kill();
        reader.replica().linkDown(busy.node());
        serve(reader, 1, 200);

        assertThat(reader.replica().isReady()).isTrue();
    }

    @Test
    void aSampleThatComesBeforeTheFirstQuestionIsRehearsed() {
        stage = new Stage(JAR, new Topology(1, 3).withReadersApart(2), Limits.DEFAULTS, 1 << 30, 1);
        reader = stage.cluster.machine(3);
        reader.kill();
        start();
        Request read = Request.read("prices", "price", new byte[] {'1'}, null);
        reader.replica().rehearsal().receive(4, new Samples(List.of(read), List.of(), 500));
        stage.runFor(3_000);

        assertThat(played).containsExactly(read);
    }

    @Test
    void aNodeThatStopsBeingAReaderWhileItHoldsASampleBecomesReady() {
        stage = new Stage(JAR, new Topology(1, 3).withReaders(List.of(2)), Limits.DEFAULTS, 1 << 30, 1);
        reader = stage.cluster.machine(2);
        reader.kill();
        reader.start();
        Request read = Request.read("prices", "price", new byte[] {'1'}, null);
        reader.replica().rehearsal().receive(0, new Samples(List.of(read), List.of(), 500));
        Topology next = NextEpoch.setReader(stage.cluster.topology(), 2, false);
        stage.cluster.begin(next);
        reader.hear(next);
        stage.runFor(5_000);

        assertThat(reader.settings().isReader()).isFalse();
        assertThat(reader.replica().isReady()).isTrue();
    }

    private Machine rehearseBesideABusyReader() {
        stage = new Stage(JAR, new Topology(1, 3).withReadersApart(2), Limits.DEFAULTS, 1 << 30, 1);
        reader = stage.cluster.machine(3);
        Machine busy = stage.cluster.machine(4);
        reader.kill();
        serve(busy, 1, 9_000);
        start();
        stage.runFor(20_000);
        assertThat(reader.replica().rehearsal().isUnderWay()).isTrue();
        ends.forEach(end -> end.accept(600));
        return busy;
    }

    private void saveASample() {
        stage = new Stage(JAR, new Topology(1, 3).withReadersApart(1), Limits.DEFAULTS, 1 << 30, 1);
        reader = stage.cluster.machine(3);
        reader.kill();
        start();
        stage.cluster.awaitReady();
        serve(reader, 1, 11_000);
        assertThat(reader.drive().disk().list()).contains(FILE);
    }

    private void serve(Machine node, int key, long millis) {
        for (long left = millis; left > 0; left -= 10) {
            for (int i = 0; i < 5; i++) {
                stage.startRead(node.node(), "prices.price", key);
            }
            stage.runFor(10);
        }
    }

    private void start() {
        reader.start();
        reader.replica().rehearsal().playWith((reads, rate, done) -> {
            played.addAll(reads);
            enough = rate;
            ends.add(done);
        });
    }
}
