package dev.stillframe.client;

import static dev.stillframe.client.MockNode.answer;
import static dev.stillframe.client.MockNode.reject;
import static dev.stillframe.client.MockNode.reply;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.stillframe.client.MockNode.Step;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Base64;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The replies are those of a proxy that drops tokens, or that answers from a cache. */
class ReplyChecksTest {
    private static final Options BRIEF = Options.DEFAULT.withDeadline(Duration.ofMillis(600));

    private MockNode node;
    private StillframeClient client;

    @AfterEach
    void close() {
        client.close();
        node.close();
    }

    @Test
    void aReadTakesNoAnswerOrRefusalFromBeforeItsToken() throws IOException {
        havingSeenFrame9(answer(8, "1"), reject(8), answer(9, "2"));

        assertThat(client.read("shop", "get", null, int.class).result()).isEqualTo(2);
    }

    @Test
    void ifThereIsNoOtherTheCallFails() throws IOException {
        havingSeenFrame9(answer(8, "1"));

        assertThatThrownBy(() -> client.read("shop", "get", null, int.class, BRIEF))
                .isInstanceOf(CallException.class);
        assertThatThrownBy(() -> client.update("shop", "put", null, int.class, BRIEF))
                .isInstanceOfSatisfying(
                        CallException.class, e -> assertThat(e.code()).isEqualTo(Code.OUTCOME_UNKNOWN));
        assertThat(client.token().orElseThrow().frame()).isEqualTo(9);
    }

    @Test
    void aRetriedUpdateMayHaveAnOlderFrameButNoOlderToken() throws IOException {
        havingSeenFrame9(at(5, 5, "\"result\":1"), reject(5), at(5, 9, "\"result\":2"));

        assertThat(client.update("shop", "put", null, int.class).result()).isEqualTo(2);
    }

    @Test
    void aFollowerTakesOnlyTheChangesAndThePageThatItAskedFor() throws IOException {
        havingSeenFrame9(
                at(4, 4, "\"changes\":[]"),
                at(7, 7, "\"changes\":[],\"since\":\"7\""),
                at(6, 6, "\"changes\":[],\"since\":\"5\""),
                at(7, 7, "\"rows\":[],\"next\":null"),
                at(6, 6, "\"rows\":[],\"next\":null"));

        var batch = client.follow("shop", "items", Integer.class, String.class, "shop/items/" + tokenOf(5) + ".p2")
                .next();

        assertThat(batch.token()).isEqualTo(new Token(6, tokenOf(6)));
        assertThat(node.seen).hasSize(5);
    }

    @Test
    void aReadTakesOnlyAReplyThatObeyedItsConsistencyAndToken() throws IOException {
        String end = tokenOf(9).substring(24);
        havingSeenFrame9(
                obeying("frame," + end + ",", answer(9, "1")),
                obeying("fresh,,", reject(9)),
                obeying("fresh," + end + ",", answer(9, "2")));

        Options fresh = Options.DEFAULT.withConsistency(Consistency.FRESH);
        assertThat(client.read("shop", "get", null, int.class, fresh).result()).isEqualTo(2);
    }

    @Test
    void anUpdateTakesNoReplyThatWasKeptForAnotherKey() throws IOException {
        String start = "fresh," + tokenOf(9).substring(24);
        havingSeenFrame9(obeying(start + ",first", answer(9, "1")), obeying(start + ",second", answer(9, "2")));

        Options second = Options.DEFAULT.withIdempotencyKey("second");
        assertThat(client.update("shop", "put", null, int.class, second).result())
                .isEqualTo(2);
    }

    @Test
    void anUpdateThatRanWithoutItsKeyIsNotSentAgain() throws IOException {
        havingSeenFrame9(obeying("fresh,,", answer(9, "1")));

        assertThatThrownBy(() -> client.update("shop", "put", null, int.class))
                .isInstanceOfSatisfying(
                        CallException.class, e -> assertThat(e.code()).isEqualTo(Code.OUTCOME_UNKNOWN));
        assertThat(node.seen).hasSize(1);
    }

    @Test
    void onlyAPlainReadTakesAReplyThatRepeatsNothing() throws IOException {
        havingSeenFrame9(
                bare(answer(9, "1")), bare(answer(9, "2")), answer(9, "3"), bare(answer(9, "4")), bare(reject(9)));

        assertThat(client.read("shop", "get", null, int.class).result()).isEqualTo(1);
        Options fresh = Options.DEFAULT.withConsistency(Consistency.FRESH);
        assertThat(client.read("shop", "get", null, int.class, fresh).result()).isEqualTo(3);
        for (int updates = 0; updates < 2; updates++) {
            assertThatThrownBy(() -> client.update("shop", "put", null, int.class))
                    .isInstanceOfSatisfying(
                            CallException.class, e -> assertThat(e.code()).isEqualTo(Code.OUTCOME_UNKNOWN));
        }
        assertThat(node.seen).hasSize(5);
    }

    private static Step bare(Step reply) {
        return exchange -> {
            exchange.getResponseHeaders().remove("Stillframe-Obeyed");
            reply.run(exchange);
        };
    }

    private static Step obeying(String obeyed, Step reply) {
        return exchange -> {
            exchange.getResponseHeaders().set("Stillframe-Obeyed", obeyed);
            reply.run(exchange);
        };
    }

    private void havingSeenFrame9(Step... script) throws IOException {
        node = new MockNode(HttpServer.create(), script);
        client = StillframeClient.builder(node.url()).build();
        client.observe(new Token(9, tokenOf(9)));
    }

    private static Step at(long frame, long seen, String fields) {
        return reply(200, "{%s,\"frame\":\"%d\",\"token\":\"%s\"}".formatted(fields, frame, tokenOf(seen)));
    }

    private static String tokenOf(long frame) {
        return Base64.getUrlEncoder()
                .encodeToString(
                        ByteBuffer.allocate(24).put((byte) 1).putLong(frame).array());
    }
}
