package dev.stillframe.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Honest code whose work lies inside the JDK is refused by its count, without the help of any time limit. */
class CostlyCallsTest {
    private static final List<String> STATEMENTS = List.of(
            "\"Σ\".repeat(200_000).toLowerCase();",
            "\"İ\".repeat(500_000).toLowerCase();",
            "LocalDate.EPOCH.datesUntil(LocalDate.of(9999, 12, 31)).collect(Collectors.groupingBy(d -> d));",
            "\"a\\n\".repeat(10_000_000).lines().toList();",
            "var l = new ArrayList<>(Collections.nCopies(200_000, 1));"
                    + " for (var i = l.iterator(); i.hasNext(); ) { i.next(); i.remove(); }",
            "var set = new HashSet<Box>(); for (int i = 0; i < 40_000; i++) set.add(new Box(new Object()));");

    @Test
    void theyAreOverBudgetAndTheGroupGoesOn(@TempDir Path dir) throws IOException {
        String methods = IntStream.range(0, STATEMENTS.size())
                .mapToObj(i -> "@Exposed public static void m%d(Update cx) { %s }\n".formatted(i, STATEMENTS.get(i)))
                .collect(Collectors.joining());
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(1, 1), dir)) {
            cluster.admin()
                    .deploy(
                            TestJars.service(methods
                                    + "record Box(Object content) {} @Exposed public static void cheap(Update cx) {}"),
                            1);
            cluster.succeed(0, "update/shop/cheap", "");
            for (int i = 0; i < STATEMENTS.size(); i++) {
                TestCluster.Result result = cluster.call(0, "update/shop/m" + i, "");
                assertThat(result.code()).as(STATEMENTS.get(i)).isEqualTo("over_budget");
                assertThat(result.message()).as(STATEMENTS.get(i)).containsAnyOf("steps", "allocation_bytes");
            }
            assertThat(cluster.call(0, "update/shop/cheap", "").code()).isEqualTo("ok");
        }
    }
}
