package dev.stillframe.simulator.scenario;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import org.junit.jupiter.api.Test;

/** Before cluster version 3, an update could store a row that its own code cannot read back. */
class OldRowsTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Items.class, Front.class}) class Shop {}
            @Service(name = "items") class Items {
                record Spoilt(int age, String text) { Spoilt { if (age %s > 0) { throw new IllegalStateException(); } } }
                static final Table<Integer, Spoilt> SPOILT = Table.of("spoilt", Integer.class, Spoilt.class);
                @Exposed public static void spoil(Update cx) { cx.put(SPOILT, 1, new Spoilt(0, "x".repeat(10_000))); }
                @Exposed public static int sniff(Read cx) {
                    int failures = 0;
                    for (int i = 0; i < 200; i++) {
                        try { cx.get(SPOILT, 1); } catch (IllegalStateException e) { failures++; }
                    }
                    return failures;
                }
            }
            @Service(name = "front") class Front {}
            """;

    private final Stage stage = new FirstRelease(
                    TestJars.compile(SOURCE.formatted("++")),
                    new Topology(2, 3),
                    Limits.DEFAULTS.with(Limit.ALLOCATION_BYTES, 1 << 20),
                    256 << 20,
                    1)
            .update("items.spoil", "{}", null)
            .start();

    @Test
    void itCountsAgainstTheBudgetWhereverItCameFrom() {
        for (int node : new int[] {0, 3}) {
            stage.repeat(node, "items.sniff", "{}", "over_budget");
        }
    }

    @Test
    void itKeepsOutNoOtherVersion() {
        stage.cluster.deploy(TestJars.compile(SOURCE.formatted("")), 1);
        stage.assertUnharmed();
    }
}
