package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.metrics.Counter;
import org.junit.jupiter.api.Test;

/** Timers that fall due, and set their successors, block a rollback no more than far ones do. */
class RepeatingTimersTest {
    private static final int DEVICES = 500;
    private static final String SOURCE = """
            @Application(name = "demo", services = Devices.class) @Service(name = "devices", shards = 2) class Devices {
                /*2
                @Exposed public static void begin(Update cx, int count) {
                    for (int id = 0; id < count; id++) { cx.sendAt(cx.now().plusMillis(2L * id), Devices::poll, id); }
                }
                public static void poll(Update cx, @ShardKey int id) { cx.sendAt(cx.now().plusSeconds(1), Devices::poll, id); }
                2*/
            }
            """;

    @Test
    void eachEndsAsOneFailedMessage() {
        byte[] first = TestJars.compile(SOURCE);
        var stage = new Stage(first, 2);
        stage.cluster.deploy(TestJars.compile(SOURCE.replace("/*2", "").replace("2*/", "")), 1);
        stage.update(0, "devices-0.begin", DEVICES).result();
        stage.runFor(1_500);

        assertThat(stage.cluster.tryDeploy(0, first, 1)).isInstanceOf(Answer.class);

        stage.runFor(3_000);
        assertThat(stage.count(Counter.MESSAGES_FAILED)).isEqualTo(DEVICES);
        stage.assertUnharmed();
    }
}
