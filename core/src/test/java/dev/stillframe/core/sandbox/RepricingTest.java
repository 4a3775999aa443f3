package dev.stillframe.core.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.FakeContext;
import dev.stillframe.core.app.InvalidApplication;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A call that works on a part of a value pays for that part, once no replica of release 0.2.0 must agree. */
class RepricingTest {
    private static final String SERVICE = """
            record Line(int number, List<Integer> prices) {}
            record Link(int number, Link previous) {}
            record Word(String text) {}
            static final String TEXT = "item,1,2\\n".repeat(5000);
            public static int run(Read cx) { int n = 0; %s return n; }
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '#', quoteCharacter = '`', textBlock = """
            var b = new StringBuilder(TEXT); for (; n < 5000; n++) b.setLength(b.length() - 1);                   # 5000
            var b = new StringBuilder(TEXT); for (; n < 5000; n++) b.deleteCharAt(b.length() - 1);                # 5000
            var b = new StringBuilder(TEXT); for (; n < 9000; n++) b.delete(b.length() - 2, b.length());          # 9000
            for (int at = -1; (at = TEXT.indexOf(10, at + 1)) >= 0; ) n++;                                        # 5000
            for (int at = -1; (at = TEXT.indexOf("item", at + 1)) >= 0; ) n++;                                    # 5000
            var b = new StringBuilder(TEXT); for (int at = -1; (at = b.indexOf("item", at + 1)) >= 0; ) n++;      # 5000
            for (int at = TEXT.length(); (at = TEXT.lastIndexOf(10, at - 1)) >= 0; ) n++;                         # 5000
            for (int at = TEXT.length(); (at = TEXT.lastIndexOf("item", at - 1)) >= 0; ) n++;                     # 5000
            var a = new byte[50_000]; for (int i = 0; i < a.length; i += 10) n += Arrays.copyOfRange(a, i, i + 10).length; # 50000
            var a = new String[50_000]; for (int i = 0; i < a.length; i += 10) n += Arrays.stream(a, i, i + 10).toList().size(); # 50000
            var p = Collections.nCopies(3000, 1); var l = new ArrayList<Line>(); for (; n < 2000; n++) l.add(new Line(-n, p)); l.sort(Comparator.comparingInt(Line::number)); # 2000
            var b = new StringBuilder(); for (; n < 9000; n++) b.append(TEXT, n, n + 2);                          # 9000
            var a = TEXT.toCharArray(); var b = new StringBuilder(); for (; n < 9000; n++) b.append(a, n, 2);     # 9000
            var a = TEXT.toCharArray(); while (n < 9000) n += new String(a, n, 2).length();                       # 9000
            var a = TEXT.getBytes(); while (n < 9000) n += new String(a, n, 2, java.nio.charset.StandardCharsets.UTF_8).length(); # 9000
            for (int i = 0; i < 45_000; i += 9) n += TEXT.regionMatches(i, "item", 0, 4) ? 1 : 0;                 # 5000
            for (int i = 0; i < 45_000; i += 9) n += TEXT.regionMatches(true, i, "ITEM", 0, 4) ? 1 : 0;           # 5000
            var a = new char[2]; for (; n < 9000; n++) TEXT.getChars(n, n + 2, a, 0);                             # 9000
            var a = new long[50_000]; for (; n < 9000; n++) Arrays.fill(a, n, n + 2, 7L);                         # 9000
            var a = new int[50_000]; for (; n < 9000; n++) Arrays.sort(a, n, n + 9);                              # 9000
            var a = new String[50_000]; for (; n < 9000; n++) { Arrays.fill(a, n, n + 2, "a"); Arrays.sort(a, n, n + 2, null); } # 9000
            var b = java.math.BigInteger.ZERO; for (int i = 0; i < 10_000; i += 2) b = b.setBit(i); n = b.bitCount(); # 5000
            var b = java.math.BigInteger.ONE.shiftLeft(200_000); n = b.or(b.shiftRight(1)).not().testBit(200_000) ? 0 : 1; # 1
            var q = new ArrayDeque<Link>(); for (; n < 600; n++) q.add(new Link(n, q.peekLast()));                # 600
            """)
    void littleWorkCostsLittle(String body, int answer) throws InvalidApplication {
        FakeContext platform = FakeContext.of(SERVICE.formatted(body));

        platform.allowance.underOlderRules(true);
        platform.run("run", null);
        assertThat(platform.allowance.exceeded()).isNotNull();

        platform.allowance.underOlderRules(false);
        assertThat(platform.run("run", null)).isEqualTo(answer);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "new StringBuilder().setLength(1 << 30);",
                "var b = new StringBuilder(); for (; n < 1000; n++) { b.setLength(0); b.setLength(1 << 20); }",
                "var b = new StringBuilder(TEXT); for (; n < 9000; n++) b.deleteCharAt(0);",
                "for (; n < 9000; n++) TEXT.indexOf('x', -5);",
                "for (; n < 9000; n++) TEXT.lastIndexOf(\"x\", Integer.MAX_VALUE);",
                "\"a\".repeat(4_000_000).indexOf(\"a\".repeat(2_000_000) + \"b\", 0);",
                "var b = new StringBuilder(); for (; n < 1000; n++) b.append(TEXT, 0, TEXT.length());",
                "var a = TEXT.toCharArray(); for (; n < 1000; n++) new String(a, 0, a.length);",
                "for (; n < 9000; n++) TEXT.regionMatches(0, TEXT, 0, TEXT.length());",
                "var a = new int[50_000]; for (; n < 1000; n++) Arrays.fill(a, 0, a.length, n);",
                "var a = new int[50_000]; for (; n < 1000; n++) Arrays.sort(a, 0, a.length);",
                "java.math.BigInteger.ONE.setBit(1 << 30);",
                "java.math.BigInteger.ONE.shiftRight(-(1 << 30));",
                "var b = java.math.BigInteger.ONE.shiftLeft(1 << 20); for (; n < 1000; n++) java.math.BigInteger.TEN.xor(b);",
                "Arrays.copyOfRange(new long[1], 0, 1 << 30);",
                "Arrays.copyOfRange(new long[1], -(1 << 30), 0);",
                "var a = new int[50_000]; for (; n < 1000; n++) Arrays.stream(a, 0, a.length).sum();",
                "new ArrayList<>(Collections.nCopies(20_000, new Word(TEXT))).sort(Comparator.comparing(Word::text, Collections.reverseOrder()));",
                "var s = new HashSet<Link>(); for (Link l = null; n < 600; n++) s.add(l = new Link(n, l));"
            })
    void muchWorkIsStillStopped(String body) throws InvalidApplication {
        FakeContext platform = FakeContext.of(SERVICE.formatted(body));

        platform.run("run", null);

        assertThat(platform.allowance.exceeded()).isNotNull();
    }

    @Test
    void aMethodThatFillsMostOfTheJvmsLimitStillLoads() throws InvalidApplication {
        FakeContext platform = FakeContext.of(SERVICE.formatted("n = \"a,b\".indexOf(',', n) + n;".repeat(2_000)));

        platform.run("run", null);

        assertThat(platform.allowance.exceeded()).isNull();
    }

    @Test
    void soDoesOneThatFillsItWithFewInstructions() throws InvalidApplication {
        String cases = IntStream.range(0, 7_100)
                .mapToObj(n -> "case " + n * 1_000 + ":")
                .collect(Collectors.joining());
        FakeContext platform = FakeContext.of(SERVICE.formatted("switch (n - 1) { " + cases + " return -2; default: }"
                + "n = \"a,b\".indexOf(',', n) + 1;".repeat(250)));

        assertThat(platform.run("run", null)).isEqualTo(0);
    }

    /** A change here would make replicas of two releases differ. */
    @Test
    void theEarlierPricesAreUnchanged() throws InvalidApplication {
        FakeContext platform = FakeContext.of(SERVICE.formatted("""
                var b = new StringBuilder(TEXT);
                for (; n < 3; n++) {
                    b.deleteCharAt(5).delete(1, 3).setLength(b.indexOf("item", 9) + TEXT.indexOf(10, 9) + TEXT.lastIndexOf("m", 99));
                    Arrays.stream(Arrays.copyOfRange(new int[99], 9, 29), 1, 5).sum();
                }
                """));
        platform.allowance.underOlderRules(true);

        platform.run("run", null);

        assertThat(new long[] {platform.allowance.steps(), platform.allowance.bytes()})
                .containsExactly(19942304, 67012732);
    }
}
