package dev.stillframe.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import org.junit.jupiter.api.Test;

class RelayedAnswerTest {
    private static final int VOTER = 0;
    private static final int READER = 1;

    @Test
    void anAnswerThatOnlyTheReaderHasRoomForIsOverBudgetAtAVoter() {
        var cluster = new SimulatedCluster(new Topology(1, 1).withReadersApart(1), Limits.DEFAULTS, 256 << 20, 1);
        cluster.machine(READER).setHeap(2L << 30);
        cluster.machines().forEach(Machine::start);
        cluster.awaitReady();
        cluster.deploy(TestJars.compile("""
                @Application(name = "report", services = Reports.class) class Report {}
                record Line(boolean shippedFromTheNearestWarehouseAndPaidInFullBeforeShippingAndNotReturnedSince) {}
                @Service(name = "reports") class Reports {
                    @Exposed public static List<Line> all(Read cx, int count) { return Collections.nCopies(count, new Line(false)); }
                }
                """), 1);
        cluster.timeline().runFor(2_000_000);
        var all = new Request(
                false,
                "reports",
                "all",
                "400000".getBytes(UTF_8),
                null,
                5_000,
                Consistency.FRAME,
                null,
                false,
                false,
                "ada",
                false);

        assertThat(cluster.call(READER, all) instanceof Answer).isTrue();
        assertThat(cluster.call(VOTER, all) instanceof Failure failure ? failure.code() : null)
                .isEqualTo(Code.OVER_BUDGET);
    }
}
