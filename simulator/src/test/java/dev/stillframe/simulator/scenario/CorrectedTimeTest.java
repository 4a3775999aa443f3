package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The time at frames that lie between two blocks of a group whose skew is corrected. Another group's updates make those. */
class CorrectedTimeTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "watch", services = {Idle.class, Busy.class}) class Watch {}
            @Service(name = "idle") class Idle {
                @Exposed public static long see(Read cx, int unused) { return cx.now().toEpochMilli(); }
                @Exposed public static long ask(Update cx, int unused) {
                    cx.call(Busy::one, 0);
                    return cx.now().toEpochMilli();
                }
            }
            @Service(name = "busy") class Busy {
                @Exposed public static long touch(Update cx, int unused) { return cx.newId(); }
                public static int one(Read cx, int unused) { return 1; }
            }
            """);

    private Stage stage;
    private int idle;
    private int busy;

    @ParameterizedTest
    @ValueSource(longs = {900_000, 28_800_000_000L})
    void aLeapOfTheStampsShowsInNoRead(long leapMicros) {
        for (int seed = 1; seed <= 8; seed++) {
            begin(seed);
            int leader = stage.cluster.awaitLeader(busy).node();
            stage.cluster.network().add(LinkFault.cut(nodesOf(idle), nodesOf(busy)));
            stage.cluster.machine(3 * busy + (leader + 1) % 3).clocks().gain(leapMicros);
            stage.runFor(200 + 31 * seed);
            stage.cluster.network().heal();

            var timesByFrame = new TreeMap<Long, Long>();
            for (int i = 0; i < 300; i++) {
                Stage.Reply read = stage.read(3 * idle + i % 3, "idle.see", 0);
                assertThat(read.result().asLong()).isBetween(trueMs() - 2_000, trueMs() + 250);
                timesByFrame.put(
                        read.body().get("frame").asLong(), read.result().asLong());
                stage.runFor(1);
            }
            assertThat(List.copyOf(timesByFrame.values())).isSorted();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesALeapOfTheLeadersOwnClocksShowInAnUpdate(boolean wallClockToo) {
        begin(1);
        Machine leader = stage.cluster.awaitLeader(idle);
        for (int leaps = 1; leaps <= 6; leaps++) {
            leader.clocks().gain(600_000);
            leader.clocks().misset(wallClockToo ? leaps * 600_000L : 0);
            for (int i = 0; i < 20; i++) {
                Stage.Reply asked = stage.update(leader.node(), "idle.ask", 0);
                assertThat(asked.result().asLong()).isBetween(trueMs() - 600, trueMs() + 250);
            }
        }
    }

    @Test
    void aSmallStepBackTurnsNoReadBack() {
        begin(1);
        // The idle group then seals each update's frame with a later block.
        stage.cluster.network().add(LinkFault.lag(nodesOf(busy), nodesOf(idle), 30_000));
        long lastMs = 0;
        for (int i = 0; i < 600; i++) {
            missetAll(i / 100 * -800_000L);
            long nowMs = stage.readAfter(touch(), 0, "idle.see", 0).result().asLong();
            assertThat(nowMs).isGreaterThanOrEqualTo(lastMs);
            lastMs = nowMs;
        }
    }

    /** The correction's block is the first after the outage, and has a stamp from before it. */
    @ParameterizedTest
    @ValueSource(longs = {-3_000_000, 3_000_000})
    void anUpdateThatCallsAReadJustAfterAnOutageIsToldThePresent(long errorMicros) {
        for (int seed = 1; seed <= 4; seed++) {
            begin(seed);
            stage.cluster.group(idle).forEach(Machine::kill);
            missetAll(errorMicros);
            stage.runFor(5_000);
            stage.cluster.group(busy).forEach(Machine::kill);
            stage.cluster.machines().forEach(Machine::start);
            long sentMs = trueMs() + errorMicros / 1000;
            Stage.Reply asked = stage.await(stage.startUpdateWithin(5_000, 3 * idle, "idle.ask", 0));

            assertThat(asked.result().asLong()).isBetween(sentMs - 250, trueMs() + errorMicros / 1000 + 250);
        }
    }

    private void begin(long seed) {
        stage = new Stage(JAR, new Topology(2, 3), Limits.DEFAULTS, 256 << 20, seed);
        idle = stage.cluster.machine(0).replica().status().services().get("idle");
        busy = 1 - idle;
        stage.runFor(1_500);
    }

    private Set<Integer> nodesOf(int group) {
        return stage.cluster.nodes(node -> node / 3 == group);
    }

    private void missetAll(long errorMicros) {
        stage.cluster.machines().forEach(machine -> machine.clocks().misset(errorMicros));
    }

    private String touch() {
        return stage.update(3 * busy, "busy.touch", 0).body().get("token").asText();
    }

    private long trueMs() {
        return stage.cluster.machine(0).clocks().trueWallMicros() / 1000;
    }
}
