package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whether a row can be read does not depend on how many others were written with it. */
class BulkWritesTest {
    private static final byte[] JAR = TestJars.compile("""
            record Day(List<Integer> minutes) { Day { Objects.requireNonNull(minutes); } }
            record Checked(int rounds) { Checked { for (int i = 0; i < rounds; i++) { Objects.requireNonNull(""); } } }
            record Slow(int rounds) { Slow { for (int i = 0; i < rounds; i++) { Objects.requireNonNull(""); } rounds = 400_000; } }
            @Application(name = "shop", services = Shop.class) @Service(name = "shop") class Shop {
                static final Table<Integer, Day> DAYS = Table.of("days", Integer.class, Day.class);
                static final Table<Integer, Checked> CHECKED = Table.of("checked", Integer.class, Checked.class);
                static final Table<Integer, Slow> SLOW = Table.of("slow", Integer.class, Slow.class);
                @Exposed public static void slow(Update cx) { cx.put(SLOW, 0, new Slow(0)); }
                @Exposed public static void heap(Update cx) {
                    Day day = new Day(Collections.nCopies(1000, 0));
                    for (int i = 0; i < 3000; i++) { cx.put(DAYS, i, day); }
                }
                @Exposed public static void steps(Update cx) {
                    Checked checked = new Checked(10_000);
                    for (int i = 0; i < 1000; i++) { cx.put(CHECKED, i, checked); }
                }
            }
            """);

    /** Followers reproduce with looser limits, so a verdict that depends on those must not be put into a block. */
    @Test
    void aRowThatAloneTakesMoreThanOneReadMayIsRefused() {
        Stage stage = new Stage(JAR, 1, Limits.DEFAULTS.with(Limit.STEPS, 2_000_000));

        assertThat(stage.update(0, "shop.slow", "{}").code()).isEqualTo("over_budget");
        stage.assertUnharmed();
    }

    @ParameterizedTest
    @ValueSource(strings = {"heap", "steps"})
    void rowsThatTogetherTakeMoreThanOneReadMayAreWritten(String method) {
        Stage stage = new Stage(JAR, 1);

        assertThat(stage.update(0, "shop." + method, "{}").result().isNull()).isTrue();
        stage.assertUnharmed();
    }
}
