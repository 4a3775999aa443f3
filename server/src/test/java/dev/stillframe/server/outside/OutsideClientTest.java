package dev.stillframe.server.outside;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.stillframe.cluster.EndpointSecrets;
import dev.stillframe.cluster.WebhookKey;
import dev.stillframe.core.across.outside.Endpoints;
import dev.stillframe.core.base.cluster.Endpoint;
import dev.stillframe.core.runtime.host.OutsideReply;
import dev.stillframe.core.runtime.host.OutsideRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every name goes to a stand-in resolver, which knows only the address of this test's own mock. */
class OutsideClientTest {
    private static final String SIGNING = "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw";
    private static final InetAddress MOCK = InetAddress.getLoopbackAddress();

    @TempDir
    Path secrets;

    private final List<Headers> seen = new CopyOnWriteArrayList<>();
    private final AtomicInteger resolved = new AtomicInteger();
    private HttpServer mock;
    private String base;

    @BeforeEach
    void startMock() throws IOException {
        Files.writeString(secrets.resolve("token"), "sk_very_secret\n");
        mock = HttpServer.create(new InetSocketAddress(MOCK, 0), 0);
        mock.createContext("/", this::answer);
        mock.start();
        base = "http://mock.invalid:" + mock.getAddress().getPort();
    }

    @AfterEach
    void stopMock() {
        mock.stop(0);
    }

    private void answer(HttpExchange exchange) throws IOException {
        seen.add(exchange.getRequestHeaders());
        exchange.getRequestBody().readAllBytes();
        String path = exchange.getRequestURI().toString();
        if (path.endsWith("/silent")) {
            return;
        }
        exchange.getResponseHeaders().set("Location", base + "/elsewhere");
        if (path.endsWith("/busy")) {
            exchange.getResponseHeaders().set("Retry-After", "7");
        }
        String body = path.endsWith("/long")
                ? "x".repeat(100_000)
                : path + " " + exchange.getRequestHeaders().getFirst("Authorization");
        exchange.sendResponseHeaders(path.endsWith("/moved") ? 307 : path.endsWith("/busy") ? 429 : 200, 0);
        try (var out = exchange.getResponseBody()) {
            out.write(body.getBytes(UTF_8));
        }
    }

    @Test
    void aCallCarriesItsKeyAndItsSecretWhichNoReplyBringsBack() {
        assertThat(send(client(_ -> false), provider("token", 20_000), "/charges?a=1", ""))
                .isEqualTo(new OutsideReply.Answered(200, "/v1/charges?a=1 Bearer **************"));
        assertThat(seen.getFirst().getFirst("Authorization")).isEqualTo("Bearer sk_very_secret");
        assertThat(seen.getFirst().getFirst("Idempotency-Key")).isEqualTo("sf_1");
    }

    @Test
    void anEscapedSecretIsHiddenToo() throws IOException {
        Files.writeString(secrets.resolve("token"), "ab/c+d=");
        OutsideClient client = client(_ -> false);
        // The mock repeats the path.
        assertThat(send(client, provider("token", 20_000), "/ab%2Fc%2bd%3D", ""))
                .isEqualTo(new OutsideReply.Answered(200, "/v1/************* Bearer *******"));
        for (String spelling : List.of("ab\\/c+d=", "ab/c\\u002Bd\\u003d", "ab&#x2F;c&#43;d&equals;")) {
            assertThat(new SecretMask("Basic ab/c+d=").hideIn("<" + spelling + ">"))
                    .isEqualTo("<" + "*".repeat(spelling.length()) + ">");
        }
    }

    @Test
    void eachLongPartOfASecretIsHiddenAndNoShortOne() {
        String ordinary = "{\"account\":42,\"cents\":14200,\"realm\":\"shop\",\"signature\":\"Key\"}";
        for (String credential : List.of(
                "Key k7Qw93mZr5Tb 42",
                "k7Qw93mZr5Tb 42",
                "Key 42:k7Qw93mZr5Tb",
                "Key signature=\"k7Qw93mZr5Tb\", realm=shop")) {
            var mask = new SecretMask(credential);
            assertThat(mask.hideIn("<k7Qw93mZr5Tb>")).isEqualTo("<************>");
            assertThat(mask.hideIn(credential)).matches("(Key )?\\*+");
            assertThat(mask.hideIn(ordinary)).isEqualTo(ordinary);
        }
        for (String credential : List.of("kQwmZrTbxYzA 42", "Shared sr=a&sig=kQwmZrTbxYzA&se=1")) {
            assertThat(new SecretMask(credential).hideIn("<kQwmZrTbxYzA>")).isEqualTo("<************>");
        }
        assertThat(new SecretMask("test").hideIn("latest tests, Bearer%20test"))
                .isEqualTo("latest tests, Bearer%20****");
    }

    @Test
    void repliesAreLimitedAndNoRedirectIsFollowed() {
        OutsideClient client = client(_ -> false);
        Endpoint provider = provider("", 20_000);
        assertThat(send(client, provider, "/moved", "")).isEqualTo(new OutsideReply.Answered(307, "/v1/moved null"));
        assertThat(send(client, provider, "/busy", ""))
                .isEqualTo(new OutsideReply.Answered(429, "/v1/busy null", true, 7_000));
        assertThat(send(client, provider, "/long", ""))
                .isEqualTo(new OutsideReply.Answered(200, "x".repeat(100), false, 0));
        assertThat(seen).hasSize(3);
        assertThat(send(client, provider("", 2_000), "/silent", "")).isInstanceOf(OutsideReply.Unanswered.class);
    }

    @Test
    void nothingIsSentWithoutItsSecret() {
        assertThat(send(client(_ -> false), provider("absent", 20_000), "", ""))
                .isEqualTo(new OutsideReply.Unsent("the leader lacks the secret absent"));
        assertThat(seen).isEmpty();
    }

    @Test
    void aSecretIsTakenAsWindowsSavesIt() throws IOException {
        for (Charset charset : List.of(UTF_8, StandardCharsets.UTF_16LE)) {
            Files.writeString(secrets.resolve("token"), "\uFEFFsk_very_secret\r\n", charset);
            assertThat(send(client(_ -> false), provider("token", 20_000), "", ""))
                    .isInstanceOf(OutsideReply.Answered.class);
            assertThat(seen.getLast().getFirst("Authorization")).isEqualTo("Bearer sk_very_secret");
        }
    }

    @Test
    void aNodeSaysWhatIsWrongWithASecret() throws IOException {
        Files.writeString(secrets.resolve("signing"), '"' + SIGNING + '"');
        Files.writeString(secrets.resolve("wrapped"), "abc\ndef\n");
        var world = new HttpWorld(new EndpointSecrets(Map.of("STILLFRAME_SECRET_TOKEN", ""), secrets), Runnable::run);
        Endpoints endpoints = Endpoints.NONE
                .with(hooks())
                .with(new Endpoint("a", base, "token", "", "", 500, 100, 8, 60_000))
                .with(provider("wrapped", 500));
        // A node goes by its last reading while a new one is under way.
        for (int i = 0; i < 3_000 && endpoints.lackedSecrets(world).count() < 2; i++) {
            LockSupport.parkNanos(10_000_000);
        }
        assertThat(endpoints.lackedSecrets(world))
                .satisfiesExactly(
                        warning -> assertThat(warning).contains("wrapped, which is not one line"),
                        warning -> assertThat(warning).contains("signing, which is not whsec_"));
    }

    /** These URLs are only parsed. */
    @Test
    void aCustomersUrlIsReadAsBrowsersReadIt() {
        assertThat(destinationOf("http://my_shop.invalid:81?a=b|c#d"))
                .isEqualTo(new Destination(false, "my_shop.invalid", 81, "my_shop.invalid:81", "/?a=b%7Cc"));
        assertThat(destinationOf(" HTTPS://bücher.invalid/{a b}/5%/%2F/😀\r\nx "))
                .isEqualTo(new Destination(
                        true,
                        "xn--bcher-kva.invalid",
                        443,
                        "xn--bcher-kva.invalid",
                        "/%7Ba%20b%7D/5%25/%2F/%F0%9F%98%80%0D%0Ax"));
        assertThat(destinationOf("http://[2001:db8::1]/"))
                .isEqualTo(new Destination(false, "2001:db8::1", 80, "[2001:db8::1]", "/"));
        assertThat(List.of(
                        "http://a.invalid@b.invalid/",
                        "http://a.invalid:1@b.invalid/",
                        "http://a.invalid\\.b.invalid/",
                        "http://a.invalid／b.invalid/",
                        "http://a b.invalid/",
                        "http://faß.invalid/",
                        "https://my_shop.invalid/",
                        "http://a.invalid:0/",
                        "http://[:]/",
                        "http:///a"))
                .allMatch(url -> destinationOf(url) == null);
    }

    private static @Nullable Destination destinationOf(String url) {
        return Destination.of(new OutsideRequest(hooks(), "sf_1", "POST", url, "acme", Map.of(), ""));
    }

    @Test
    void aCustomersUrlMustBePublic() {
        OutsideClient client = client(PublicAddresses::contain);
        for (String url : List.of(base, base.replace("//", "//user@"), base.replace("http", "ftp"), "no url", "")) {
            assertThat(send(client, hooks(), url, "acme")).as(url).isInstanceOf(OutsideReply.Forbidden.class);
        }
        assertThat(seen).isEmpty();
    }

    @Test
    void aWebhookGoesToTheCheckedAddressWithItsCustomersSignature() {
        assertThat(send(client(MOCK::equals), hooks(), base + "/hook", "acme"))
                .isEqualTo(new OutsideReply.Answered(200, "/hook null"));
        assertThat(resolved).hasValue(1);
        long seconds = Long.parseLong(seen.getFirst().getFirst("Webhook-Timestamp"));
        WebhookKey master = WebhookKey.allIn(SIGNING).getFirst();
        assertThat(seen.getFirst().getFirst("Webhook-Signature"))
                .isEqualTo(master.ofCustomer("hooks", "acme").sign("sf_1", seconds, "{}"))
                .isNotEqualTo(master.ofCustomer("hooks", "other").sign("sf_1", seconds, "{}"));
    }

    /** The example that the specification's libraries test with. */
    @Test
    void signaturesAreStandard() {
        assertThat(WebhookKey.allIn(SIGNING)
                        .getFirst()
                        .sign("msg_p5jXN8AQM9LWM0D4loKWxJek", 1614265330, "{\"test\": 2432232314}"))
                .isEqualTo("v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=");
    }

    /** These addresses are only parsed. */
    @Test
    void onlyTheInternetsAddressesArePublic() {
        assertThat(List.of(
                        "0.0.0.0",
                        "10.1.2.3",
                        "100.64.0.1",
                        "127.0.0.2",
                        "169.254.1.1",
                        "172.31.0.1",
                        "192.168.0.1",
                        "224.0.0.1",
                        "255.255.255.255",
                        "::",
                        "::1",
                        "::ffff:10.0.0.1",
                        "64:ff9b::a00:1",
                        "2002:a00:1::",
                        "2001::1",
                        "fd00::1",
                        "fe80::1",
                        "ff02::1"))
                .noneMatch(text -> PublicAddresses.contain(InetAddress.ofLiteral(text)));
        assertThat(List.of("11.0.0.1", "100.128.0.1", "172.32.0.1", "223.255.255.1", "2600::1", "2001:200::1"))
                .allMatch(text -> PublicAddresses.contain(InetAddress.ofLiteral(text)));
    }

    private OutsideClient client(Predicate<InetAddress> isPublic) {
        var lookups = new Lookups(new EndpointSecrets(Map.of("STILLFRAME_SECRET_SIGNING", SIGNING), secrets), _ -> {
            resolved.incrementAndGet();
            return List.of(MOCK);
        });
        return new OutsideClient(lookups, isPublic);
    }

    private Endpoint provider(String secret, int timeoutMs) {
        return new Endpoint("cards", base + "/v1/", secret, "", "", timeoutMs, 100, 8, 60_000);
    }

    private static Endpoint hooks() {
        return new Endpoint("hooks", "", "", "", "signing", 20_000, 100, 8, 60_000);
    }

    private static OutsideReply send(OutsideClient client, Endpoint endpoint, String target, String customer) {
        var reply = new CompletableFuture<OutsideReply>();
        client.send(new OutsideRequest(endpoint, "sf_1", "POST", target, customer, Map.of(), "{}"), reply::complete);
        return reply.join();
    }
}
