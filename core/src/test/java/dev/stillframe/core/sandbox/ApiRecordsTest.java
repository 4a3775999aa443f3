package dev.stillframe.core.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.FakeContext;
import dev.stillframe.core.app.InvalidApplication;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The API's records are not rewritten, but those that hold a service's values print and hash them as its own records do. */
class ApiRecordsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            new Row<>(1, held)                                   | Row[key=1, value=byte[]]
            new Outcome.Done<>(held)                             | Done[value=byte[]]
            new IndexPage<>(List.of(new Row<>(1, held)), "more") | IndexPage[rows=[Row[key=1, value=byte[]]], next=more]
            """)
    void noneShowsAnIdentity(String holder, String text) throws InvalidApplication {
        FakeContext platform = FakeContext.of("""
                static Object holding(Object held) { return %s; }
                public static String joined(Read cx) { return "" + holding(new byte[1]); }
                public static String direct(Read cx) { Object held = new byte[1]; return %1$s.toString(); }
                public static boolean hashed(Read cx) {
                    return holding(new byte[1]).hashCode() == holding(new byte[1]).hashCode() && holding(1).hashCode() != holding(2).hashCode();
                }
                """.formatted(holder));

        assertThat(platform.run("joined", null)).isEqualTo(text);
        assertThat(platform.run("direct", null)).isEqualTo(text);
        assertThat(platform.run("hashed", null)).isEqualTo(true);
    }
}
