package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.simulator.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The frame from before an outage has every row that was acknowledged, but not the present time. */
class TimeAfterOutageTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "watch", services = {Near.class, Far.class}) class Watch {}
            @Service(name = "near") class Near {
                @Exposed public static long see(Read cx, int unused) { return cx.now().toEpochMilli(); }
                @Exposed public static long relay(Read cx, int unused) { return cx.call(Far::see, 0); }
            }
            @Service(name = "far") class Far {
                public static long see(Read cx, int unused) { return cx.now().toEpochMilli(); }
            }
            """);

    /** The staleness limit, and the error that a group's time may have. */
    private static final long OLDEST_MS = 2_250;

    enum Outage {
        PAUSE,
        RESTART,
        SUSPENSION
    }

    private record Sent(long atMs, Stage.Reply reply) {}

    @ParameterizedTest
    @EnumSource
    void noReadIsToldTheTimeFromBefore(Outage outage) {
        for (int seed = 0; seed < 8; seed++) {
            var topology = new Topology(seed % 2 == 0 ? 1 : 3, seed < 2 ? 1 : 3).withReadersApart(seed / 4);
            var stage = new Stage(JAR, topology, Limits.DEFAULTS, 256 << 20, seed);
            List<Machine> machines = stage.cluster.machines();
            stage.runFor(3_000 + 31 * seed);
            machines.forEach(
                    switch (outage) {
                        case PAUSE -> Machine::pause;
                        case RESTART -> Machine::kill;
                        case SUSPENSION -> machine -> machine.suspend(false, () -> {});
                    });
            stage.runFor(15_000);
            machines.forEach(outage == Outage.RESTART ? Machine::start : Machine::resume);

            List<Sent> reads = new ArrayList<>();
            for (int i = 0; i < 400; i++) {
                for (Machine machine : machines) {
                    reads.add(new Sent(
                            machine.clocks().trueWallMicros() / 1000,
                            stage.startRead(machine.node(), i % 2 == 0 ? "near.see" : "near.relay", 0)));
                }
                stage.runFor(10);
            }
            stage.runFor(2_000);

            assertThat(reads)
                    .as("seed %d", seed)
                    .filteredOn(read -> read.reply().code().equals("ok"))
                    .map(read -> read.atMs() - read.reply().result().asLong())
                    .isNotEmpty()
                    .filteredOn(ageMs -> ageMs > OLDEST_MS)
                    .isEmpty();
            assertThat(stage.read(0, "near.relay", 0, Consistency.FRESH, false).code())
                    .isEqualTo("ok");
        }
    }
}
