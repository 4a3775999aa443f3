package dev.stillframe.core.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.Allowance;
import dev.stillframe.core.app.FakeContext;
import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.TestJars;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Everyday code loads, and answers as it does outside. */
class EverydayCallsTest {
    private static final String SERVICE = """
            static final class ByLength implements Comparator<String> {
                public int compare(String a, String b) { return a.length() - b.length(); }
            }
            static java.time.format.DateTimeFormatter format(String pattern) {
                return java.time.format.DateTimeFormatter.ofPattern(pattern);
            }
            public static String run(Read cx) { %s }
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '#', quoteCharacter = '`', textBlock = """
            try { return "" + LocalDate.parse("x"); } catch (java.time.format.DateTimeParseException e) { return e.getMessage(); } # Text 'x' could not be parsed at index 0
            try { return (String) (Object) 1; } catch (ClassCastException e) { return e.getMessage(); }                            # a value has another type
            return "" + List.of("bb", "b", "a").stream().sorted(new ByLength().thenComparing(text -> text)).toList();              # [a, b, bb]
            return "" + format("d/M/uuuu").parse("3/2/2027", LocalDate::from);                                                     # 2027-02-03
            return "" + LocalDate.from(format("d/M/uuuu").parse("3/2/2027"));                                                      # 2027-02-03
            try { return "" + format("VV").parse("Europe/Rome"); } catch (DateTimeException e) { return e.getMessage(); }          # a time zone's name is not allowed; use an offset
            return "" + LocalDate.parse("32/1/2027", format("d/M/uuuu").withResolverStyle(java.time.format.ResolverStyle.LENIENT)); # 2027-02-01
            return java.util.regex.Pattern.compile("a+").matcher("baab").replaceAll(match -> "" + match.group().length());         # b2b
            return "" + java.util.stream.Stream.builder().add(1).add(2).build().toList();                                          # [1, 2]
            return Arrays.deepToString(new Object[] {new int[][] {{1}, {2, 3}}, null, new Object()});                              # [[[1], [2, 3]], null, Object]
            """)
    void itLoadsButNotOnNodesOfAnEarlierRelease(String body, String answer) throws InvalidApplication {
        Program program = load(body);

        assertThat(new FakeContext(program).run("run", null)).isEqualTo(answer);
    }

    /** A change here would make replicas of two releases differ. */
    @Test
    void whatAnEarlierReleaseStopsIsStoppedHereToo() throws InvalidApplication {
        var platform = new FakeContext(load("return \"\" + \"x\".repeat(5000).matches(\":\\\\)+\");"));

        platform.run("run", null);

        assertThat(platform.allowance.exceeded()).isEqualTo(Allowance.Exceeded.STACK);
    }

    private static Program load(String body) throws InvalidApplication {
        return Program.load(TestJars.service(SERVICE.formatted(body)), 1);
    }
}
