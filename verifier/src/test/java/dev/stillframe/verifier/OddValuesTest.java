package dev.stillframe.verifier;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Results that JSON libraries are apt to alter or refuse. */
class OddValuesTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "odd", services = Odd.class) class OddApp {}

            record Hour(int visitorsWhoCameFromASearchEngineAndThenPlacedTheirFirstOrderWithinTheSameHour) {}

            sealed interface Lot {}
            record Auction(Optional<Map<String, Integer>> bids, Map<Hour, List<BigDecimal>> prices, double rate, int lots) implements Lot {}

            @Service(name = "odd") class Odd {
                @Exposed public static List<Lot> lots(Read cx) {
                    var bids = new LinkedHashMap<String, Integer>();
                    bids.put("zoe", 100);
                    bids.put("adam", 100);
                    return List.of(new Auction(Optional.of(bids), Map.of(new Hour(1), List.of(new BigDecimal("19.90"))), 2.5, 3));
                }

                @Exposed public static List<Hour> hours(Read cx, int count) { return Collections.nCopies(count, new Hour(0)); }

                @Exposed public static double negate(Read cx, double number) { return -number; }

                @Exposed public static Map<String, String> half(Read cx) {
                    return Map.of("" + (char) 0xd83d, (char) 92 + "ud83d");
                }
            }
            """);
    private static final Shop SHOP = new Shop(3, 1);

    static {
        SHOP.cluster.deploy(JAR, 1);
    }

    private final Verifier verifier = SHOP.verifier(Shop.FIRST, JAR);

    @Test
    void aZerosSignIsPartOfTheResult() throws InvalidProof {
        String answer = proven("negate", "0");

        assertThat(verifier.verify(answer.getBytes(UTF_8)).result()).isEqualTo("-0.0");
        assertThat(verifier.verify(answer.replace("-0.0", "-0").getBytes(UTF_8)).result())
                .isEqualTo("-0.0");
        assertThatThrownBy(() -> verifier.verify(answer.replace("-0.0", "0.0").getBytes(UTF_8)))
                .hasMessageContaining("the result is not what the code computes");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"zoe":100,"adam":100} | {"adam":100,"zoe":100} | false
            [19.90]                | [19.9000]              | false
            [19.90]                | [19.9]                 | false
            [19.90]                | [1.990e1]              | true
            "rate":2.5,"lots":3    | "lots":3,"rate":2.50   | true
            """)
    void soAreAMapsOrderAndADecimalsScaleButNotARecordsOrder(String given, String edited, boolean same)
            throws InvalidProof {
        String answer = proven("lots", "{}");
        assertThat(verifier.verify(answer.getBytes(UTF_8)).result()).contains(given);
        byte[] saved = answer.replace(given, edited).getBytes(UTF_8);

        if (same) {
            assertThat(verifier.verify(saved).result()).contains(given);
        } else {
            assertThatThrownBy(() -> verifier.verify(saved)).hasMessageContaining("another order or a decimal");
        }
    }

    @Test
    void aKeyMayBeHalfASurrogatePair() throws InvalidProof {
        String answer = proven("half", "{}");

        assertThat(verifier.verify(answer.getBytes(UTF_8)).result()).isEqualTo("{\"\ud83d\":\"\\\\ud83d\"}");
    }

    @Test
    void anAnswerMayBeSavedAsPowerShellDoes() throws InvalidProof {
        byte[] saved = ("\uFEFF" + proven("negate", "1") + "\r\n").getBytes(UTF_16LE);

        assertThat(verifier.verify(saved).result()).isEqualTo("-1.0");
    }

    @Test
    void theLongestAnswersOfALargeHeapVerify() throws InvalidProof {
        var large = new SimulatedCluster(new Topology(1, 1), Limits.DEFAULTS, 2L << 30, 1);
        large.machines().forEach(Machine::start);
        large.awaitReady();
        large.deploy(JAR, 1);
        byte[] answer = ((Answer) large.call(0, Shop.request("odd", "hours", "210000"))).json();

        assertThat(answer.length).isGreaterThan(16 << 20);
        assertThat(new Verifier(Shop.keysOf(large), Limits.DEFAULTS, List.of(JAR))
                        .verify(answer)
                        .result()
                        .length())
                .isGreaterThan(16 << 20);
    }

    private static String proven(String method, String argument) {
        return new String(((Answer) SHOP.ask(0, "odd", method, argument)).json(), UTF_8);
    }
}
