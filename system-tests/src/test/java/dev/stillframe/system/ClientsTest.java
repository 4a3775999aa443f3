package dev.stillframe.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.stillframe.client.Consistency;
import dev.stillframe.client.Options;
import dev.stillframe.client.StillframeClient;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.codec.AnyValues;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.Codecs;
import dev.stillframe.core.codec.UnsupportedTypeException;
import dev.stillframe.core.group.catalog.Consent;
import dev.stillframe.system.Tally.Count;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Both clients on a running cluster, whose limit on deadlines is below what even their first attempt asks for. */
class ClientsTest {
    private static final String MANUALS_URL = "http://127.0.0.1:7000";

    @TempDir
    static Path folder;

    private static TestCluster cluster;
    private static List<String> urls;
    private static StillframeClient client;
    private static Shell typescript;

    private interface Disturbance {
        /** {@code pause} returns once the load has gone on. */
        void run(Runnable pause) throws IOException;
    }

    @BeforeAll
    static void start() throws IOException {
        Limits limits = Limits.DEFAULTS.with(Limit.MAX_DEADLINE_MS, 800);
        cluster = TestCluster.start(TestCluster.plan(2, 3).withLimits(limits), folder.resolve("cluster"));
        ClusterConfig config = cluster.folder().config();
        urls = config.members().stream()
                .map(node -> config.url(node).toString())
                .toList();
        client = StillframeClient.builder(urls).build();
        deploy(Tally.FIRST);
        typescript = buildTypeScript();
    }

    @AfterAll
    static void stop() {
        client.close();
        cluster.close();
    }

    @Test
    void theManualsJavaExampleRuns() throws IOException, ReflectiveOperationException {
        Path source = Files.writeString(
                folder.resolve("Example.java"),
                "import dev.stillframe.client.*; import java.util.*; public class Example { public static void run() {"
                        + manualsExample("java") + "}}");
        put("0");

        try (var classes = Manual.compile(List.of(source), folder)) {
            classes.loadClass("Example").getMethod("run").invoke(null);
        }

        assertThat(cluster.succeed(0, "read/cell-0/walk", "{\"keys\": [\"a\"]}", "Stillframe-Consistency", "fresh")
                        .body()
                        .at("/result/values/a")
                        .asText())
                .isEqualTo("1");
    }

    @Test
    void theManualsTypeScriptExampleRuns() throws IOException {
        assumeTrue(typescript != null, "needs Node.js 20");
        put("0");

        assertThat(typescript.run("node dist/test/example.js")).contains("{ a: '1' } at { g0: ");
    }

    /** An object with numbers for names has no order in JavaScript, and a number has no scale. */
    @Test
    void typeScriptReadsAndSendsBackEveryKindOfValue() throws IOException, UnsupportedTypeException {
        assumeTrue(typescript != null, "needs Node.js 20");
        Codec node = new Codecs().of(AnyValues.Kinds.class);
        AnyValues values = new AnyValues(new Random(2));
        List<String> sent = Stream.generate(() -> new String(node.toJson(values.of(AnyValues.Kinds.class)), UTF_8))
                .limit(200)
                .toList();
        Path file = Files.write(folder.resolve("values.jsonl"), sent);

        typescript.run("node dist/test/echo.js " + file);

        assertThat(Files.readAllLines(file))
                .zipSatisfy(
                        sent,
                        (echoed, original) -> assertThat(node.fromJson(echoed.getBytes(UTF_8)))
                                .usingRecursiveComparison()
                                .withComparatorForType(BigDecimal::compareTo, BigDecimal.class)
                                .withEqualsForType(Double::equals, Double.class)
                                .withEqualsForType(Float::equals, Float.class)
                                .isEqualTo(node.fromJson(original.getBytes(UTF_8))));
    }

    @Test
    void withGeneratedTypesOnlyRightCallsCompile() throws IOException {
        assumeTrue(typescript != null, "needs Node.js 20");
        cluster.admin().deploy(TestJars.compile("""
                @Application(name = "kinds", services = {Kinds.class, ByHand.class}) class App {}
                @Service(name = "by-hand", shards = 2) class ByHand {
                    @Exposed public static int one(Read cx) { return 1; }
                }
                @Service(name = "kinds") class Kinds {
                    enum Colour { RED, BLUE }
                    sealed interface Payment {}
                    record Card(String number) implements Payment {}
                    record Cash() implements Payment {}
                    record Date(int größe) {}
                    record string() {}
                    record All(int count, long big, double ratio, java.math.BigDecimal money, Colour colour,
                            java.time.Instant at, byte[] bytes, Set<String> tags, Map<Integer, Integer> sizes,
                            Map<Boolean, String> flags, Payment payment, List<Date> dates, Optional<All> next) {}

                    @Exposed public static All echo(Read cx, All all) { return all; }
                    @Exposed(users = true) public static int twice(Read cx, int n) { return 2 * n; }
                    @Exposed public static Map<Colour, Integer> tally(Read cx, Map<Colour, Integer> all) { return all; }
                    @Exposed public static void touchUp(Update cx, string none) {}
                    public static int hidden(Read cx, int n) { return n; }
                }
                """), 1);
        Path tests = typescript.folder().resolve("test");
        Files.writeString(
                tests.resolve("api.ts"),
                Cli.run("types", "--cluster", cluster.folder().path()).output());
        copyScript("typed.ts", tests);

        typescript.run("npm run build && node dist/test/typed.js " + String.join(" ", urls));
        assertThat(Cli.run("types", "--users", "--cluster", cluster.folder().path())
                        .output())
                .contains("twice")
                .doesNotContain("echo");
    }

    @Test
    void aRollingRestartFailsNoRequest() throws IOException {
        underLoad("restart", pause -> {
            for (int node = 0; node < urls.size(); node++) {
                assertThat(cluster.nodes.stop(node)).isZero();
                cluster.nodes.start(node);
                cluster.nodes.awaitReady(TestCluster.PATIENCE);
                pause.run();
            }
        });
    }

    @Test
    void anUpgradeARefusalAndARollbackFailNoRequest() throws IOException {
        underLoad("upgrade", pause -> {
            deploy(Tally.WITH_A_NEW_FIELD);
            pause.run();
            Count upgraded = get("get", "upgrade-0");
            assertThat(upgraded.newer()).isPositive().isLessThan(upgraded.total());

            assertThatThrownBy(() -> deploy(Tally.WITH_ANOTHER_TYPE))
                    .hasMessageContainingAll("cannot read stored values", "Count.total");
            pause.run();

            assertThatThrownBy(() -> deploy(Tally.FIRST)).hasMessageContaining("--erase Count.newer");
            pause.run();

            cluster.admin().deploy(Tally.FIRST.jarIn(folder), 1, Consent.toErase("Count.newer"));
            pause.run();
            assertThat(get("get", "upgrade-0").newer()).isZero();
        });
    }

    /** Each user checks every answer, and afterwards each one's last message must have arrived. */
    private static void underLoad(String name, Disturbance disturbance) throws IOException {
        Process script = typescript == null
                ? null
                : typescript.start("exec node dist/test/counting.js " + name + "-ts " + String.join(" ", urls));
        List<Counting> users = new ArrayList<>();
        try (var first = new Counting(urls, name + "-0");
                var second = new Counting(urls, name + "-1");
                var third = new Counting(urls, name + "-2", 64)) {
            users.addAll(List.of(first, second, third));
            Runnable pause = () -> users.forEach(Counting::awaitProgress);
            if (script != null) {
                script.getInputStream().read();
            }
            pause.run();
            disturbance.run(pause);
            if (script != null) {
                awaitNoted(name + "-ts", Long.parseLong(Shell.finish(script).strip()));
            }
        } finally {
            if (script != null) {
                script.destroy();
            }
        }
        users.forEach(user -> awaitNoted(user.name(), user.total()));
        cluster.nodes.requireNoUnplannedExit();
    }

    private static void awaitNoted(String name, long total) {
        System.out.printf("%s made %d updates and as many reads%n", name, total);
        TestCluster.eventually(name + "'s last message arrives", () -> {
            Count noted = get("noted", name);
            return noted != null && noted.total() == total;
        });
    }

    private static Count get(String method, String name) {
        return client.read("front", method, name, Count.class, Options.DEFAULT.withConsistency(Consistency.FRESH))
                .result();
    }

    private static void put(String value) {
        client.update("cell-0", "put", Map.of("key", "a", "value", value), Void.class);
    }

    private static void deploy(Tally version) throws IOException {
        cluster.admin().deploy(version.jarIn(folder), 1);
    }

    private static String manualsExample(String language) throws IOException {
        return String.join("\n", Manual.examples("call/clients.md", language)).replace(MANUALS_URL, urls.getFirst());
    }

    private static void copyScript(String name, Path into) throws IOException {
        try (InputStream script = ClientsTest.class.getResourceAsStream(name)) {
            Files.copy(script, into.resolve(name));
        }
    }

    /** Compiles a copy of the client together with the scripts. Null on a machine with no Node.js. */
    private static Shell buildTypeScript() throws IOException {
        Path copy = Files.createDirectories(folder.resolve("typescript/test")).getParent();
        var shell = new Shell(
                copy,
                Map.of("CLIENT", Manual.CHECKOUT.resolve("clients/typescript").toString()));
        if (!shell.run("node -p 'parseInt(process.versions.node) >= 20' || true")
                .contains("true")) {
            return null;
        }
        Files.writeString(copy.resolve("test/example.ts"), manualsExample("ts"));
        for (String name : List.of("counting.ts", "echo.ts")) {
            copyScript(name, copy.resolve("test"));
        }
        shell.run("cp -R \"$CLIENT\"/src \"$CLIENT\"/*.json . && npm ci --prefer-offline --no-audit && npm run build");
        return shell;
    }
}
