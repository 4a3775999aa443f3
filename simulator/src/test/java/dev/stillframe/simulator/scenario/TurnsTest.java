package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.simulator.LinkFault;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Claims on ids and on the time, by updates that wait for a slow group. */
class TurnsTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Till.class, Risk.class}) class Shop {}

            @Service(name = "till") class Till {
                @Exposed public static long note(Update cx, String what) {
                    return what.equals("id") ? cx.newId() : cx.now().toEpochMilli();
                }

                @Exposed public static long pay(Update cx, String what) { return cx.call(Risk::score, note(cx, what)); }
            }

            @Service(name = "risk") class Risk {
                static final Table<Long, Long> SCORES = Table.of("scores", Long.class, Long.class);

                public static long score(Read cx, long key) { return cx.get(SCORES, key).orElse(0L); }
            }
            """);

    @ParameterizedTest
    @CsvSource({
        "3, 0, id, 150, 1",
        "3, 0, time, 150, 1",
        "3, 0, id, 400, 1",
        "2, 0, id, 150, 1",
        "2, 0, time, 150, 1",
        "2, 1, id, 400, 1",
        "2, 0, id, 400, 1",
        "2, 0, id, 400, 2",
        "2, 0, id, 400, 3",
        "2, 0, id, 400, 4"
    })
    void theyHoldUpOtherUpdatesNoLongerThanASlowGroupMay(
            int groups, int readers, String passed, int lateMs, long seed) {
        var stage = new Stage(JAR, new Topology(groups, 3).withReadersApart(readers), Limits.DEFAULTS, 256 << 20, seed);
        String what = "'" + passed + "'";
        stage.cluster
                .network()
                .add(LinkFault.lag(
                        stage.cluster.nodes(node -> node / 3 == 1),
                        stage.cluster.nodes(node -> node < 3),
                        lateMs * 1_000L));
        stage.runFor(1_000);
        List<Stage.Reply> payments = new ArrayList<>();
        List<Stage.Reply> notes = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            payments.add(stage.startUpdateWithin(5_000, 0, "till.pay", what));
            notes.add(stage.startUpdateWithin(5_000, 0, "till.note", what));
            stage.runFor(50);
        }

        assertThat(notes).map(reply -> stage.await(reply).code()).containsOnly("ok");
        assertThat(notes).map(Stage.Reply::tookMicros).allMatch(micros -> micros <= 500_000);
        assertThat(payments)
                .filteredOn(reply -> stage.await(reply).code().equals("ok"))
                .hasSizeGreaterThan(50);
    }
}
