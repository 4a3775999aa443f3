package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.runtime.link.Tag;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.Observer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A reader under load, whose store is too small for any of the rows. */
class CrowdedMissesTest {
    private static final int GROUPS = 8;
    private static final int READER = GROUPS;
    private static final int ROWS = 64;
    private static final int LEAST_BYTES = 5_000;
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Items.class}) class Shop {}

            @Service(name = "items", shards = 8) class Items {
                static final Table<Integer, String> TEXTS = Table.of("texts", Integer.class, String.class).perShard();

                @Exposed public static void list(Update cx, @ShardKey int id) { cx.put(TEXTS, id, "x".repeat(5_000 + id)); }

                @Exposed public static int length(Read cx, @ShardKey int id) { return cx.get(TEXTS, id).get().length(); }
            }
            """);

    private final Stage stage =
            new Stage(JAR, new Topology(GROUPS, 1).withReadersApart(1), Limits.DEFAULTS, 256 << 20, 1);
    private final List<Stage.Reply> reads = new ArrayList<>();
    private final List<Integer> ids = new ArrayList<>();
    private long fetches;

    CrowdedMissesTest() {
        for (int id = 0; id < ROWS; id++) {
            stage.update(0, "items.list", id).result();
        }
        stage.runFor(2_000);
        stage.cluster.observe(new Observer() {
            @Override
            public void sent(Machine machine, int to, byte[] batch) {
                for (Decoder in = new Decoder(batch, Long.BYTES, batch.length - Long.BYTES); in.remaining() > 0; ) {
                    fetches += in.oneOf(Tag.values()) == Tag.FETCH ? 1 : 0;
                    in.bytes();
                }
            }
        });
    }

    @Test
    void aQuickNetworkDoesNotMultiplyTheFetches() {
        for (int millis = 0; millis < 300; millis++) {
            for (int read = 0; read < 24; read++) {
                start(reads.size() % ROWS);
            }
            stage.runFor(1);
        }

        assertEachHasItsRow();
        assertThat(fetches).isBetween(300L, 800L);
        assertThat(reads).allMatch(read -> read.tookMicros() < 10_000);
    }

    @Test
    void rowsForWhichAnAnswerHadNoRoomAreFetchedAgain() {
        int[] ofOneGroup = IntStream.range(0, ROWS)
                .filter(id -> stage.read(READER, "items.length", id)
                        .body()
                        .get("heights")
                        .has("g0"))
                .toArray();
        stage.cluster.network().add(LinkFault.lag(stage.cluster.nodes(node -> node < READER), Set.of(READER), 8_000));
        long fetched = stage.count(Counter.ROWS_FETCHED);
        for (int millis = 0; millis < 5; millis++) {
            for (int read = 0; read < 125; read++) {
                start(ofOneGroup[reads.size() % ofOneGroup.length]);
            }
            stage.runFor(1);
        }

        assertEachHasItsRow();
        assertThat(stage.count(Counter.ROWS_FETCHED) - fetched).isGreaterThan(reads.size());
    }

    private void start(int id) {
        ids.add(id);
        reads.add(stage.startRead(READER, "items.length", id));
    }

    private void assertEachHasItsRow() {
        assertThat(reads.stream().map(read -> stage.await(read).outcome()).toList())
                .isEqualTo(ids.stream().map(id -> "" + (LEAST_BYTES + id)).toList());
    }
}
