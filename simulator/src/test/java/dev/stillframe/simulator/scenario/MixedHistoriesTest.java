package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader holds a short row as a lost history left it, and fetches a long one from the group that has gone on without that history. */
class MixedHistoriesTest {
    private static final int READER = 3;
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Price.class}) class Shop {}
            @Service(name = "price") class Price {
                static final Table<Integer, String> HELD = Table.of("held", Integer.class, String.class);
                static final Table<Integer, String> FETCHED = Table.of("fetched", Integer.class, String.class);
                @Exposed public static void put(Update cx, String text) { cx.put(HELD, 0, text); cx.put(FETCHED, 0, text.repeat(50_000)); }
                @Exposed public static String one(Read cx) { return cx.get(HELD, 0).orElseThrow(); }
                @Exposed public static String both(Read cx) { return one(cx) + " " + cx.get(FETCHED, 0).orElseThrow().substring(0, 4); }
            }
            """);

    @ParameterizedTest
    @ValueSource(longs = {1, 3})
    void noAnswerHasRowsOfBoth(long seed) {
        Limits limits = Limits.DEFAULTS.with(Limit.STALENESS_MS, 10_000);
        var stage = new Stage(JAR, new Topology(1, 3).withReadersApart(1), limits, 256 << 20, seed);
        SimulatedCluster cluster = stage.cluster;
        stage.update(0, "price.put", "'kept'").body();
        stage.repeat(READER, "price.one", "{}", "'kept'");
        cluster.machine(2).kill();
        stage.runFor(2_000);
        stage.update(0, "price.put", "'lost'").body();
        stage.runFor(500);
        stage.repeat(READER, "price.one", "{}", "'lost'");
        cluster.isolate(node -> node == READER);
        for (int node : List.of(0, 1)) {
            cluster.machine(node).kill();
            cluster.machine(node).drive().insert(new MemoryDisk());
        }
        List.of(1, 2).forEach(node -> cluster.machine(node).start());
        stage.runFor(2_000);
        cluster.machine(2).replica().forceElection();
        stage.runFor(500);

        List<Stage.Reply> reads = new ArrayList<>();
        for (int step = 0; step < 100; step++) {
            reads.add(stage.startRead(READER, "price.both", "{}"));
            stage.runFor(3);
            if (step == 20) {
                cluster.network().heal();
            }
        }

        assertThat(reads).map(read -> stage.await(read).outcome()).containsOnly("unavailable");
        stage.awaitOutcome(READER, "price.both", "{}", "'kept kept'");
    }
}
