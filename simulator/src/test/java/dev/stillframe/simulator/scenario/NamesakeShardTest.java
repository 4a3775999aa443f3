package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.updates.submit.Command;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A service whose name looks like a shard of another application's resharded service shares no timers with that. */
class NamesakeShardTest {
    private static final String BILLING = """
            @Service(%s) class Billing {
                static final Table<Integer, Integer> PAID = Table.of("paid", Integer.class, Integer.class).shardedByKey();
                public static void charge(Update cx, @ShardKey int id) { cx.put(PAID, id, 1); }
                @Exposed public static void plan(Update cx, @ShardKey int id) { cx.sendAt(cx.now().plusSeconds(5), Billing::charge, id); }
                @Exposed public static int paid(Read cx, @ShardKey int id) { return cx.get(PAID, id).orElse(0); }
            }
            """;

    private static final String CLUB = """
            @Application(name = "club", services = {Members.class %s}) @Service(name = "members") class Members {}
            """;

    private final Stage stage = new Stage(
            TestJars.compile("@Application(name = \"shop\", services = Billing.class)"
                    + BILLING.formatted("name = \"billing\", shards = 4")),
            1);

    @BeforeEach
    void merge() {
        stage.administer(0, 0, new Command.ReshardService("billing", 2)).body();
        stage.runFor(5_000);
    }

    @Test
    void itsTimerWaitsForItsReturn() {
        byte[] without = TestJars.compile(CLUB.formatted(""));
        stage.cluster.deploy(without, 1);
        stage.cluster.deploy(club("billing-2027"), 1);
        stage.update(0, "billing-2027.plan", 7).result();
        stage.cluster.deploy(without, 1);
        stage.runFor(6_000);

        assertThat(stage.read(0, "billing.paid", 7).outcome()).isEqualTo("0");
        stage.cluster.deploy(club("billing-2027"), 1);
        stage.awaitOutcome(0, "billing-2027.paid", 7, "1");
    }

    @Test
    void itCannotTakeTheNameOfAShardThatWasMergedAway() {
        assertThat(stage.cluster.tryDeploy(0, club("billing-3"), 1))
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.message()).contains("a former shard of billing"));
    }

    private static byte[] club(String service) {
        return TestJars.compile(CLUB.formatted(", Billing.class") + BILLING.formatted("name = \"" + service + "\""));
    }
}
