package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A follower of g1 takes reads of g0, while the only reader starts again. */
class ReturningReaderTest {
    private static final int DOOR = 5;
    private static final int READER = 6;

    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = Notes.class) class Shop {}

            @Service(name = "notes") class Notes {
                static final Table<Integer, Integer> NOTES = Table.of("notes", Integer.class, Integer.class);

                @Exposed public static int get(Read cx, int key) { return cx.get(NOTES, key).orElse(0); }
            }
            """);

    private final Stage stage = new Stage(JAR, new Topology(2, 3).withReadersApart(1), Limits.DEFAULTS, 256 << 20, 1);

    @Test
    void itGetsNoReadsUntilItIsReady() {
        Machine reader = stage.cluster.machine(READER);
        stage.repeat(DOOR, "notes.get", 0, "0");
        reader.kill();
        stage.repeat(DOOR, "notes.get", 0, "0");
        long relayed = stage.count(Counter.READS_RELAYED);

        stage.cluster.network().add(LinkFault.cut(Set.of(READER), Set.of(0, 1, 2, 3, 4)));
        reader.start();
        stage.repeat(DOOR, "notes.get", 0, "0");
        assertThat(reader.replica().isReady()).isFalse();
        assertThat(stage.count(Counter.READS_RELAYED)).isEqualTo(relayed);

        stage.cluster.network().heal();
        stage.cluster.awaitReady();
        stage.repeat(DOOR, "notes.get", 0, "0");
        assertThat(stage.count(Counter.READS_RELAYED)).isGreaterThan(relayed + 50);
    }
}
