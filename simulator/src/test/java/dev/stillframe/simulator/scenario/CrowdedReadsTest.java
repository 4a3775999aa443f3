package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Bursts at a voter that stands in for the only reader. */
class CrowdedReadsTest {
    private static final int GROUPS = 12;
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Till.class}) class Shop {}
            @Service(name = "till") class Till {
                static final Table<Integer, Integer> ROWS = Table.of("rows", Integer.class, Integer.class);
                @Exposed public static int get(Read cx, int key) { return cx.get(ROWS, key).orElse(1); }
            }
            """);

    @Test
    void p8ABurstOfCheapReadsGetsInByParts() {
        Stage stage = new Stage(JAR, new Topology(GROUPS, 1).withReadersApart(1), Limits.DEFAULTS, 256 << 20, 1);
        stage.runFor(2_000);
        int voter = (stage.cluster.machine(0).replica().status().services().get("till") + 1) % GROUPS;
        stage.cluster.machine(GROUPS).kill();
        stage.runFor(500);

        List<Stage.Reply> burst = IntStream.range(0, 150)
                .mapToObj(row -> stage.startRead(voter, "till.get", row))
                .toList();

        assertThat(burst).map(reply -> stage.await(reply).code()).containsOnly("ok");
    }
}
