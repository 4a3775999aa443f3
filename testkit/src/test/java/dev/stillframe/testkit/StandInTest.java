package dev.stillframe.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.api.Application;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Outcome;
import dev.stillframe.api.Read;
import dev.stillframe.api.Service;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StandInTest {
    @Application(name = "demo", services = Billing.class)
    static final class Demo {}

    @Service(name = "billing")
    static final class Billing {
        static final Table<Integer, String> NOTES = Table.of("notes", Integer.class, String.class);

        @Exposed
        public static void charge(Update cx, String header) {
            cx.request("payments", "PUT", "/charges", Map.of(header, "1"), "amount=5", Billing::charged, true);
        }

        public static void charged(Update cx, boolean announce, Outcome<String> outcome) {
            String note = switch (outcome) {
                case Outcome.Done<String> done -> done.value();
                case Outcome.Failed<String> failed -> failed.isUnknown() ? "unknown" : failed.code();
            };
            cx.put(NOTES, 0, cx.get(NOTES, 0).orElse("") + note + ";");
            if (announce && outcome instanceof Outcome.Done) {
                cx.webhook("hooks", "acme", "https://acme.invalid/paid", "{}", Billing::charged, false);
            }
        }

        @Exposed
        public static String notes(Read cx) {
            return cx.get(NOTES, 0).orElse("");
        }
    }

    private final TestCluster cluster = TestCluster.builder(Demo.class).start();
    private final List<StandIn.Call> calls = new ArrayList<>();

    @Test
    void settlingWaitsForAChainOfCalls() {
        cluster.endpoint("payments", call -> StandIn.Reply.ok(call.method() + " " + call.headers()));
        cluster.customersEndpoint("hooks", call -> StandIn.Reply.ok(call.customer()));
        cluster.update(Billing::charge, "X-Version");
        cluster.settle();
        assertThat(cluster.read(Billing::notes)).isEqualTo("PUT {x-version=1};acme;");
    }

    @Test
    void aCallIsTriedFor23Hours() {
        cluster.endpoint("payments", call -> {
            calls.add(call);
            return calls.size() == 1 ? StandIn.Reply.timeout() : StandIn.Reply.retryAfter(Duration.ofHours(10));
        });
        cluster.update(Billing::charge, "X-Version");
        cluster.advance(Duration.ofHours(23).minusMinutes(1));
        assertThat(cluster.read(Billing::notes)).isEmpty();
        cluster.advance(Duration.ofMinutes(2));
        assertThat(cluster.read(Billing::notes)).isEqualTo("unknown;");
        assertThat(calls).hasSize(4).containsOnly(calls.getFirst());
    }

    @Test
    void noHeaderLeadsElsewhere() {
        cluster.endpoint("payments", _ -> StandIn.Reply.unreachable());
        for (String header : List.of("Host", "authorization", "Idempotency-Key", "X-Forwarded-Host", "a\r\nHost")) {
            assertThatThrownBy(() -> cluster.update(Billing::charge, header))
                    .isInstanceOf(CallFailed.class)
                    .hasMessageContaining("cannot set a header");
        }
    }
}
