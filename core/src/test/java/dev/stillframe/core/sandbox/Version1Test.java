package dev.stillframe.core.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.FakeContext;
import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.codec.Version1;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log of 0.1.0 gives what it gave then, and a new block what 0.2.0 gives. */
class Version1Test {
    private static final String BIDS = """
            record Bid(int price, String by) implements Comparable<Bid> {
                public int compareTo(Bid other) { return Integer.compare(price, other.price); }
            }
            static Stream<Bid> bids() { return Stream.of(new Bid(1, "a"), new Bid(1, "b"), new Bid(1, "a")); }
            """;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "bids().sorted()",
                "Stream.concat(bids(), Stream.empty()).sorted()",
                "bids().sorted().filter(bid -> true)"
            })
    void distinctComparesOnlyNeighboursInASortedStream(String sorted) throws InvalidApplication {
        Program program = Program.load(
                TestJars.service(
                        BIDS + "public static long count(Read cx) { return " + sorted + ".distinct().count(); }"),
                1);
        assertThat(Version1.replay(() -> count(program))).isEqualTo(3L);
        assertThat(count(program)).isEqualTo(2L);
        assertThat(program.hasOtherConstantsInVersion1()).isFalse();
    }

    @Test
    void theOrdersAreTheJdksOwn() throws InvalidApplication {
        Program program = Program.load(TestJars.service("""
     public static String count(Read cx) {
         return Comparator.reverseOrder().equals(Collections.reverseOrder()) + " " + Comparator.naturalOrder();
     }"""), 1);
        assertThat(Version1.replay(() -> count(program))).isEqualTo("true INSTANCE");
    }

    @Test
    void aConstantIsMadeAsItWasThen() throws InvalidApplication {
        byte[] jar = TestJars.service(BIDS + """
                static final long COUNT = bids().sorted().distinct().count();
                public static long count(Read cx) { return COUNT; }""");
        assertThat(Program.load(jar, 1).hasOtherConstantsInVersion1()).isTrue();
        assertThat(count(Version1.load(() -> Program.load(jar, 1)))).isEqualTo(3L);
    }

    private static Object count(Program program) {
        return new FakeContext(program).run("count", null);
    }
}
