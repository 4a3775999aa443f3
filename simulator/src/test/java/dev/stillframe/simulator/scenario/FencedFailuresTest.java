package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A message cannot leave its sender's queue unchecked for the failed messages of a group that has been checked. */
class FencedFailuresTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Front.class, Back.class, Slow.class}) class Shop {}
            record Order(int id) { /*2 Order { if (id < 0) throw new Rejected("no"); } 2*/ }
            @Service(name = "front") class Front {
                @Exposed public static void send(Update cx, int id) { cx.send(Back::take, new Order(id)); }
            }
            @Service(name = "back") class Back {
                public static void take(Update cx, Order order) { cx.call(Slow::open, 1); throw new Rejected("not yet"); }
            }
            @Service(name = "slow") class Slow {
                static final Table<Integer, Integer> ALL = Table.of("all", Integer.class, Integer.class);
                public static boolean open(Read cx, Integer id) { return cx.get(ALL, id).isPresent(); }
            }
            """;

    @Test
    void oneThatTheNewVersionCannotReadFailsOnlyOnceThatIsRefused() {
        var stage = new Stage(TestJars.compile(SOURCE), 3);
        List<Response> verdict = new ArrayList<>();
        stage.cluster.group(2).forEach(Machine::pause);
        stage.update(0, "front.send", -1).result();
        stage.runFor(1_000);
        stage.cluster.group(0).forEach(Machine::pause);
        stage.cluster.submitDeployment(
                3, TestJars.compile(SOURCE.replace("/*2", "").replace("2*/", "")), 1, verdict::add);
        stage.runFor(5_000);
        stage.cluster.group(2).forEach(Machine::resume);
        stage.runFor(6_000);
        assertThat(stage.count(Counter.MESSAGES_FAILED)).isZero();

        stage.cluster.group(0).forEach(Machine::resume);
        stage.cluster.await("the verdict", () -> !verdict.isEmpty());
        stage.runFor(2_000);

        assertThat(((Failure) verdict.getFirst()).message()).contains("back.take: cannot read a message");
        assertThat(stage.count(Counter.MESSAGES_FAILED)).isOne();
    }
}
