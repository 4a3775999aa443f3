package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.across.message.FailedMessage;
import dev.stillframe.core.across.message.FailedMessages;
import dev.stillframe.core.app.TestJars;
import java.util.List;
import org.junit.jupiter.api.Test;

/** P10: failed messages are retried in the order of their ids, which an erasure must leave alone. */
class ErasedFailuresTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = Prices.class) class Shop {}
            record Price(int cents %s) {}
            @Service(name = "prices") class Prices {
                @Exposed public static void ask(Update cx, Price price) { cx.send(Prices::set, price); }
                public static void set(Update cx, Price price) { throw new IllegalStateException("a bug"); }
            }
            """;

    private final Stage stage = new Stage(TestJars.compile(SOURCE.formatted(", String note")), 1);

    @Test
    void theOnlyOneThatHeldTheFieldKeepsItsPlace() {
        for (String price : List.of("{'cents':10,'note':'secret'}", "{'cents':20}", "{'cents':30}")) {
            stage.update(0, "prices.ask", price).body();
        }
        stage.cluster.await("three failures", () -> failed().size() == 3);
        List<FailedMessage> before = failed();

        stage.cluster.deploy(TestJars.compile(SOURCE.formatted("")), 1, "Price.note");
        stage.runFor(5_000);

        assertThat(failed().getFirst().message().letter().bytes())
                .isLessThan(before.getFirst().message().letter().bytes());
        assertThat(failed().stream().map(FailedMessage::id))
                .containsExactlyElementsOf(
                        before.stream().map(FailedMessage::id).toList());
    }

    private List<FailedMessage> failed() {
        return FailedMessages.all(stage.cluster.awaitLeader(0).replica().tip().state())
                .toList();
    }
}
