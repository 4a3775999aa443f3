package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Clocks that no running peer can correct in time: a new group's, and that of a sole replica behind slow links. */
class StrayClockTest {
    private static final long HOUR_MICROS = 3_600_000_000L;
    private static final long TOLERANCE_MS = 600;
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "watch", services = Desk.class) class Watch {}
            @Service(name = "desk") class Desk {
                static final Table<Integer, Integer> RUNG = Table.of("rung", Integer.class, Integer.class);
                @Exposed public static long see(Read cx, int unused) { return cx.now().toEpochMilli(); }
                @Exposed public static long touch(Update cx, int unused) { return cx.now().toEpochMilli(); }
                @Exposed public static void set(Update cx, int unused) { cx.sendAt(cx.now().plusSeconds(3600), Desk::ring, 0); }
                public static void ring(Update cx, int id) { cx.put(RUNG, id, 1); }
                @Exposed public static boolean rang(Read cx, int id) { return cx.get(RUNG, id).isPresent(); }
            }
            """);

    @Test
    void aNewGroupsWrongClockMovesNeitherTheTimeNorTheStamps() {
        for (int replicas : List.of(1, 3)) {
            for (int wrong = 0; wrong < replicas; wrong++) {
                var stage = new Stage(JAR, new Topology(2, replicas), Limits.DEFAULTS, 64 << 20, 1);
                SimulatedCluster cluster = stage.cluster;
                long frame = stage.update(0, "desk.set", 0).body().get("frame").asLong();
                cluster.foundGroupsFrom(cluster.machine(0));
                List<Machine> added = cluster.begin(NextEpoch.addGroups(cluster.topology(), 1));
                cluster.isolate(node -> node >= 2 * replicas);
                added.get(wrong).clocks().misset(8 * HOUR_MICROS);
                added.forEach(Machine::start);
                cluster.awaitLeader(2);
                stage.runFor(1_000);

                cluster.network().heal();
                cluster.machines().forEach(machine -> machine.hear(cluster.topology()));
                for (int i = 0; i < 300; i++) {
                    assertRight(stage, stage.read(0, "desk.see", 0, Consistency.FRESH, false));
                }

                Stage.Reply last = stage.update(0, "desk.touch", 0);
                assertRight(stage, last);
                assertThat(stage.read(0, "desk.rang", 0).outcome()).isEqualTo("false");
                assertThat(last.body().get("frame").asLong()).isLessThan(frame + HOUR_MICROS);
            }
        }
    }

    @Test
    void slowAnswersDoNotVouchForASoleReplicasMonotonicClock() {
        var stage = new Stage(JAR, new Topology(4, 1), Limits.DEFAULTS, 64 << 20, 1);
        stage.cluster.network().add(LinkFault.lag(Set.of(0), Set.of(1, 2, 3), 300_000));
        stage.runFor(1_500);

        for (int i = 0; i < 40; i++) {
            stage.cluster.machine(0).clocks().gain(100_000);
            stage.runFor(100);
            assertThat(stage.cluster.machine(0).replica().certifiedTimeMicros() / 1000)
                    .isLessThan(trueMs(stage) + TOLERANCE_MS);
        }
    }

    @Test
    void aSoleReplicaThatHearsTheOthersDoesNotFollowItsWallClockBack() {
        var stage = new Stage(JAR, new Topology(3, 1), Limits.DEFAULTS, 64 << 20, 1);

        stage.cluster.machine(0).clocks().misset(-1_500_000);

        for (int i = 0; i < 100; i++) {
            assertRight(stage, stage.update(0, "desk.touch", 0));
        }
    }

    private static void assertRight(Stage stage, Stage.Reply time) {
        assertThat(time.result().asLong()).isCloseTo(trueMs(stage), within(TOLERANCE_MS));
    }

    private static long trueMs(Stage stage) {
        return stage.cluster.machine(0).clocks().trueWallMicros() / 1000;
    }
}
