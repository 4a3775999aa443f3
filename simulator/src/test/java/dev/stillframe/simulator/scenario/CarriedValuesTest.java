package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;

/** Answers, replies and jars go through blocks without staying in the rows, and take memory on their way. */
class CarriedValuesTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Front.class, Back.class}) class Shop {}
            @Service(name = "front") class Front {
                @Exposed public static int gather(Update cx, int times) {
                    return cx.askEach(Back::text, Collections.nCopies(times, 100_000)).get().size();
                }
                @Exposed public static int collect(Update cx, int times) {
                    List<Integer> lengths = new ArrayList<>();
                    for (int i = 0; i < times; i++) { lengths.add(100_000 + i); }
                    return cx.askEach(Back::text, lengths).get().size();
                }
                @Exposed public static String talk(Update cx, int length) { return "x".repeat(length); }
            }
            @Service(name = "back") class Back {
                public static String text(Read cx, int length) { return "x".repeat(length); }
            }
            """);

    private final Stage stage = new Stage(JAR, 1, Limits.DEFAULTS, 64 << 20, 1);
    private final Machine leader = stage.cluster.awaitLeader(0);

    @Test
    void blocksThatAwaitTheirReproductionHoldFewAnswers() {
        slowFollowers();
        List<Stage.Reply> replies = start(30, "front.gather", 20);
        long most = 0;
        for (int i = 0; i < 20; i++) {
            stage.runFor(20);
            most = Math.max(most, HeldArrays.bytesOf(leader));
        }

        assertThat(most).isBetween(2L << 20, 20L << 20);
        assertThat(replies).map(reply -> stage.await(reply).code()).contains("ok");
    }

    @Test
    void longRepliesTakeTurnsOrAreRefused() {
        slowFollowers();
        List<Stage.Reply> replies = start(8, "front.talk", 2_000_000);

        assertThat(replies)
                .filteredOn(reply -> !stage.await(reply).code().equals("ok"))
                .hasSizeBetween(1, 7)
                .allMatch(reply -> reply.message().contains("no memory for so long a reply"));
        assertThat(stage.update(leader.node(), "front.talk", 2_000_000).code()).isEqualTo("ok");
    }

    @Test
    void whatTheLogAndTheSnapshotsStillHoldOfEarlierRepliesCounts() {
        List<String> codes = Stream.generate(() ->
                        stage.update(leader.node(), "front.talk", 2_000_000).code())
                .limit(10)
                .toList();

        assertThat(codes).startsWith("ok").contains("overloaded");
        assertThat(leader.replica().status().gauges().get("state_bytes")).isLessThan(20L << 20);
    }

    @Test
    void answersThatArriveWhileACutRunsAreBoundedToo() {
        leader.processor().slowJobsBy(100_000);
        // A cut begins as soon as the one that started the reads has ended, and their answers come meanwhile.
        List<Stage.Reply> replies = start(60, "front.collect", 20);
        long most = 0;
        for (int i = 0; i < 30; i++) {
            stage.runFor(20);
            most = Math.max(most, HeldArrays.bytesOf(leader));
        }

        assertThat(most).isBetween(2L << 20, 24L << 20);
        assertThat(replies).map(reply -> stage.await(reply).code()).contains("overloaded");
    }

    @Test
    void aJarWhoseCopiesDoNotFitIsRefusedAndASmallerOneIsNot() throws IOException {
        byte[] large = paddedBy(6 << 20);

        assertThatThrownBy(() -> stage.cluster.deploy(large, 1)).hasMessageContaining("no memory now to pass on a jar");
        stage.cluster.deploy(paddedBy(1 << 20), 1);
        assertThat(stage.update(0, "front.talk", 1).outcome()).isEqualTo("'x'");
    }

    private void slowFollowers() {
        Set<Integer> followers = stage.cluster.nodes(node -> node != leader.node());
        stage.cluster.network().add(LinkFault.lag(followers, Set.of(leader.node()), 50_000));
    }

    private List<Stage.Reply> start(int count, String call, int argument) {
        return Stream.generate(() -> stage.startUpdate(leader.node(), call, argument, null))
                .limit(count)
                .toList();
    }

    private static byte[] paddedBy(int bytes) throws IOException {
        var jar = new ByteArrayOutputStream();
        try (var in = new ZipInputStream(new ByteArrayInputStream(JAR));
                var out = new ZipOutputStream(jar)) {
            for (ZipEntry entry = in.getNextEntry(); entry != null; entry = in.getNextEntry()) {
                out.putNextEntry(fixedEntry(entry.getName()));
                in.transferTo(out);
            }
            byte[] noise = new byte[bytes];
            new SplittableRandom(1).nextBytes(noise);
            out.putNextEntry(fixedEntry("library.bin"));
            out.write(noise);
        }
        return jar.toByteArray();
    }

    private static ZipEntry fixedEntry(String name) {
        var entry = new ZipEntry(name);
        entry.setTime(0);
        return entry;
    }
}
