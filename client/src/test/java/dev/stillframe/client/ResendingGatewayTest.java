package dev.stillframe.client;

import static dev.stillframe.client.MockNode.answer;
import static dev.stillframe.client.MockNode.refuse;
import static dev.stillframe.client.MockNode.reject;
import static dev.stillframe.client.MockNode.reply;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.stillframe.client.MockNode.Seen;
import dev.stillframe.client.MockNode.Step;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A refusal that may have come through a proxy is reported only once it is settled. */
@SuppressWarnings("NullAway.Init")
class ResendingGatewayTest {
    private static final Step NOT_RUN = reply(200, "{\"ran\":false}");
    private static final Step BAD = refuse(400, "bad_request", "no such field");
    private static final Step DENIED = refuse(401, "unauthorized", "no such key");

    private MockNode proxy;
    private StillframeClient client;

    @AfterEach
    void close() {
        client.close();
        proxy.close();
    }

    @Test
    void aSettledRefusalIsReportedAndTheSameKeyThenMakesAnotherCall() throws IOException {
        start(true, BAD, NOT_RUN, answer(7, "1"));
        client.observe(new Token(1, "t1"));
        assertThat(update()).isEqualTo("bad_request");
        assertThat(update()).isEqualTo("1");

        assertThat(proxy.seen)
                .map(Seen::path)
                .containsExactly("/v1/update/kv/add", "/v1/settle/kv/add", "/v1/update/kv/add");
        assertThat(proxy.seen).map(Seen::body).containsOnly("5");
        assertThat(headers("Idempotency-Key")).containsOnly("k");
        assertThat(headers("Stillframe-Token")).containsExactly("t1", null, "t1");
        List<String> calls = headers("Stillframe-Call");
        assertThat(calls.getFirst()).isEqualTo(calls.get(1)).isNotEqualTo(calls.getLast());
        assertThat(proxy.checks).hasValue(1);
    }

    @Test
    void aCallWhoseDateIsRefusedGetsANewNameAndIsSettledByThat() throws IOException {
        start(true, refuse(409, "conflict", "ends with @0123456789abcdef:5000000000"), BAD, NOT_RUN);
        assertThat(update()).isEqualTo("bad_request");

        List<String> calls = headers("Stillframe-Call");
        assertThat(calls.getFirst()).matches(".+@:\\d{16}");
        assertThat(calls.get(1)).matches(".+@0123456789abcdef:488\\d{7}").isEqualTo(calls.get(2));
    }

    @Test
    void butThatSettlesNothingIfItsFirstNameMayYetBeTaken() throws IOException {
        start(true, refuse(409, "conflict", "this call is dated ahead: @0123456789abcdef:5000000000"), BAD, NOT_RUN);
        assertThat(update()).isEqualTo("outcome_unknown");
    }

    @Test
    void whatAnEarlierTryDidIsTheOutcome() throws IOException {
        start(true, DENIED, answer(7, "1"), BAD, reject(8));
        assertThat(List.of(update(), update())).containsExactly("1", "rejected");
        assertThat(client.token()).map(Token::frame).hasValue(8L);
    }

    @Test
    void aRefusalThatCannotBeSettledIsInDoubt() throws IOException {
        start(true, BAD, reply(502, "<html>"), refuse("unavailable"));
        assertThat(update()).isEqualTo("outcome_unknown");
    }

    @Test
    void aRefusalForOverloadLeavesTimeToSettleIt() throws IOException {
        start(
                true,
                exchange -> (exchange.getRequestURI().getPath().contains("settle") ? NOT_RUN : refuse("overloaded"))
                        .run(exchange));
        assertThat(update()).isEqualTo("overloaded");
        assertThat(proxy.seen)
                .filteredOn(seen -> seen.path().contains("settle"))
                .hasSize(1);
    }

    @Test
    void aWrongKeyIsFoundBeforeAnyUpdateIsSent() throws IOException {
        start(true, DENIED);
        assertThat(update()).isEqualTo("outcome_unknown");
        proxy.check = DENIED;
        assertThat(List.of(update(), update())).containsOnly("unauthorized");
        assertThat(proxy.seen).hasSize(2);
    }

    @Test
    void aKeyThatTheProxyAddsIsCheckedOnceItHasLeftADoubt() throws IOException {
        start(false, DENIED, refuse(401, "unauthorized", "that key cannot settle"));
        proxy.check = DENIED;
        assertThat(List.of(update(), update())).containsExactly("outcome_unknown", "unauthorized");
        assertThat(proxy.seen).hasSize(2);
    }

    @Test
    void aProxyThatTakesNoCheckStopsNoUpdate() throws IOException {
        start(true, answer(7, "1"));
        proxy.check = reply(405, "<html>");
        assertThat(update()).isEqualTo("1");
    }

    @Test
    void whatEveryNodeRefusesAlikeStaysClear() throws IOException {
        start(false, DENIED, DENIED, BAD);
        assertThat(List.of(update(), update())).containsExactly("unauthorized", "bad_request");
        assertThat(proxy.checks).hasValue(0);
    }

    @Test
    void anArgumentThatIsTooLargeIsSettledWithoutIt() throws IOException {
        start(true, refuse(413, "bad_request", "too large"), NOT_RUN);
        assertThat(update()).isEqualTo("bad_request");
        assertThat(proxy.seen).map(Seen::body).containsExactly("5", "");
    }

    @Test
    void aServicesRefusalNeedsNoSettling() throws IOException {
        start(true, reject(5));
        assertThat(update()).isEqualTo("rejected");
        assertThat(headers("Stillframe-Ticket")).singleElement().isNull();
    }

    @Test
    void aRefusalWhoseTicketWasTakenNeedsNoSettlingAndNoTicketIsUsedTwice() throws IOException {
        start(true, BAD);
        proxy.direct = true;
        assertThat(List.of(update(), update())).containsOnly("bad_request");
        assertThat(headers("Stillframe-Ticket")).containsExactly("0", "1");
    }

    @Test
    void aProxyThatPassesOnTicketsAndSendsARequestTwiceIsNotTakenForANode() throws IOException {
        Step misdirected = exchange -> {
            exchange.getResponseHeaders().remove("Keep-Alive");
            refuse(421, "unavailable", "the ticket is used").run(exchange);
        };
        start(true, misdirected, BAD, answer(7, "1"));
        proxy.direct = true;
        assertThat(update()).isEqualTo("1");
        assertThat(headers("Stillframe-Ticket")).containsExactly("0", null, null);
        assertThat(proxy.seen.getLast().path()).isEqualTo("/v1/settle/kv/add");
    }

    private void start(boolean withKey, Step... script) throws IOException {
        proxy = new MockNode(HttpServer.create(), script);
        proxy.direct = false;
        StillframeClient.Builder builder = StillframeClient.builder(proxy.url());
        client = (withKey ? builder.key("secret") : builder).build();
    }

    private String update() {
        Options options = Options.DEFAULT.withIdempotencyKey("k").withDeadline(Duration.ofSeconds(2));
        try {
            return "" + client.update("kv", "add", 5, Integer.class, options).result();
        } catch (CallException e) {
            return e.code().label();
        }
    }

    private List<String> headers(String name) {
        return proxy.seen.stream().map(seen -> seen.header(name)).toList();
    }
}
