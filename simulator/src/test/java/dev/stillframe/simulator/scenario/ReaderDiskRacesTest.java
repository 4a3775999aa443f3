package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.ScratchQuirks;
import dev.stillframe.simulator.ScratchQuirks.Fault;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Rows change, leave a reader's memory and come back, while reads wait for its slow disk. Each answer is held to its own version. */
class ReaderDiskRacesTest {
    private static final int READER = 1;
    private static final int ROWS = 400;
    private static final int SPAN = 40;
    private static final ScratchQuirks TINY = new ScratchQuirks(1 << 30, 1024, 12 << 10, 0);

    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "sheet", services = Cells.class) class Sheet {}

            @Service(name = "cells") class Cells {
                static final Table<Integer, String> CELLS = Table.of("cells", Integer.class, String.class);
                static final Table<Integer, Integer> VERSION = Table.of("version", Integer.class, Integer.class);

                public record Change(int from, int to, int length) {}

                public record Seen(int version, int got, int scanned) {}

                @Exposed public static void set(Update cx, Change change) {
                    cx.put(VERSION, 0, cx.get(VERSION, 0).orElse(0) + 1);
                    for (int key = change.from(); key < change.to(); key++) {
                        if (change.length() == 0) { cx.delete(CELLS, key); } else { cx.put(CELLS, key, "x".repeat(change.length())); }
                    }
                }

                @Exposed public static Seen look(Read cx, int from) {
                    int got = 0;
                    for (int key = from; key < from + 40; key += 8) { got += lengthOf(cx.get(CELLS, key).orElse("")); }
                    int scanned = 0;
                    for (var row : cx.scan(CELLS, from, from + (from % 4 == 0 ? 40 : 0), 40)) { scanned += lengthOf(row.value()); }
                    return new Seen(cx.get(VERSION, 0).orElse(0), got, scanned);
                }

                static int lengthOf(String text) { return text.equals("x".repeat(text.length())) ? text.length() : -1; }
            }
            """);

    private record Look(int from, Stage.Reply reply) {}

    private final Stage stage = new Stage(
            JAR,
            new Topology(1, 1).withReadersApart(1),
            Limits.DEFAULTS.with(Limit.SNAPSHOT_WINDOW_MS, 400),
            256 << 20,
            1);
    private final Machine reader = stage.cluster.machine(READER);
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<int[]> lengthsByVersion = new ArrayList<>(List.of(new int[ROWS + SPAN]));
    private final List<Look> looks = new ArrayList<>();

    @Test
    void onASoundDiskEveryAnswerIsRightAndNoTableIsLost() {
        start();
        for (int spell = 0; spell < 10; spell++) {
            play(150);
            // Leaves that have just been emptied go to disk, and then lie still until they would have been removed.
            set(spell * SPAN, (spell + 1) * SPAN, 0);
            stage.runFor(20);
            stage.cluster.setScratchQuirks(new ScratchQuirks(TINY.roomBytes(), TINY.blockBytes(), 0, 0));
            stage.runFor(1_000);
            stage.cluster.setScratchQuirks(TINY);
        }

        assertThat(stage.count(Counter.STORE_DISK_READS)).isGreaterThan(1_000);
        assertThat(stage.count(Counter.STORE_DISK_FAILURES)).isZero();
    }

    @Test
    void onAFailingDiskEveryAnswerIsRight() {
        long failures = 0;
        for (int life = 0; life < 4; life++) {
            start();
            play(100);
            stage.cluster.setScratchQuirks(TINY.failing(1, life % 2 == 0 ? Fault.LOSS : Fault.FLIPPED_BIT));
            play(100);
            failures += stage.count(Counter.STORE_DISK_FAILURES);
        }

        assertThat(failures).isGreaterThanOrEqualTo(4);
    }

    private void start() {
        stage.cluster.setScratchQuirks(TINY);
        set(0, ROWS, 60);
        reader.kill();
        reader.drive().repair();
        reader.start();
        stage.cluster.awaitReady();
        reader.drive().slowBy(60_000);
    }

    private void play(int updates) {
        for (int update = 0; update < updates; update++) {
            int from = random.nextInt(ROWS);
            int to = Math.min(ROWS, from + (random.nextInt(10) == 0 ? SPAN : 1));
            set(from, to, random.nextInt(4) == 0 ? 0 : 1 + random.nextInt(99));
            for (int look = 0; look < 4; look++) {
                int key = look == 0 ? from : random.nextInt(ROWS);
                looks.add(new Look(key, stage.startRead(READER, "cells.look", key)));
            }
        }
        looks.forEach(this::check);
        looks.clear();
    }

    private void set(int from, int to, int length) {
        int[] lengths = lengthsByVersion.getLast().clone();
        Arrays.fill(lengths, from, to, length);
        lengthsByVersion.add(lengths);
        String change = "{'from':%s,'to':%s,'length':%s}".formatted(from, to, length);
        stage.await(stage.startUpdate(0, "cells.set", change, null)).result();
    }

    private void check(Look look) {
        JsonNode seen = stage.await(look.reply()).result();
        int[] lengths = lengthsByVersion.get(seen.get("version").asInt());
        int from = look.from();

        assertThat(seen.get("got").asInt())
                .isEqualTo(IntStream.range(0, SPAN / 8)
                        .map(i -> lengths[from + 8 * i])
                        .sum());
        assertThat(seen.get("scanned").asInt())
                .isEqualTo(IntStream.range(0, from % 4 == 0 ? SPAN : 0)
                        .map(i -> lengths[from + i])
                        .sum());
    }
}
