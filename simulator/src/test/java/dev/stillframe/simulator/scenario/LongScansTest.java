package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.metrics.Counter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A scan is counted by the rows that it returns, wherever it runs and whatever its update has deleted. */
class LongScansTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Lots.class, Folders.class}) class Shop {}

            @Service(name = "lots") class Lots {
                static final Table<Integer, String> LOTS = Table.of("lots", Integer.class, String.class);

                record Batch(int first, int rows, int chars) {}

                @Exposed public static void fill(Update cx, Batch batch) {
                    for (int i = 0; i < batch.rows(); i++) { cx.put(LOTS, batch.first() + i, "x".repeat(batch.chars())); }
                }

                @Exposed public static int take(Update cx, String way) {
                    int key = -1;
                    for (int taken = 0; taken < 2_000; taken++) {
                        key = (switch (way) {
                            case "next" -> cx.scan(LOTS, key + 1, null, 1);
                            case "first" -> cx.scan(LOTS, null, null, 1);
                            default -> cx.scanBackward(LOTS, null, null, 1);
                        }).getFirst().key();
                        cx.delete(LOTS, key);
                    }
                    return key;
                }

                /** It compares each scan with that of a map which has had the same writes. */
                @Exposed public static boolean churn(Update cx, int seed) {
                    var model = new TreeMap<Integer, String>();
                    cx.scan(LOTS, null, null, 100).forEach(row -> model.put(row.key(), row.value()));
                    long random = seed;
                    for (int step = 0; step < 300; step++) {
                        random = random * 6364136223846793005L + 1442695040888963407L;
                        int key = (int) (random >>> 58);
                        int from = (int) (random >>> 40) & 24;
                        int to = 64 - ((int) (random >>> 35) & 24);
                        int limit = 1 + ((int) (random >>> 30) & 3);
                        int deed = (int) (random >>> 50) & 15;
                        if (deed == 0) {
                            cx.put(LOTS, key, "" + step);
                            model.put(key, "" + step);
                        } else if (deed < 6) {
                            cx.delete(LOTS, key);
                            model.remove(key);
                        } else {
                            var part = model.subMap(from, true, to, false);
                            var expected = (deed < 11 ? part : part.descendingMap()).entrySet().stream()
                                    .limit(limit).map(row -> new Row<>(row.getKey(), row.getValue())).toList();
                            if (!expected.equals(deed < 11 ? cx.scan(LOTS, from, to, limit) : cx.scanBackward(LOTS, from, to, limit))) {
                                return false;
                            }
                        }
                    }
                    return true;
                }

                @Exposed public static int count(Read cx, int folder) {
                    while (folder > 0) { folder = cx.call(Folders::parent, folder); }
                    return cx.scan(LOTS, null, null, 10_000).size();
                }
            }

            @Service(name = "folders") class Folders {
                static final Table<Integer, Integer> PARENTS = Table.of("parents", Integer.class, Integer.class);

                public static int parent(Read cx, int folder) { return cx.get(PARENTS, folder).orElse(folder - 1); }
            }
            """);

    private final Stage stage = new Stage(JAR, new Topology(2, 1), Limits.DEFAULTS, 1 << 30, 1);

    @ParameterizedTest
    @ValueSource(strings = {"'next'", "'first'", "'last'"})
    void anUpdateDoesNotPayAgainForEachRowThatItHasDeleted(String way) {
        fill(0, 3_999, 1);

        assertThat(stage.update(0, "lots.take", way).outcome()).isEqualTo("1999");
    }

    @Test
    void itsScansSeeExactlyItsOwnWrites() {
        for (int seed = 0; seed < 40; seed++) {
            fill(0, 64, 1);

            assertThat(stage.update(0, "lots.churn", seed).outcome()).isEqualTo("true");
        }
    }

    @Test
    void aCallThatHasMovedToItsCalleesGoesBackToItsOwnRows() {
        for (int first = 0; first < 460; first += 20) {
            fill(first, 20, 40_000);
        }

        assertThat(stage.readWithin(5_000, 0, "lots.count", 8).outcome()).isEqualTo("460");
        assertThat(stage.count(Counter.CALLS_MOVED)).isEqualTo(2);
    }

    @Test
    void aTraceCountsEachRow() {
        fill(0, 500, 1);

        Stage.Reply traced = stage.read(0, "lots.count", 0, Consistency.FRESH, false, true);

        assertThat(traced.body().at("/trace/rows").asInt()).isEqualTo(500);
    }

    private void fill(int first, int rows, int chars) {
        stage.update(0, "lots.fill", "{'first':" + first + ",'rows':" + rows + ",'chars':" + chars + "}")
                .result();
    }
}
