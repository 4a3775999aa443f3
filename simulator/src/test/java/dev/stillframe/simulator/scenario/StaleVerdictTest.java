package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.simulator.Machine;
import org.junit.jupiter.api.Test;

/** No row gets in between a deployment's check and its end. */
class StaleVerdictTest {
    private static final String SOURCE = """
            record Order(int id) { /*2 Order { if (id < 0) throw new Rejected("no"); } 2*/ }
            @Application(name = "shop", services = Orders.class) @Service(name = "orders") class Orders {
                static final Table<Integer, Order> ALL = Table.of("all", Integer.class, Order.class);
                @Exposed public static void put(Update cx, Order order) { cx.put(ALL, 1, order); }
            }
            """;

    private static final byte[] LAX = TestJars.compile(SOURCE);
    private static final byte[] STRICT =
            TestJars.compile(SOURCE.replace("/*2", "").replace("2*/", ""));

    /** Some of these pauses fall into the check, whose verdict then comes too late for its deployment. */
    @Test
    void aVerdictThatCameTooLateAdmitsNoLaterDeployment() {
        int refusals = 0;
        for (int millis = 0; millis < 90; millis += 6) {
            Stage stage = stage(1);
            Machine only = stage.cluster.machine(0);
            stage.cluster.submitDeployment(0, STRICT, 1, _ -> {});
            stage.runFor(millis);
            only.pause();
            stage.runFor(100_000);
            only.resume();
            stage.runFor(1_000);

            if (stage.update(0, "orders.put", "{'id':-1}").code().equals("ok")) {
                assertThat(stage.cluster.tryDeploy(0, STRICT, 1))
                        .as("paused after %d ms", millis)
                        .isNotInstanceOf(Answer.class);
                refusals++;
            }
        }
        assertThat(refusals).isPositive();
    }

    @Test
    void aGroupThatWaitsForAnotherStoresNothingThatTheNewVersionCannotRead() {
        Stage stage = stage(2);
        stage.cluster.group(1).forEach(Machine::pause);
        stage.cluster.submitDeployment(0, STRICT, 1, _ -> {});
        stage.runFor(3_000);

        assertThat(stage.update(0, "orders.put", "{'id':-1}").message()).contains("is being deployed");
        stage.update(0, "orders.put", "{'id':1}").result();
    }

    private static Stage stage(int groups) {
        var topology = new Topology(groups, 1);
        return new Stage(LAX, topology, Limits.DEFAULTS, 64 << 20, 1);
    }
}
