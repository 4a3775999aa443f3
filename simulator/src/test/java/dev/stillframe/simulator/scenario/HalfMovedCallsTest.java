package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.across.message.CallQueue;
import dev.stillframe.core.across.message.Timer;
import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Endpoint;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.host.OutsideReply;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A move deletes an outside call's three rows in different blocks, and a reply can come between them. */
class HalfMovedCallsTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Billing.class}) class Shop {}
            @Service(name = "billing") class Billing {
                static final Table<Integer, Integer> TOLD = Table.of("told", Integer.class, Integer.class);
                @Exposed public static void ask(Update cx, int id) { cx.post("cards", "/charges", "" + id, Billing::heard, id); }
                public static void heard(Update cx, int id, Outcome<String> outcome) { cx.put(TOLD, 0, cx.get(TOLD, 0).orElse(0) + 1); }
                @Exposed public static int told(Read cx, int unused) { return cx.get(TOLD, 0).orElse(0); }
            }
            """);

    @Test
    void theGroupThatTheyHaveLeftFindsNone() {
        Stage stage = new Stage(JAR, 2, Limits.DEFAULTS.with(Limit.CHECKPOINT_BYTES, 1024));
        stage.cluster.setEndpoint(new Endpoint("cards", "http://cards.invalid", "", "", "", 500, 100, 64, 60_000));
        stage.cluster.answerOutsideCallsWith(_ -> new OutsideReply.Unsent("no connection"));
        for (int id = 0; id < 20; id++) {
            stage.update(0, "billing.ask", id);
        }
        int home = stage.cluster.machine(0).replica().status().services().get("billing");
        Machine source = stage.cluster.awaitLeader(home);
        List<Long> ids = Timer.all(source.replica().tip().state(), "billing")
                .map(Timer::id)
                .toList();
        assertThat(ids).hasSize(20);

        stage.administer(0, home, new Command.MoveShard("billing", 1 - home));
        stage.cluster.await(
                "the purge", () -> Move.isPartial(source.replica().tip().state(), "billing"));
        for (Rows state = source.replica().tip().state();
                Move.isPartial(state, "billing");
                state = source.replica().tip().state()) {
            for (long id : ids) {
                assertThat(Timer.find(state, "billing", id)).isNull();
            }
            assertThat(CallQueue.firstDueMicros(state)).isEqualTo(Long.MAX_VALUE);
            stage.runFor(1);
        }

        stage.cluster.answerOutsideCallsWith(_ -> new OutsideReply.Answered(200, "ok"));
        stage.runFor(10_000);
        assertThat(stage.read(0, "billing.told", 0).outcome()).isEqualTo("20");
    }
}
