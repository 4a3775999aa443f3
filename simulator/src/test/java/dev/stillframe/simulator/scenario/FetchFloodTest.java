package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.reads.fetch.Fetch;
import dev.stillframe.core.replica.Replica;
import dev.stillframe.core.runtime.link.Tag;
import dev.stillframe.core.runtime.metrics.Counter;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower is sent far more fetches at once than it can serve. */
class FetchFloodTest {
    private static final int FETCHES = 5_000;

    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Stock.class}) class Shop {}

            @Service(name = "stock") class Stock {
                static final Table<Integer, Integer> LEVELS = Table.of("levels", Integer.class, Integer.class);

                @Exposed public static void fill(Update cx, int rows) {
                    for (int key = 0; key < rows; key++) { cx.put(LEVELS, key, 1); }
                }
            }
            """);

    private final Stage stage = new Stage(JAR, 2);
    private final Replica follower = stage.cluster.machine(1).replica();

    @ParameterizedTest
    @ValueSource(ints = {10, 2_000})
    void oneTurnServesFewAndEachIsSoonServedOrTurnedAway(int rowsInScan) {
        flood(rowsInScan, 1_000_000);

        follower.turn();
        assertThat(count(Counter.ROWS_SERVED)).isLessThan(FETCHES / 10);

        assertThat(stage.update(0, "stock.fill", 1).tookMicros()).isLessThan(50_000);
        stage.runFor(1_000);
        assertThat(count(Counter.ROWS_SERVED)).isPositive();
        assertThat(count(Counter.ROWS_SERVED) + count(Counter.FETCHES_SHED)).isEqualTo(FETCHES);
        assertThat(follower.status().gauges().get("waiting_fetches")).isZero();
    }

    @Test
    void thoseThatNobodyWaitsForAnyMoreAreNotServed() {
        flood(10, 1_000);
        stage.cluster.machine(1).pause();
        stage.runFor(10);
        stage.cluster.machine(1).resume();
        stage.runFor(300);

        assertThat(count(Counter.FETCHES_SHED)).isEqualTo(FETCHES);
    }

    private void flood(int rowsInScan, long allowedMicros) {
        stage.update(0, "stock.fill", 3_000).result();
        stage.runFor(500);
        var scan = new Fetch.Scan(
                new Range(new byte[] {(byte) 0x80}, new byte[] {-1, -1, -1}, rowsInScan, false), 1 << 20);
        long frame = follower.status().stamp();
        Encoder batch = new Encoder().i64(0);
        for (int id = 0; id < FETCHES; id++) {
            Encoder fetch = new Encoder();
            new Fetch(id, frame, allowedMicros, List.of(), List.of(scan)).write(fetch);
            batch.u8(Tag.FETCH.ordinal()).bytes(fetch.toBytes());
        }
        follower.receive(4, batch.buffer(), 0, batch.size());
    }

    private long count(Counter counter) {
        return follower.counters().get(counter);
    }
}
