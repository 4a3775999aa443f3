package dev.stillframe.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.client.StillframeClient;
import dev.stillframe.cluster.FreePorts;
import dev.stillframe.core.app.TestJars;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two readers whose stores have room for a third of the rows. */
class SmallReadersTest {
    private static final int FIRST = 1;
    private static final int SECOND = 2;

    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = Notes.class) class Shop {}
            record Visit(int user, int note) {}

            @Service(name = "notes") class Notes {
                static final Table<Integer, String> NOTES = Table.of("notes", Integer.class, String.class);

                @Exposed public static void fill(Update cx, int first) {
                    for (int key = first; key < first + 200; key++) { cx.put(NOTES, key, "x".repeat(500 + key % 97)); }
                }

                @Exposed(readerKey = "note") public static int length(Read cx, Visit visit) {
                    return cx.get(NOTES, visit.note()).orElse("").length();
                }
            }
            """);

    @Test
    void aClientTakesAKeyToOneOfThemAndOneThatIsKilledKeepsItsRows(@TempDir Path dir) throws IOException {
        var plan = TestCluster.plan(1, 1).withReaders(2).withFirstPort(FreePorts.find(6));
        try (var cluster = TestCluster.start(plan.create(dir.resolve("c")), TestCluster.OPTIONS.withStoreMegabytes(2));
                var client = StillframeClient.builder(cluster.folder()
                                .config()
                                .url(cluster.folder().config().member(FIRST))
                                .toString())
                        .build()) {
            cluster.admin().deploy(JAR, 1);
            assertThat(text(cluster, FIRST, "/v1/nodes")).doesNotContain("reader_keys");
            IntStream.range(0, 50).forEach(batch -> cluster.succeed(0, "update/notes/fill", "" + 200 * batch));
            TestCluster.eventually(
                    "the readers have saved their rows",
                    () -> IntStream.of(FIRST, SECOND)
                            .allMatch(reader -> count(cluster, reader, "store_disk_bytes") > 3 << 20
                                    && count(cluster, reader, "store_unfilled_bytes") == 0
                                    && count(cluster, reader, "store_unsaved_groups") == 0));
            assertThat(text(cluster, FIRST, "/v1/nodes")).contains("\"notes/length\":\"note\"");

            // The client learns of the readers and their keys while it calls, and taken in turn each would get every
            // other read.
            TestCluster.eventually("both readers have answered", () -> {
                IntStream.range(0, 20).forEach(note -> assertLength(client, 0, note));
                return count(cluster, SECOND, "reads_total") > 0;
            });
            TestCluster.eventually("one reader gets all the reads of a note", () -> {
                long before = count(cluster, FIRST, "reads_total");
                IntStream.range(0, 4).forEach(user -> assertLength(client, user, 7_777));
                return (count(cluster, FIRST, "reads_total") - before) % 4 == 0;
            });

            cluster.nodes.kill(SECOND);
            cluster.nodes.start(SECOND);
            cluster.nodes.awaitReady(TestCluster.PATIENCE);
            assertThat(count(cluster, SECOND, "store_restored_bytes_total")).isPositive();
            for (int note = 0; note < 10_000; note += 499) {
                assertThat(cluster.succeed(SECOND, "read/notes/length", "{\"user\":0,\"note\":" + note + "}")
                                .body()
                                .path("result")
                                .asInt())
                        .isEqualTo(500 + note % 97);
            }
        }
    }

    private static void assertLength(StillframeClient client, int user, int note) {
        assertThat(client.read("notes", "length", Map.of("user", user, "note", note), Integer.class)
                        .result())
                .isEqualTo(500 + note % 97);
    }

    private static long count(TestCluster cluster, int node, String metric) {
        return text(cluster, node, "/metrics")
                .lines()
                .filter(line -> line.matches("stillframe_" + metric + "[ {].*"))
                .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                .sum();
    }

    private static String text(TestCluster cluster, int node, String path) {
        return new String(cluster.get(node, path).body(), UTF_8);
    }
}
