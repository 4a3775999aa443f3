package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.Machine;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Readers that stay up while a group's history goes back. */
class ForcedElectionReadersTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Counts.class}) class Shop {}
            @Service(name = "counts") class Counts {
                static final Table<Boolean, Integer> N = Table.of("n", Boolean.class, Integer.class);
                @Exposed public static int add(Update cx) { int n = cx.get(N, true).orElse(0) + 1; cx.put(N, true, n); return n; }
                @Exposed public static int get(Read cx) { return cx.get(N, true).orElse(0); }
            }
            """);

    /** Of several readers, one relays the blocks to the others. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void theyFollowTheNewHistoryWhileItIsLowerThanTheLostOne(int readers) {
        var stage = new Stage(JAR, new Topology(2, 3).withReadersApart(readers), Limits.DEFAULTS, 256 << 20, 1)
                .consentingToLosses();
        stage.update(3, "counts.add", "{}").result();
        stage.runFor(1_500);
        stage.cluster.machine(0).kill();
        stage.runFor(1_500);
        for (int block = 0; block < 600; block++) {
            stage.update(3, "counts.add", "{}").result();
        }
        for (Machine lost : stage.cluster.group(0).subList(1, 3)) {
            lost.kill();
            lost.drive().insert(new MemoryDisk());
        }
        stage.cluster.group(0).forEach(Machine::start);
        stage.runFor(8_000);

        assertThat(stage.update(3, "counts.add", "{}").outcome()).isEqualTo("2");
        assertThat(stage.warnings()).isEmpty();
        long restarts = stage.count(Counter.FEED_RESTARTS);
        for (int reader : stage.cluster.topology().readers()) {
            assertThat(stage.cluster.machine(reader).replica().isReady()).isTrue();
            assertThat(stage.repeat(reader, "counts.get", "{}", "2")).isPositive();
        }
        assertThat(stage.count(Counter.FEED_RESTARTS)).isEqualTo(restarts);
    }
}
