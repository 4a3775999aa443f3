package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No deployment deletes rows, and only a rollback may leave them without a table. */
class RemovedTableTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = Store.class) class Shop {}

            @Service(name = "store") class Store {
                static final Table<%1$s, %2$s> ROWS = Table.of("rows", %1$s.class, %2$s.class);

                @Exposed public static void put(Update cx, String unused) { cx.put(ROWS, %3$s); }

                @Exposed public static void clear(Update cx, String unused) {
                    for (var row : cx.scan(ROWS, null, null, 9)) { cx.delete(ROWS, row.key()); }
                }

                @Exposed public static String all(Read cx, String unused) { return "" + cx.scan(ROWS, null, null, 9); }
            }
            """;

    private static final byte[] WITHOUT = TestJars.compile("""
            @Application(name = "shop", services = Store.class) class Shop {}

            @Service(name = "store") class Store {}
            """);

    private final byte[] first = release("Integer", "Integer", "7, 65");

    @Test
    void aNewVersionMayRemoveOnlyAnEmptyTable() {
        Stage stage = new Stage(first, 2);
        stage.update(0, "store.put", "''").result();

        for (int tries = 0; tries < 2; tries++) {
            assertThat(stage.cluster.tryDeploy(3, WITHOUT, 1)).isInstanceOfSatisfying(Failure.class, failure -> {
                assertThat(failure.code()).isEqualTo(Code.BAD_REQUEST);
                assertThat(failure.message()).contains("store.rows: was removed, but has rows");
            });
        }
        assertThat(rowsAfter(stage)).isEqualTo("[Row[key=7, value=65]]");

        stage.update(0, "store.clear", "''").result();
        stage.cluster.deploy(WITHOUT, 1);
        stage.assertUnharmed();
    }

    @Test
    void afterARollbackItsRowsComeBackForTheSameTypesAndNoOthers() {
        Stage stage = new Stage(WITHOUT, 1);
        stage.cluster.deploy(first, 1);
        stage.update(0, "store.put", "''").result();

        for (byte[] retyped : List.of(release("Integer", "String", "0, \"\""), release("Long", "Integer", "0L, 0"))) {
            stage.cluster.deploy(WITHOUT, 1);
            assertThat(stage.cluster.tryDeploy(0, retyped, 1))
                    .asString()
                    .contains(
                            "store.rows: has rows from an earlier version with another type",
                            "stillframe drop store.rows");
        }
        assertThat(rowsAfter(stage, WITHOUT, first)).isEqualTo("[Row[key=7, value=65]]");

        stage.cluster.deploy(WITHOUT, 1);
        stage.await(stage.startDrop("store.rows")).body();
        assertThat(rowsAfter(stage, release("Long", "Integer", "0L, 0"))).isEqualTo("[]");
    }

    private static String rowsAfter(Stage stage, byte[]... releases) {
        for (byte[] jar : releases) {
            stage.cluster.deploy(jar, 1);
        }
        stage.runFor(100);
        return stage.read(0, "store.all", "''").result().asText();
    }

    private static byte[] release(String key, String value, String row) {
        return TestJars.compile(SOURCE.formatted(key, value, row));
    }
}
