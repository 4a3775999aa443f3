package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedArchive;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A continuous backup's moments are real frames, and it holds no replica's log back. */
class MomentsTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "demo", services = Books.class) class Demo {}
            record Line(@ShardKey int key, int amount) {}
            @Service(name = "books", shards = 2) class Books {
                static final Table<Integer, Integer> SUMS = Table.of("sums", Integer.class, Integer.class).shardedByKey();
                static final Table<Integer, String> TEXTS = Table.of("texts", Integer.class, String.class).shardedByKey();
                @Exposed @Atomic public static void book(Update cx, @ShardKey int key) {
                    add(cx, new Line(key, 100));
                    cx.update(Books::add, new Line(key + 10_000, 10));
                    cx.send(Books::add, new Line(key + 20_000, 1));
                }
                public static void add(Update cx, Line line) { cx.put(SUMS, line.key(), cx.get(SUMS, line.key()).orElse(0) + line.amount()); }
                @Exposed public static int sum(Read cx, @ShardKey int key) { return cx.get(SUMS, key).orElse(0); }
                @Exposed public static void fill(Update cx, Line line) { cx.put(TEXTS, line.key(), "x".repeat(200_000) + line.amount()); }
            }
            """);

    @Test
    void eachMomentHoldsExactlyTheUpdatesOfItsFrame() {
        for (int seed = 1; seed <= 2; seed++) {
            var old = new Stage(JAR, new Topology(2, 3), Limits.DEFAULTS, 256 << 20, seed);
            var archive = new SimulatedArchive(old.cluster, seed);
            List<Stage.Reply> bookings = new ArrayList<>();
            List<Long> moments = new ArrayList<>();
            for (int step = 0; step < 12; step++) {
                disturb(old, step, seed % 2);
                for (int i = 0; i < 4; i++) {
                    bookings.add(old.startUpdate(i, "books.book", bookings.size(), "booking " + bookings.size()));
                    old.runFor(7);
                }
                moments.add(archive.save());
            }
            old.runFor(5_000);
            List<Long> frames = new ArrayList<>();
            for (int key = 0; key < bookings.size(); key++) {
                frames.add(old.await(old.startUpdate(0, "books.book", key, "booking " + key))
                        .body()
                        .get("frame")
                        .asLong());
            }
            moments.forEach(moment -> assertHolds(new Stage(archive.restore(moment)), moment, frames));
        }
    }

    private static void disturb(Stage stage, int step, int group) {
        switch (step) {
            case 1 -> stage.cluster.administer(0, 0, new Command.ReshardService("books", 4), _ -> {});
            // It outlasts the window of snapshots, so the blocks must come from the log.
            case 5 -> {
                Machine leader = stage.cluster.awaitLeader(group);
                leader.cutPower();
                leader.start();
                stage.runFor(15_000);
            }
            case 7 -> stage.cluster.administer(0, 0, new Command.MoveShard("books-0", 1), _ -> {});
            case 10 -> {
                Machine leader = stage.cluster.awaitLeader(1 - group);
                leader.kill();
                leader.start();
            }
            default -> {}
        }
    }

    private static void assertHolds(Stage restored, long moment, List<Long> frames) {
        restored.runFor(3_000);
        for (int key = 0; key < frames.size(); key++) {
            int sum = Stream.of(key, key + 10_000, key + 20_000)
                    .mapToInt(row -> restored.read(0, "books.sum", row).result().asInt())
                    .sum();
            assertThat(sum).as("booking %d at frame %d", key, moment).isEqualTo(frames.get(key) <= moment ? 111 : 0);
        }
    }

    @Test
    void aBackupThatStallsFindsAGap() {
        var stage = new Stage(JAR, new Topology(1, 1), Limits.DEFAULTS, 256 << 20, 1);
        var archive = new SimulatedArchive(stage.cluster, 1);
        for (int n = 0; n < 400; n++) {
            assertThat(stage.update(0, "books.fill", "{\"key\":1,\"amount\":" + n + "}")
                            .code())
                    .isEqualTo("ok");
        }
        assertThatThrownBy(archive::save).hasMessageContaining("DROPPED");
    }
}
