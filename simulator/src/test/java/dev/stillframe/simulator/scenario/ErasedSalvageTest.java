package dev.stillframe.simulator.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.group.catalog.Consent;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A group loses the end of an erasure and a move, and keeps the moved shard's timers and queue as failed messages. */
class ErasedSalvageTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Till.class, Bank.class}) class Shop {}
            record Payment(int coins FIELD) {}
            @Service(name = "till") class Till {
                @Exposed public static void plan(Update cx, int count) {
                    for (int n = 0; n < count; n++) {
                        cx.sendAt(cx.now().plusSeconds(86_400), Bank::take, new Payment(1 VALUE));
                        cx.send(Bank::take, new Payment(1 VALUE));
                    }
                }
                public static int echo(Read cx, int n) { return n; }
            }
            @Service(name = "bank") class Bank {
                public static void take(Update cx, Payment payment) { for (int n = 0; n < 3; n++) { cx.call(Till::echo, n); } }
            }
            """;
    private static final byte[] NOTED =
            TestJars.compile(SOURCE.replace("FIELD", ", String note").replace("VALUE", ", \"secret\""));
    private static final byte[] BARE =
            TestJars.compile(SOURCE.replace("FIELD", "").replace("VALUE", ""));

    private final Stage stage = new Stage(NOTED, 2);

    @Test
    void theyLoseTheErasedField() {
        stage.update(0, "till.plan", 1_000).body();
        Machine survivor = stage.cluster.machine(2);
        stage.cluster.submitDeployment(3, BARE, 1, Consent.toErase("Payment.note"), _ -> {});
        stage.cluster.timeline().runUntil(this::isErasing, 10_000_000);
        stage.runFor(30);
        survivor.kill();
        stage.runFor(5_000);
        stage.administer(0, 0, new Command.MoveShard("till", 1)).body();
        stage.runFor(5_000);
        List.of(0, 1).forEach(node -> stage.cluster.machine(node).kill());
        stage.forceElectionOn(2);
        stage.runFor(5_000);

        assertThat(PlatformRow.FAILED.rowsIn(survivor.replica().tip().state()))
                .hasSizeGreaterThan(1_000)
                .filteredOn(row -> new String(row.value(), ISO_8859_1).contains("secret"))
                .size()
                .isZero();
    }

    private boolean isErasing() {
        return stage.warnings().stream().anyMatch(warning -> warning.contains("is erasing"));
    }
}
