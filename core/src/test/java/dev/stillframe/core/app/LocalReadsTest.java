package dev.stillframe.core.app;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A rollback may retype a read only if no call of one version can reach that read in the other. */
class LocalReadsTest {
    private static final String SOURCE = """
            @Application(name = "demo", services = {Tree.class, Other.class}) class Demo {}
            @Service(name = "tree", shards = %d) class Tree {
                @Exposed public static long twice(Read cx, Integer n) { return 2 * helper(cx, n); }
                public static RESULT sizeOf(Read cx, @ShardKey Integer n) { return null; }
                static long helper(Context cx, int n) { return cx.ask(Tree::sizeOf, n).get(); }
                @Exposed public static long grow(Update cx, Integer n) { return %s; }
            }
            @Service(name = "other") class Other {
                @Exposed public static long show(Read cx, Integer n) { return %s; }
            }
            """;

    @Test
    void oneThatOnlyItsOwnServicesReadsCallMayChange() throws InvalidApplication {
        assertThat(obstacles(1, "cx.call(Tree::twice, n)", "cx.call(Tree::twice, n)"))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2 | 0                        | 0
            1 | cx.call(Tree::sizeOf, n) | 0
            1 | helper(cx, n)            | 0
            1 | 0                        | cx.call(Tree::sizeOf, n)
            1 | 0                        | Tree.helper(cx, n)
            1 | 0                        | Tree.twice(cx, n)
            1 | 0                        | List.of(n).stream().mapToLong(each -> Tree.helper(cx, each)).sum()
            """)
    void anyOtherMayNot(int shards, String update, String other) throws InvalidApplication {
        assertThat(obstacles(shards, update, other)).isNotEmpty().allMatch(text -> text.startsWith("tree.size_of"));
    }

    private static List<String> obstacles(int shards, String update, String other) throws InvalidApplication {
        String source = SOURCE.formatted(shards, update, other);
        byte[] old = TestJars.compile(source.replace("RESULT", "Integer"));
        byte[] running = TestJars.compile(source.replace("RESULT", "Long"));
        return Program.load(old, 1).obstaclesToReturn(old, Program.load(running, 1), running);
    }
}
