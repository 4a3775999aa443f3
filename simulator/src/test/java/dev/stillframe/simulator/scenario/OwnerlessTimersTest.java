package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.LinkFault;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A split must not take a row to one shard, and the timer whose id it holds to another. */
class OwnerlessTimersTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Bills.class, Mailer.class}) class Shop {}
            @Service(name = "bills", shards = 2) class Bills {
                @Exposed public static void remind(Update cx, @ShardKey int id) { cx.sendAt(cx.now().plusSeconds(900), Bills::lapse, id); }
                public static void lapse(Update cx, @ShardKey int id) {}
                @Exposed public static void sweep(Update cx, boolean self) {
                    cx.sendAt(cx.now().plusSeconds(20), self ? Bills::lapse : Mailer::send, 1);
                }
                @Exposed public static boolean pay(Update cx, @ShardKey int id) { return cx.cancel(id); }
            }
            @Service(name = "mailer") class Mailer {
                public static void send(Update cx, int id) {}
            }
            """);

    @Test
    void aServiceThatCancelsIsNotSplitWhileATimerHasNoShardKey() {
        for (boolean self : List.of(false, true)) {
            var stage = new Stage(JAR, 2);
            stage.update(0, "bills.remind", 7).result();
            stage.update(0, "bills-1.sweep", self).result();

            assertThat(RowOwnerTest.split(stage))
                    .contains("keeps its 2 shards", "set with no shard key", "timers list");

            stage.runFor(21_000);
            assertThat(RowOwnerTest.split(stage)).isEqualTo("done");
        }
    }

    @Test
    void norIfSuchATimerIsSetDuringTheCopy() {
        var stage = new Stage(JAR, 2);
        stage.cluster.network().add(LinkFault.lag(Set.of(0, 1, 2), Set.of(3, 4, 5), 200_000));
        stage.administer(0, 0, new Command.ReshardService("bills", 4)).body();
        assertThat(stage.warnings()).anyMatch(text -> text.contains("bills"));

        stage.update(0, "bills-0.sweep", false).result();

        assertThat(RowOwnerTest.split(stage)).contains("set with no shard key");
    }
}
