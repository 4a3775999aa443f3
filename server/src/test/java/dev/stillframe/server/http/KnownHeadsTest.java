package dev.stillframe.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.server.net.LoopOwner;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever bytes arrive, and in whatever pieces, a lane that knows heads finds the requests that the parser alone would. */
class KnownHeadsTest {
    private static final List<String> DAMAGE = List.of(
            "", " ", "\t", "\r", "\n", "\r\n", "\r\n ", ":", ",", "0", "7", "+", "-", "x", "\0", "\177", "\377");

    private final SplittableRandom random = new SplittableRandom(1);
    private final KnownHeads heads = new KnownHeads(new LoopOwner());
    private boolean repeatsHold = true;
    private int skipped;

    @Test
    void randomAndDamagedStreamsAreReadAsTheParserReadsThem() {
        for (int round = 0; round < 3_000; round++) {
            var stream = new StringBuilder(randomRequest() + randomRequest() + randomRequest());
            for (int left = random.nextInt(3); left > 0; left--) {
                int at = random.nextInt(stream.length());
                stream.replace(at, at + random.nextInt(2), DAMAGE.get(random.nextInt(DAMAGE.size())));
            }
            int cut = random.nextInt(stream.length());
            String[] pieces = {stream.substring(0, cut), stream.substring(cut)};

            List<String> expected = read(false, pieces);
            assertThat(read(true, pieces)).as("%s", stream).isEqualTo(expected);
            assertThat(read(true, pieces)).as("again: %s", stream).isEqualTo(expected);
        }
        assertThat(skipped).isGreaterThan(4_000);
    }

    @Test
    void aBodyMayFollowItsKnownHeadLater() {
        read(true, post("Stillframe-Token: a\r\n", "1"));
        String next = post("Stillframe-Token: bcd\r\n", "234");

        assertThat(read(true, next.substring(0, next.length() - 3), "2", "34"))
                .singleElement()
                .asString()
                .contains("token=bcd")
                .endsWith("234");
        assertThat(skipped).isOne();
    }

    @Test
    void aRepeatThatNoLongerHoldsSendsItsHeadToTheRouter() {
        List<String> first = read(true, post("", "1"));
        repeatsHold = false;

        assertThat(read(true, post("", "1"))).isEqualTo(first);
        assertThat(skipped).isZero();
    }

    /** As two threads would that had both got into one lane. */
    @Test
    void aRouteIsKeptUnderItsOwnHeadsFormWhateverWasReadMeanwhile() {
        List<String> requests = List.of(post("Authorization: ann\r\n", "1"), post("Authorization: bob\r\n", "2"));
        List<KnownHeads.Parsed> unrouted = new ArrayList<>();
        for (String request : requests) {
            var channel = new EmbeddedChannel(new RequestDecoder(heads));
            channel.writeInbound(Unpooled.copiedBuffer(request, ISO_8859_1));
            unrouted.add(channel.readInbound());
            channel.finishAndReleaseAll();
        }

        unrouted.forEach(parsed -> heads.routed(parsed, describing(parsed.head())));

        requests.forEach(request -> assertThat(read(true, request)).isEqualTo(read(false, request)));
        assertThat(skipped).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Connection: close",
                "Expect: 100-continue",
                "Transfer-Encoding: chunked",
                "Stillframe-Token: a\r\nStillframe-Token: a",
                "Stillframe-Token: a\r\n b",
                "Stillframe-Token:a",
                "Stillframe-Token:"
            })
    void aHeadThatIsNotPlainIsAlwaysParsed(String header) {
        String request = post(header + "\r\n", "0\r\n\r\n");

        assertThat(read(true, request)).isNotEmpty().isEqualTo(read(true, request));
        assertThat(skipped).isZero();
    }

    private String randomRequest() {
        String headers = "Authorization: Bearer key" + random.nextInt(2) + "\r\n"
                + (random.nextBoolean() ? "" : "Stillframe-Token: t" + random.nextInt(1_000) + "\r\n")
                + (random.nextBoolean() ? "" : "stillframe-deadline-ms: " + random.nextInt(5_000) + "\r\n")
                + (random.nextBoolean()
                        ? ""
                        : "IDEMPOTENCY-KEY: a " + random.nextInt() + "\r\nStillframe-Call: " + random.nextInt(99)
                                + "\r\n");
        return post(headers, "b".repeat(random.nextInt(12)));
    }

    private static String post(String headers, String body) {
        return "POST /call HTTP/1.1\r\n" + headers + "Content-Length: " + body.length() + "\r\n\r\n" + body;
    }

    /** Describes each request of one connection, up to the first that is malformed. */
    private List<String> read(boolean learns, String... pieces) {
        var reader = new Reader(learns);
        var channel = new EmbeddedChannel(new RequestDecoder(learns ? heads : new KnownHeads(new LoopOwner())), reader);
        for (String piece : pieces) {
            channel.writeInbound(Unpooled.copiedBuffer(piece, ISO_8859_1));
        }
        List<String> requests = List.copyOf(reader.requests);
        channel.finishAndReleaseAll();
        return requests;
    }

    private Route describing(String form, Particulars particulars) {
        return Route.withSmallBody(
                        (body, done) -> done.accept(Reply.json(form + particulars + new String(body, ISO_8859_1))))
                .repeatedBy(others -> repeatsHold ? describing(form, others) : null);
    }

    private Route describing(HttpRequest head) {
        HttpHeaders headers = head.headers().copy().remove(HttpHeaderNames.CONTENT_LENGTH);
        var particulars = new Particulars(
                takeOut(headers, Particulars.TOKEN),
                takeOut(headers, Particulars.DEADLINE),
                takeOut(headers, Particulars.IDEMPOTENCY_KEY),
                takeOut(headers, Particulars.CALL));
        return describing(head.method() + head.uri() + head.protocolVersion() + headers.entries(), particulars);
    }

    private static @Nullable String takeOut(HttpHeaders headers, AsciiString name) {
        List<String> values = headers.getAll(name);
        headers.remove(name);
        return values.isEmpty() ? null : String.join(" and ", values);
    }

    private final class Reader extends SimpleChannelInboundHandler<Object> {
        final List<String> requests = new ArrayList<>();
        private final StringBuilder body = new StringBuilder();
        private final boolean learns;
        private Route route = Route.withSmallBody((_, _) -> {});

        Reader(boolean learns) {
            this.learns = learns;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, Object message) {
            if (requests.contains("malformed")) {
                return;
            }
            switch (message) {
                case HttpObject part when part.decoderResult().isFailure() -> requests.add("malformed");
                case KnownHeads.Parsed parsed -> {
                    route = describing(parsed.head());
                    if (learns) {
                        heads.routed(parsed, route);
                    }
                }
                case HttpContent content -> {
                    body.append(content.content().toString(ISO_8859_1));
                    if (content instanceof LastHttpContent) {
                        run(body.toString().getBytes(ISO_8859_1));
                    }
                }
                case KnownHeads.Head head -> {
                    skipped++;
                    route = head.route();
                }
                default -> run(((RequestDecoder.Body) message).bytes());
            }
        }

        private void run(byte[] bytes) {
            body.setLength(0);
            route.handler().handle(bytes, reply -> requests.add(new String(reply.body(), ISO_8859_1)));
        }
    }
}
