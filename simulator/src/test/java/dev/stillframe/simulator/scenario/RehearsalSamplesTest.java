package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.simulator.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Four groups of three, whose readers are all down. One comes back while a voter stands in for them. */
class RehearsalSamplesTest {
    private static final int STAND_IN = 0;
    private static final int READER = 12;

    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Prices.class}) class Shop {}

            @Service(name = "prices") class Prices {
                @Exposed public static int price(Read cx, int key) { return 2 * key; }
            }
            """);

    @Test
    void aReaderRehearsesWhatTheStandInsHaveTurnedAwayAndIsReadyOnlyThen() {
        var stage = new Stage(JAR, new Topology(4, 3).withReadersApart(12), Limits.DEFAULTS, 1 << 30, 1);
        Machine reader = stage.cluster.machine(READER);
        stage.cluster.machines().stream()
                .filter(machine -> machine.node() >= READER)
                .forEach(Machine::kill);
        for (int key = 0; key < 4_500; key++) {
            stage.startRead(STAND_IN, "prices.price", key);
        }
        stage.runFor(500);

        List<Request> played = new ArrayList<>();
        List<Runnable> ends = new ArrayList<>();
        reader.start();
        reader.replica().rehearsal().playWith((reads, done) -> {
            played.addAll(reads);
            ends.add(done);
        });
        stage.runFor(3_000);

        assertThat(played).isNotEmpty().allMatch(read -> read.method().equals("price"));
        assertThat(reader.replica().isReady()).isFalse();

        ends.forEach(Runnable::run);
        stage.runFor(600);
        assertThat(reader.replica().isReady()).isTrue();
    }
}
