package dev.stillframe.core.app;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackfillDeclarationTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            @Backfill("u") public static void m(Update cx, Row<Long, String> row) {}          | has no table named u
            @Backfill("t") public static void m(Update cx, Row<Integer, String> row) {}       | must take a Row<Long, String>
            @Backfill("t") public static void m(Update cx, String row) {}                     | must take a Row<Long, String>
            @Backfill("t") public static void m(Update cx) {}                                 | must take a Row<Long, String>
            @Backfill("t") public static int m(Read cx, Row<Long, String> row) { return 0; }  | an update that returns nothing
            @Backfill("t") static void m(Update cx, Row<Long, String> row) {}                 | must be public static
            @Exposed @Backfill("t") public static void m(Update cx, Row<Long, String> row) {} | neither @Exposed
            @Backfill("t") public static void m(Update cx, Row<Long, String> row) { cx.send(Shop::m, row); } | only `stillframe backfill`
            """)
    void aMistakeIsRefusedWithItsRemedy(String method, String problem) {
        byte[] jar = TestJars.compile("""
                @Application(name = "shop", services = Shop.class) class App {}
                @Service(name = "shop") class Shop { static final Table<Long, String> T = Table.of("t", Long.class, String.class); %s }
                """.formatted(method));

        assertThatThrownBy(() -> Program.load(jar, 1))
                .isInstanceOf(InvalidApplication.class)
                .hasMessageContaining(problem);
    }
}
