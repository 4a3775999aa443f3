package dev.stillframe.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HoldingBackTest {
    private static final URI NODE = URI.create("a");

    private long nowMs;
    private int sent;

    /** One call a millisecond, with no time for a retry, to a node that refuses them all. */
    @ParameterizedTest
    @CsvSource({
        "true, read_queue, false, 40, 100",
        "true, long_calls, false, 1000, 1000",
        "false, read_queue, false, 1000, 1000",
        "true, read_queue, true, 1000, 1000"
    })
    void onlyReadsAreHeldBackAndOnlyFromAReaderWhoseLanesAreFull(
            boolean reader, String reason, boolean update, int least, int most) {
        var nodes = new Nodes(List.of(NODE), 0, () -> nowMs * 1_000_000);
        nodes.learn(List.of(new Nodes.Listed(NODE, reader, 1)));
        var pace = new Pace(System::nanoTime);
        for (; nowMs < 1_000; nowMs++) {
            var call = new Call(nodes, pace, refusing(reason), update ? "key" : null, Duration.ofMillis(10));
            assertThat(((Attempt.Refused) call.end()).code()).isEqualTo(Code.OVERLOADED);
        }
        assertThat(sent).isBetween(least, most);
    }

    /** The pace's clock stands still, so nothing more is earned. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRefusalReachesItsCallerOnceNoRetryIsLeft(boolean update) {
        var pace = new Pace(() -> 0);
        IntStream.range(0, 98).forEach(_ -> pace.spend());
        var nodes = new Nodes(List.of(NODE), 0, () -> 0);
        var call = new Call(nodes, pace, refusing("memory"), update ? "key" : null, Duration.ofSeconds(60));

        assertThat(((Attempt.Refused) call.end()).code()).isEqualTo(Code.OVERLOADED);

        assertThat(sent).isEqualTo(3);
        assertThat(call.remainingMs()).as("it did not wait for its deadline").isGreaterThan(1_000);
    }

    @Test
    void aJobsCallWaitsForARetry() {
        var pace = Pace.ofJob();
        IntStream.range(0, 100).forEach(_ -> pace.spend());
        var nodes = new Nodes(List.of(NODE), 0, () -> 0);
        var call = new Call(nodes, pace, refusing("memory"), null, Duration.ofMillis(300));

        var _ = call.end();

        assertThat(call.remainingMs()).isLessThanOrEqualTo(20);
    }

    private Call.Sender refusing(String reason) {
        return new Call.Sender() {
            @Override
            public Flight send(Address node, long waitMs, long mostMs) {
                sent++;
                var exchange = new Exchange();
                String body = "{\"error\":{\"code\":\"overloaded\",\"reason\":\"" + reason + "\"}}";
                exchange.reply().complete(new Reply(429, body, true, true, null, null));
                return new Flight(exchange, waitMs, () -> {});
            }

            @Override
            public int requestBytes() {
                return 0;
            }

            @Override
            public void heard(Address node, Token token) {}
        };
    }
}
