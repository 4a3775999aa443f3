package dev.stillframe.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.sun.net.httpserver.HttpServer;
import dev.stillframe.client.MockNode.Step;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ResendingGatewayTest {
    @Test
    void aRefusalThatMayBeOfASecondTryLeavesAnUpdateInDoubt() throws IOException {
        for (String[] tries : new String[][] {{"502, 401"}, {"502", "401"}}) {
            CallException failure = failure(ResendingGatewayTest::update, MockNode.refuse("unauthorized"), tries);

            assertThat(failure.code()).isEqualTo(Code.OUTCOME_UNKNOWN);
            assertThat(failure.getCause()).hasMessageContaining("unauthorized");
        }
    }

    /** The mock's server adds a {@code Date}, as a proxy does. That is no sign of a second try. */
    @Test
    void aGatewayThatListsNoTriesHidesNoRefusal() throws IOException {
        for (Code code : List.of(Code.BAD_REQUEST, Code.NOT_FOUND, Code.UNAUTHORIZED)) {
            assertThat(failure(
                                    ResendingGatewayTest::update,
                                    MockNode.refuse(code.name().toLowerCase(Locale.ROOT)))
                            .code())
                    .isEqualTo(code);
        }
    }

    @Test
    void anOnlyTryAServicesRefusalAndAReadAreCertain() throws IOException {
        assertThat(failure(ResendingGatewayTest::update, MockNode.refuse("unauthorized"), "401")
                        .code())
                .isEqualTo(Code.UNAUTHORIZED);
        assertThat(failure(ResendingGatewayTest::update, MockNode.reject(5), "502, 422")
                        .code())
                .isEqualTo(Code.REJECTED);
        assertThat(failure(
                                client -> client.read("kv", "get", 1, Integer.class),
                                MockNode.refuse("not_found"),
                                "502, 404")
                        .code())
                .isEqualTo(Code.NOT_FOUND);
    }

    private static void update(StillframeClient client) {
        client.update("kv", "add", 1, Integer.class);
    }

    private static CallException failure(Consumer<StillframeClient> call, Step refusal, String... tries)
            throws IOException {
        Step passedOn = exchange -> {
            for (String each : tries) {
                exchange.getResponseHeaders().add("Stillframe-Tries", each);
            }
            refusal.run(exchange);
        };
        try (var gateway = new MockNode(HttpServer.create(), passedOn);
                var client = StillframeClient.builder(gateway.url()).build()) {
            return catchThrowableOfType(CallException.class, () -> call.accept(client));
        }
    }
}
