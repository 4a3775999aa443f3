package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.runtime.link.Tag;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.Observer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One group of seven. */
class LateReproducerTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = Notes.class) @Service(name = "notes") class Notes {
                static final Table<Integer, Integer> NOTES = Table.of("notes", Integer.class, Integer.class);
                @Exposed public static void put(Update cx, int key) { cx.put(NOTES, key, key); }
            }
            """);

    private final Stage stage =
            new Stage(JAR, new Topology(1, 7), Limits.DEFAULTS.with(Limit.REPRODUCE_ALL_MS, 600_000), 256 << 20, 1);
    private final int leader = stage.cluster.awaitLeader(0).node();

    @Test
    void aLateBlockGoesToOneMoreFollower() {
        useUpTheSamples();
        List<Long> before = reproduced();
        stage.cluster.machine(follower(1)).pause();

        assertThat(stage.update(leader, "notes.put", 1).code()).isEqualTo("ok");

        List<Long> after = reproduced();
        assertThat(IntStream.range(0, 7).filter(node -> after.get(node) > before.get(node)))
                .containsExactly(follower(2));
    }

    @Test
    void itGetsPastAWholeMinorityBeforeAnElectionWouldEnd() {
        useUpTheSamples();
        IntStream.rangeClosed(1, 3)
                .forEach(place -> stage.cluster.machine(follower(place)).pause());

        assertThat(stage.update(leader, "notes.put", 1).tookMicros()).isLessThan(250_000);
        assertThat(stage.update(leader, "notes.put", 2).tookMicros()).isLessThan(20_000);
    }

    @Test
    void followersThatAreAllSlowAreNotAllAsked() {
        useUpTheSamples();
        IntStream.rangeClosed(1, 6)
                .forEach(place ->
                        stage.cluster.machine(follower(place)).processor().slowJobsBy(170_000));
        playCrowd(8_000);
        Set<Integer> asked = new HashSet<>();
        stage.cluster.observe(new Observer() {
            @Override
            public void sent(Machine machine, int to, byte[] batch) {
                Decoder in = new Decoder(batch, Long.BYTES, batch.length - Long.BYTES);
                while (in.remaining() > 0) {
                    if (in.oneOf(Tag.values()) == Tag.PROPOSAL) {
                        asked.add(to);
                    }
                    in.bytes();
                }
            }
        });

        playCrowd(2_000);

        assertThat(asked).hasSize(1);
    }

    private void playCrowd(int forMillis) {
        for (int passed = 0; passed < forMillis; passed++) {
            var _ = stage.startUpdate(leader, "notes.put", passed, null);
            stage.runFor(1);
        }
    }

    private void useUpTheSamples() {
        IntStream.range(0, 5).forEach(key -> stage.update(leader, "notes.put", -key));
    }

    private int follower(int place) {
        return (leader + place) % 7;
    }

    private List<Long> reproduced() {
        return stage.cluster.machines().stream()
                .map(machine -> machine.replica().counters().get(Counter.BLOCKS_REPRODUCED))
                .toList();
    }
}
