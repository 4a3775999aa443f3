package dev.stillframe.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No number in a request ends a node. Each group has one, so the one that is asked leads g0 and forwards to g1. */
class ExtremeNumbersTest {
    private static final List<String> NUMBERS =
            List.of("-1", "2", "63", "64", "999", "1000", "2147483646", "2147483647", "9223372036854775807");

    private static final List<String> REFUSED = List.of(
            "move?group=0&to=#",
            "move?group=1&to=#",
            "move?group=#&to=0",
            "reshard?group=0&shards=#",
            "reshard?group=#&shards=2",
            "shards?group=#",
            "equip?group=#",
            "retire?group=#",
            "messages/list?group=#",
            "deploy?spread=#");

    @Test
    void eachIsServedOrRefused(@TempDir Path dir) {
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(2, 1), dir.resolve("cluster"))) {
            String[] admin = {"Authorization", "Bearer " + cluster.folder().adminKey()};
            for (String number : NUMBERS) {
                for (String route : REFUSED) {
                    String path = "admin/" + route.replace("#", number);
                    assertThat(cluster.call(0, path, "cell-0", admin).status())
                            .as(path)
                            .isIn(400, 404);
                }
                assertThat(cluster.get(0, "/v1/admin/log?from=" + number, admin).statusCode())
                        .isIn(200, 400);
                assertThat(cluster.get(0, "/v1/admin/pinned?frame=" + number + "&part=" + number, admin)
                                .statusCode())
                        .isIn(400, 404);
            }
            for (String frame : List.of("0", "9223372036854775807")) {
                assertThat(cluster.call(0, "admin/pin?frame=" + frame, "", admin)
                                .status())
                        .isIn(200, 503);
            }
            for (String cell : List.of("cell-0", "cell-1")) {
                cluster.succeed(
                        0,
                        "update/" + cell + "/put",
                        "{\"key\":\"a\",\"value\":\"1\"}",
                        "Stillframe-Deadline-Ms",
                        "2147483647");
            }
        }
    }
}
