package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.simulator.LinkFault;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Updates with reads compete with plain ones for a hot key, while one group is cut off and the reader is far away. */
class UnrelatedSilenceTest {
    /** {@code till} is in g0, {@code rates} in g1 and {@code lost} in g2. */
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Till.class, Rates.class, Lost.class}) class Shop {}

            @Service(name = "till") class Till {
                static final Table<String, Integer> SUMS = Table.of("sums", String.class, Integer.class);

                public static int sum(Read cx, String key) { return cx.get(SUMS, key).orElse(0); }

                @Exposed public static int plain(Update cx, String key) {
                    cx.put(SUMS, key, cx.get(SUMS, key).orElse(0) + 1);
                    return 0;
                }

                @Exposed @ReadsOwnService public static int inside(Update cx, String key) {
                    return key.equals("cold") ? cx.call(Rates::walk, 1) : plain(cx, key) + cx.call(Till::sum, "other");
                }

                @Exposed public static int across(Update cx, String key) { return plain(cx, key) + cx.call(Rates::walk, 1); }

                @Exposed public static int doomed(Update cx, String key) { return plain(cx, key) + cx.call(Lost::get, 0); }
            }

            @Service(name = "rates") class Rates {
                static final Table<Integer, Integer> RATES = Table.of("rates", Integer.class, Integer.class);

                public static int walk(Read cx, int rows) {
                    for (int row = 1; row <= rows; row++) { cx.get(RATES, row); }
                    return 1;
                }
            }

            @Service(name = "lost") class Lost {
                static final Table<Integer, Integer> ROWS = Table.of("rows", Integer.class, Integer.class);

                public static int get(Read cx, int key) { return cx.get(ROWS, key).orElse(0); }
            }
            """);

    private static final int READER = 9;

    private final List<Stage.Reply> plain = new ArrayList<>();
    private final Stage stage = new Stage(JAR, new Topology(3, 3).withReadersApart(1), Limits.DEFAULTS, 256 << 20, 1);

    UnrelatedSilenceTest() {
        stage.runFor(500);
        stage.cluster.isolate(node -> node / 3 == 2);
        stage.cluster.network().add(LinkFault.lag(Set.of(0, 1, 2), Set.of(READER), 80_000));
        stage.runFor(2_000);
    }

    @Test
    void updatesInsideOneGroupAreNotStarved() {
        for (int i = 0; i < 5; i++) {
            assertThat(compete("till.inside", 1)).containsOnly("ok");
        }
    }

    @Test
    void norAreThoseThatReadAGroupThatIsWell() {
        assertThat(compete("till.across", 30)).containsOnly("ok");
    }

    @Test
    void oneThatNeedsItHoldsUpNoOther() {
        assertThat(compete("till.doomed", 30)).doesNotContain("ok");
        assertThat(plain).map(Stage.Reply::tookMicros).allMatch(micros -> micros < 300_000);
    }

    /** Sends so many of one update among plain ones, which go on until those have ended, and returns their codes. */
    private List<String> compete(String call, int count) {
        List<Stage.Reply> chained = new ArrayList<>();
        while (chained.size() < count || !chained.stream().allMatch(Stage.Reply::hasCome)) {
            if (chained.size() < count) {
                chained.add(stage.startUpdateWithin(1_000, 0, call, "'hot'"));
            }
            // So the leader never learns that this method's reads stay at home.
            stage.startUpdate(0, "till.inside", "'cold'", null);
            plain.add(stage.startUpdate(0, "till.plain", "'hot'", null));
            stage.runFor(10);
        }
        assertThat(plain).map(reply -> stage.await(reply).code()).containsOnly("ok");
        return chained.stream().map(Stage.Reply::code).toList();
    }
}
