package dev.stillframe.core.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.Allowance;
import dev.stillframe.core.app.FakeContext;
import dev.stillframe.core.app.InvalidApplication;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Calls that release 0.2.0 answers otherwise than Java does. */
class PlainJavaTest {
    private static final String SERVICE = "public static String run(Read cx) { %s }";

    @ParameterizedTest
    @CsvSource(delimiter = '#', quoteCharacter = '`', textBlock = """
            var b = new StringBuilder("a"); var m = java.util.regex.Pattern.compile("b").matcher(b); b.append("b"); return "" + m.reset().find(); # true # false
            return String.format("%h %1$s %h", List.of(1), "a"); # 20 [1] 61 # 15be7 [1] 61
            try { throw new NullPointerException().initCause(new IllegalStateException("why")); } catch (Throwable e) { return "" + (e.getCause() != null); } # true # false
            """)
    void theyAnswerAsJavaDoesUnlessAnEarlierReleaseMustAgree(String body, String now, String earlier)
            throws InvalidApplication {
        FakeContext platform = FakeContext.of(SERVICE.formatted(body));

        assertThat(platform.run("run", null)).isEqualTo(now);
        platform.allowance.underOlderRules(true);
        assertThat(platform.run("run", null)).isEqualTo(earlier);
    }

    @Test
    void aBuilderThatGrowsIsHeldToTheLimitOfRepeatedGroups() throws InvalidApplication {
        FakeContext platform = FakeContext.of(SERVICE.formatted("""
                var b = new StringBuilder();
                var m = java.util.regex.Pattern.compile("(a|b)*").matcher(b);
                b.append("c".repeat(5000));
                return "" + m.reset().find();
                """));

        platform.run("run", null);

        assertThat(platform.allowance.exceeded()).isEqualTo(Allowance.Exceeded.STACK);
    }
}
