package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.simulator.scenario.Stage.Reply;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Calls that each keep to their budget must not, together, take a node's time or memory from the others. */
class GreedyCallsTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Front.class, Back.class}) class Shop {}
            @Service(name = "front") class Front {
                @Exposed public static int spin(Read cx, int rounds) {
                    for (int i = 0; i < rounds; i++) {}
                    return rounds;
                }
                @Exposed public static int hoard(Read cx, int bytes) {
                    return new byte[bytes].length + cx.call(Back::wide, 0).length();
                }
                @Exposed public static int measure(Read cx, String text) {
                    return text.length() + cx.call(Back::wide, 0).length();
                }
                @Exposed public static int take(Update cx, String text) { return text.length(); }
                @Exposed public static int record(Update cx, int length) { return cx.call(Back::wide, length).length(); }
            }
            @Service(name = "back") class Back {
                public static String wide(Read cx, int length) { return "x".repeat(length); }
            }
            """;

    private static final byte[] JAR = TestJars.compile(SOURCE);

    private final Stage stage = new Stage(JAR, 2, Limits.DEFAULTS, 64 << 20, 1);

    @Test
    void aShortReadOvertakesLongOnes() {
        List<Reply> spins = flood(100, _ -> stage.startRead(0, "front.spin", Integer.MAX_VALUE));

        assertThat(stage.read(0, "front.spin", 1).outcome()).isEqualTo("1");
        assertThat(spins).anyMatch(spin -> !spin.hasCome());
        assertThat(codesOf(spins)).containsOnly("over_budget", "overloaded");
        assertThat(stage.read(0, "front.spin", 1_000_000).outcome()).isEqualTo("1000000");
    }

    @Test
    void readsShareOneBoundOnMemory() {
        List<Reply> hoards = flood(20, _ -> stage.startRead(0, "front.hoard", 4_000_000));

        assertThat(stage.read(0, "front.hoard", 1_000).outcome()).isEqualTo("1000");
        assertThat(codesOf(hoards)).containsOnly("ok", "overloaded");
        assertThat(stage.read(0, "front.hoard", 12_000_000).outcome()).isEqualTo("12000000");
    }

    @Test
    void aReadThatWouldNotFitEvenAloneIsNotWorthRetrying() {
        Reply alone = stage.read(0, "front.hoard", 20_000_000);

        assertThat(alone.code()).isEqualTo("over_budget");
        assertThat(alone.message()).contains("16 MiB", "larger heap");
    }

    @Test
    void aReadThatStartsAgainOnOtherCodeIsNotChargedForItsFirstTry() {
        stage.upgradeAllBut(1, TestJars.compile(SOURCE + "class Unused {}"));

        assertThat(stage.read(0, "front.hoard", 12_000_000).outcome()).isEqualTo("12000000");
        assertThat(stage.read(0, "front.hoard", 20_000_000).code()).isEqualTo("over_budget");
    }

    @Test
    void largeArgumentsAreTakenAFewAtATime() {
        String text = "'" + "x".repeat(400_000) + "'";
        List<Reply> large = flood(10, _ -> stage.startRead(0, "front.measure", text));

        assertThat(stage.read(0, "front.measure", "'x'").outcome()).isEqualTo("1");
        assertThat(codesOf(large)).containsOnly("ok", "overloaded");
        assertThat(stage.read(0, "front.measure", text).outcome()).isEqualTo("400000");
    }

    @Test
    void aLeaderHoldsOnlySoManyAnswersForItsUpdates() {
        List<Reply> large = flood(30, node -> stage.startUpdate(node % 6, "front.record", 400_000, null));

        assertThat(codesOf(large)).containsOnly("ok", "overloaded");
        assertThat(stage.update(0, "front.record", 400_000).outcome()).isEqualTo("400000");
        stage.assertUnharmed();
    }

    @Test
    void aSmallUpdateIsTakenWhileLargeOnesAreRefused() {
        String text = "'" + "x".repeat(400_000) + "'";
        List<Reply> large = flood(30, _ -> stage.startUpdate(0, "front.take", text, null));
        while (large.stream().noneMatch(Reply::hasCome)) {
            stage.runFor(1);
        }

        assertThat(stage.update(0, "front.take", "'x'").outcome()).isEqualTo("1");
        assertThat(codesOf(large)).containsOnly("ok", "overloaded");
    }

    private static List<Reply> flood(int count, IntFunction<Reply> start) {
        return IntStream.range(0, count).mapToObj(start).toList();
    }

    private List<String> codesOf(List<Reply> replies) {
        return replies.stream().map(reply -> stage.await(reply).code()).toList();
    }
}
