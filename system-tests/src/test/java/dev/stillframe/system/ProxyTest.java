package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.stillframe.cluster.ClusterPlan;
import dev.stillframe.cluster.FreePorts;
import dev.stillframe.cluster.Member;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster with TLS, as proxies and the clients of other languages talk to it. */
class ProxyTest {
    private static final Path NGINX = Path.of("/usr/sbin/nginx");
    private static final String PUT = "{\"key\": \"a\", \"value\": \"1\"}";

    @TempDir
    static Path dir;

    private static TestCluster cluster;

    @BeforeAll
    static void start() {
        ClusterPlan shape = TestCluster.plan(1, 3);
        var plan = new ClusterPlan(shape.topology(), shape.firstPort(), List.of("localhost"), true, shape.limits());
        cluster = TestCluster.start(plan, dir.resolve("cluster"));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aClientThatHasFinishedSendingGetsItsReply(boolean saysSoInTls) throws IOException {
        try (var tcp = new Socket(node().host(), node().httpPort());
                SSLSocket tls = secure(tcp)) {
            tls.getOutputStream().write(request("POST /v1/update/cell-0/put", PUT));
            (saysSoInTls ? tls : tcp).shutdownOutput();

            assertThat(readAll(tls)).startsWith("HTTP/1.1 200").contains("\"heights\"");
        }
    }

    @Test
    void aWholeUrlIsATargetAndAWrongMethodIsToldTheRightOne() throws IOException {
        try (var tcp = new Socket(node().host(), node().httpPort());
                SSLSocket tls = secure(tcp)) {
            tls.getOutputStream().write(request("POST https://localhost/v1/read/cell-0/walk", "{}"));
            tls.getOutputStream().write(request("GET /v1/read/cell-0/walk", ""));
            tls.getOutputStream().write(request("POST /v1/health", ""));
            tls.shutdownOutput();

            assertThat(readAll(tls)).containsSubsequence("200 OK", "405", "allow: POST", "405", "allow: GET, HEAD");
        }
    }

    @Test
    void aClientThatAsksFirstIsToldToSendItsBody() throws IOException {
        try (var tcp = new Socket(node().host(), node().httpPort());
                SSLSocket tls = secure(tcp)) {
            String whole = new String(request("POST /v1/read/cell-0/walk", "{}"), UTF_8);
            tls.getOutputStream()
                    .write(whole.replace("\r\n\r\n{}", "\r\nExpect: 100-continue\r\n\r\n")
                            .getBytes(UTF_8));
            assertThat(tls.getInputStream().readNBytes(21)).asString().isEqualTo("HTTP/1.1 100 Continue");

            tls.getOutputStream().write("{}".getBytes(UTF_8));
            tls.shutdownOutput();
            assertThat(readAll(tls)).contains("200 OK");
        }
    }

    @Test
    void neitherPlainTextNorOldTlsIsAnswered() throws IOException {
        try (var tcp = new Socket(node().host(), node().httpPort())) {
            tcp.getOutputStream().write(request("GET /v1/health", ""));
            assertThat(readAll(tcp)).doesNotContain("HTTP");
        }
        try (var tcp = new Socket(node().host(), node().httpPort());
                SSLSocket tls = secure(tcp)) {
            tls.setEnabledProtocols(new String[] {"TLSv1.2"});
            assertThatIOException().isThrownBy(tls::startHandshake);
        }
    }

    @Test
    void noCallThroughNginxFailsWhileEachNodeRestartsInTurn() throws Exception {
        assumeTrue(Files.isExecutable(NGINX), "nginx is not installed");
        int port = FreePorts.find(1);
        Process nginx = new ProcessBuilder(
                        NGINX.toString(),
                        "-p",
                        dir.toString(),
                        "-c",
                        nginxFile(port).toString())
                .redirectErrorStream(true)
                .redirectOutput(dir.resolve("nginx.log").toFile())
                .start();
        try (var http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            eventually("nginx listens", () -> !FreePorts.areFree(port, 1));
            var put = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/shop/v1/update/cell-0/put"))
                    .header("Authorization", "Bearer " + cluster.folder().clientKey())
                    .header("Stillframe-Deadline-Ms", "30000")
                    .POST(BodyPublishers.ofString(PUT))
                    .build();
            var large = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/shop/v1/health"))
                    .header("Cookie", "x".repeat(12_000));
            assertThat(http.send(large.build(), BodyHandlers.ofString()).statusCode())
                    .as("a header as large as a user's token may be")
                    .isEqualTo(200);
            var restarts = CompletableFuture.runAsync(ProxyTest::restartEach);

            while (!restarts.isDone()) {
                var reply = http.send(put, BodyHandlers.ofString());
                assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
            }
            restarts.join();
        } finally {
            nginx.destroy();
            nginx.waitFor();
        }
    }

    private static void restartEach() {
        for (Member member : cluster.folder().config().members()) {
            cluster.nodes.stop(member.node());
            cluster.nodes.start(member.node());
            cluster.nodes.awaitReady(TestCluster.PATIENCE);
        }
    }

    /** The manual's own example, with this cluster's addresses. */
    private static Path nginxFile(int port) throws IOException {
        String page = Files.readString(Path.of("../docs/containers.md"));
        String example = page.split("```nginx\n", 2)[1].split("```", 2)[0];
        for (Member member : cluster.folder().config().members()) {
            example = example.replaceFirst("db\\d:\\d+", "127.0.0.1:" + member.httpPort());
        }
        example = example.replace("listen 8080", "listen 127.0.0.1:" + port)
                .replace("/etc/stillframe", cluster.folder().path().toString())
                .replace("stillframe.example.com", "localhost");
        var temporary = new StringBuilder();
        for (String kind : new String[] {"client_body", "proxy", "fastcgi", "uwsgi", "scgi"}) {
            temporary.append(kind).append("_temp_path ").append(kind).append(";\n");
        }
        return Files.writeString(
                dir.resolve("nginx.conf"),
                "daemon off; master_process off; pid nginx.pid; error_log stderr; events {}\nhttp { access_log off;\n"
                        + temporary + example + "}");
    }

    private static Member node() {
        return cluster.folder().config().member(0);
    }

    private static SSLSocket secure(Socket tcp) throws IOException {
        tcp.setSoTimeout((int) TestCluster.PATIENCE.toMillis());
        return (SSLSocket)
                cluster.folder().sslContext().getSocketFactory().createSocket(tcp, node().host(), tcp.getPort(), false);
    }

    private static byte[] request(String line, String body) {
        return (line + " HTTP/1.1\r\nAuthorization: Bearer " + cluster.folder().clientKey() + "\r\nContent-Length: "
                        + body.length() + "\r\n\r\n" + body)
                .getBytes(UTF_8);
    }

    private static String readAll(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
}
