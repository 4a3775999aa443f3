package dev.stillframe.core.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.FakeContext;
import dev.stillframe.core.app.InvalidApplication;
import java.util.Arrays;
import java.util.Comparator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The platform shares or copies a value as it likes, so no comparison may skip the comparator for one object. */
class SharedOrdersTest {
    private static final String SERVICE = """
            record Task(int id) implements Comparable<Task> {
                @Override public int compareTo(Task other) { throw new Rejected("compared"); }
            }
            public static boolean run(Read cx) {
                Task[] a = {new Task(1)}, b = {a[0]};
                Comparator<Task> order = Task::compareTo;
                try {
                    return %s == 7;
                } catch (Rejected compared) {
                    return true;
                }
            }
            """;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Objects.compare(a[0], b[0], order)",
                "Arrays.compare(a, b)",
                "Arrays.compare(a, b, order)",
                "Arrays.compare(a, 0, 1, b, 0, 1)",
                "Arrays.compare(a, 0, 1, b, 0, 1, order)",
                "Arrays.mismatch(a, b, order)",
                "Arrays.mismatch(a, 0, 1, b, 0, 1, order)"
            })
    void theComparatorRunsForOneObject(String comparison) throws InvalidApplication {
        assertThat(FakeContext.of(SERVICE.formatted(comparison)).run("run", null))
                .isEqualTo(true);
    }

    @Test
    void theResultsAreTheJdks() throws InvalidApplication {
        String source = """
                public static String run(Read cx) {
                    String[][] all = {{}, {null}, {"a"}, {"a", null}, {"a", "d"}, {"a", "b", "c"}};
                    Comparator<String> order = Comparator.nullsLast(Comparator.<String>reverseOrder());
                    var said = new StringBuilder();
                    for (String[] a : all) for (String[] b : all) said.append(List.of(Arrays.compare(a, b), Arrays.compare(a, null),
                            Arrays.compare(a, b, order), Arrays.mismatch(a, b, order), Arrays.compare(a, a.length / 2, a.length, b, 0, b.length)));
                    return said.toString();
                }
                """;
        String[][] all = {{}, {null}, {"a"}, {"a", null}, {"a", "d"}, {"a", "b", "c"}};
        Comparator<String> order = Comparator.nullsLast(Comparator.<String>reverseOrder());
        var said = new StringBuilder();
        for (String[] a : all) {
            for (String[] b : all) {
                said.append(Arrays.asList(
                        Arrays.compare(a, b),
                        Arrays.compare(a, null),
                        Arrays.compare(a, b, order),
                        Arrays.mismatch(a, b, order),
                        Arrays.compare(a, a.length / 2, a.length, b, 0, b.length)));
            }
        }
        assertThat(FakeContext.of(source).run("run", null)).isEqualTo(said.toString());
    }
}
