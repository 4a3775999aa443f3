package dev.stillframe.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.stillframe.api.Application;
import dev.stillframe.api.Atomic;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Outcome;
import dev.stillframe.api.Read;
import dev.stillframe.api.Rejected;
import dev.stillframe.api.Service;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

class RejectionCodeTest {
    @Application(
            name = "theatre",
            services = {Office.class, Seats.class})
    static final class Theatre {}

    @SuppressWarnings("DoNotCallSuggester") // Refusing is all that it is for.
    @Service(name = "seats")
    static final class Seats {
        public static int find(Read cx, String code) {
            throw code.equals("none") ? new Rejected("no seat") : new Rejected(code, "no seat");
        }

        @Exposed
        public static int take(Update cx, String code) {
            throw new Rejected(code, "no seat");
        }
    }

    @Service(name = "office")
    static final class Office {
        static final Table<String, String> HEARD = Table.of("heard", String.class, String.class);

        @Exposed
        public static int find(Read cx, String code) {
            return cx.call(Seats::find, code);
        }

        @Exposed
        public static String ask(Update cx, String code) {
            try {
                return "seat " + cx.call(Seats::find, code);
            } catch (Rejected e) {
                return e.code();
            }
        }

        @Exposed
        @Atomic
        public static int buy(Update cx, String code) {
            try {
                return cx.update(Seats::take, code);
            } catch (Rejected e) {
                throw new Rejected("seats." + e.code(), "no seat");
            }
        }

        @Exposed
        public static void order(Update cx, String code) {
            cx.send(Seats::take, code, Office::ordered, code);
        }

        public static void ordered(Update cx, String code, Outcome<Integer> outcome) {
            if (outcome instanceof Outcome.Failed<Integer> failed && failed.wasRejected()) {
                cx.put(HEARD, code, failed.rejectionCode() + ", " + failed.code() + ", " + failed.message());
            }
        }

        @Exposed
        public static String heard(Read cx, String code) {
            return cx.get(HEARD, code).orElse("nothing");
        }
    }

    private final TestCluster cluster =
            TestCluster.builder(Theatre.class).readers(1).start();

    @Test
    void aCodeReachesTheClientThroughEveryNode() {
        for (TestGroup group : cluster.groups()) {
            for (TestNode node : group.replicas()) {
                TestClient client = cluster.via(node);
                assertRejected("sold_out", () -> client.read(Office::find, "sold_out"));
                assertRejected("", () -> client.read(Office::find, "none"));
                assertRejected("SOLD-OUT", () -> client.update(Seats::take, "SOLD-OUT"));
            }
        }
    }

    @Test
    void aCallerInAnotherGroupSeesTheCode() {
        assertThat(cluster.groupOf("office")).isNotSameAs(cluster.groupOf("seats"));
        assertThat(cluster.update(Office::ask, "sold_out")).isEqualTo("sold_out");
        assertThat(cluster.update(Office::ask, "none")).isEmpty();
        assertRejected("seats.sold_out", () -> cluster.update(Office::buy, "sold_out"));
        cluster.update(Office::order, "sold_out");
        cluster.settle();
        assertThat(cluster.read(Office::heard, "sold_out")).isEqualTo("sold_out, rejected:sold_out, no seat");
    }

    @Test
    void aMalformedCodeIsTheServicesBug() {
        for (String code : new String[] {"", "sold out", "a\"b", "é", "x".repeat(65)}) {
            CallFailed failed = assertThrows(CallFailed.class, () -> cluster.update(Seats::take, code));
            assertThat(failed.code()).isEqualTo("service_error");
            assertThat(failed.reason()).contains("comes before its message");
        }
    }

    private static void assertRejected(String code, Executable call) {
        CallFailed failed = assertThrows(CallFailed.class, call);
        assertThat(failed.code()).isEqualTo("rejected");
        assertThat(failed.rejectionCode()).isEqualTo(code);
        assertThat(failed.reason()).isEqualTo("no seat");
    }
}
