package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Light reads of healthy groups are answered, whatever else is wrong. Twelve groups of one, and a reader with no vote. */
class CalmReadsTest {
    private static final int GROUPS = 12;
    private static final int READER = GROUPS;
    private static final byte[] JAR =
            TestJars.compile("@Application(name = \"shop\", services = {Well.class, Ill.class}) class Shop {}\n"
                    + service("Well") + service("Ill"));

    private final Stage stage =
            new Stage(JAR, new Topology(GROUPS, 1).withReadersApart(1), Limits.DEFAULTS, 256 << 20, 1);
    private final Machine reader = stage.cluster.machine(READER);
    /** A voter that holds neither service. */
    private final int voter = IntStream.range(1, GROUPS)
            .filter(node -> node != groupOf("well") && node != groupOf("ill"))
            .findFirst()
            .orElseThrow();

    private int key;

    CalmReadsTest() {
        stage.runFor(2_000);
    }

    @Test
    void p8ReadsOfAGroupThatIsDownTakeNoRoomFromAStandInsOtherReads() {
        reader.kill();
        stage.cluster.machine(groupOf("ill")).kill();
        List<Stage.Reply> well = new ArrayList<>();

        for (int ms = 0; ms < 4_000; ms += 10) {
            stage.startRead(voter, "ill.get", key++);
            if (ms >= 2_000) {
                well.add(stage.startRead(voter, "well.get", key++));
            }
            stage.runFor(10);
        }

        assertAnswered(well);
    }

    @Test
    void p8AColdStandInAnswersABurstOfCheapReads() {
        reader.kill();
        stage.cluster.network().add(LinkFault.lag(Set.of(groupOf("well")), Set.of(voter), 5_000));
        stage.runFor(500);

        assertAnswered(IntStream.range(0, 60)
                .mapToObj(row -> stage.startRead(voter, "well.get", row))
                .toList());
    }

    @Test
    void p8ASlowDiskHoldsUpNoProof() {
        reader.drive().slowBy(60_000_000);

        assertThat(stage.read(READER, "well.get", 0, Consistency.FRAME, true).code())
                .isEqualTo("ok");
    }

    private void assertAnswered(List<Stage.Reply> replies) {
        assertThat(replies).map(reply -> stage.await(reply).code()).containsOnly("ok");
    }

    private int groupOf(String service) {
        return stage.cluster.machine(0).replica().status().services().get(service);
    }

    private static String service(String name) {
        return "@Service(name = \"" + name.toLowerCase(Locale.ROOT) + "\") class " + name + """
                 {
                    static final Table<Integer, Integer> ROWS = Table.of("rows", Integer.class, Integer.class);
                    @Exposed public static int get(Read cx, int key) { return cx.get(ROWS, key).orElse(1); }
                }
                """;
    }
}
