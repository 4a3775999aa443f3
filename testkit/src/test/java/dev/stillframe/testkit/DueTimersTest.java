package dev.stillframe.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.api.Application;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Read;
import dev.stillframe.api.Service;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Timers that are due as soon as they are set. */
class DueTimersTest {
    @Application(
            name = "demo",
            services = {Relay.class, Echo.class})
    static final class Demo {}

    record Lap(int left, long pauseMs) {}

    @Service(name = "relay")
    static final class Relay {
        static final Table<Integer, String> NOTES = Table.of("notes", Integer.class, String.class);

        @Exposed
        public static void run(Update cx, Lap lap) {
            note(cx, ".");
            if (lap.left() > 1) {
                cx.sendAt(cx.now().plusMillis(lap.pauseMs()), Echo::back, new Lap(lap.left() - 1, lap.pauseMs()));
            }
        }

        @Exposed
        public static void plan(Update cx, List<Instant> times) {
            times.forEach(time -> cx.sendAt(time, Relay::note, "" + times.indexOf(time)));
        }

        public static void note(Update cx, String text) {
            cx.put(NOTES, 0, cx.get(NOTES, 0).orElse("") + text);
        }

        @Exposed
        public static String notes(Read cx) {
            return cx.get(NOTES, 0).orElse("");
        }
    }

    @Service(name = "echo")
    static final class Echo {
        public static void back(Update cx, Lap lap) {
            cx.sendAt(cx.now().plusMillis(lap.pauseMs()), Relay::run, lap);
        }
    }

    @Test
    void settlingWaitsForAWholeChain() {
        for (long pauseMs : List.of(-60_000L, 0L)) {
            for (int seed = 1; seed <= 8; seed++) {
                var cluster = TestCluster.builder(Demo.class).seed(seed).start();
                cluster.update(Relay::run, new Lap(20, pauseMs));
                cluster.settle();
                assertThat(cluster.read(Relay::notes))
                        .as("seed %d, %d ms", seed, pauseMs)
                        .hasSize(20);
            }
        }
    }

    @Test
    void butNotForTimersThatAreYetToFallDue() {
        var cluster = TestCluster.builder(Demo.class).start();
        cluster.update(Relay::run, new Lap(20, 1_000));
        cluster.settle();
        assertThat(cluster.read(Relay::notes)).hasSize(1);
    }

    @Test
    void thoseBefore1970RunInTheOrderOfTheirTimes() {
        var cluster = TestCluster.builder(Demo.class).start();
        cluster.update(
                Relay::plan,
                List.of(
                        Instant.ofEpochMilli(1),
                        Instant.EPOCH,
                        Instant.EPOCH.minusNanos(1_000),
                        Instant.ofEpochMilli(-5_100),
                        Instant.MIN));
        cluster.settle();
        assertThat(cluster.read(Relay::notes)).isEqualTo("43210");
    }

    @Test
    void thoseBefore1970AreNotOrderedByTheirFractionsOfASecond() {
        var cluster = TestCluster.builder(Demo.class).start();
        cluster.update(
                Relay::plan,
                List.of(
                        Instant.ofEpochMilli(-5_100),
                        Instant.ofEpochMilli(-900),
                        Instant.EPOCH,
                        Instant.ofEpochMilli(1)));
        cluster.settle();
        assertThat(cluster.read(Relay::notes)).isEqualTo("0123");
    }
}
