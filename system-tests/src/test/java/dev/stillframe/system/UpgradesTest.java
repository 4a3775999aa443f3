package dev.stillframe.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.LocalCluster;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.group.catalog.Release;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A deployment is refused if it could not read what is stored, and one that is accepted leaves nothing behind. */
class UpgradesTest {
    private static TestCluster cluster;

    @TempDir
    static Path dir;

    @BeforeAll
    static void start() {
        ClusterFolder folder = TestCluster.plan(2, 1).create(dir.resolve("cluster"));
        cluster = TestCluster.start(folder, new LocalCluster.Options(320, false, TestCluster.OPTIONS.jvmFlags()));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aFieldThatHoldsDataGoesOnlyByBeingErasedAndMayThenReturnWithOtherConstants() throws IOException {
        deploy(users("tiers", "record User(String name, Tier tier) {} enum Tier { GOLD }"));
        call("update/tiers/put", "{\"name\": \"ann\", \"tier\": \"GOLD\"}");
        byte[] without = users("tiers", "record User(String name) {}");
        byte[] returning = users("tiers", "record User(String name, Tier tier) {} enum Tier { BASIC }");

        assertThatThrownBy(() -> deploy(returning)).hasMessageContainingAll("tiers.users", "GOLD");
        assertThatThrownBy(() -> deploy(without)).hasMessageContainingAll("tiers.users", "--erase User.tier");
        assertThat(call("read/tiers/get", "\"ann\"")).contains("GOLD");

        Path jar = Files.write(dir.resolve("without.jar"), without);
        Cli.run("deploy", jar, "--cluster", dir.resolve("cluster"), "--erase", "User.tier")
                .output();
        deploy(returning);
        assertThat(call("read/tiers/get", "\"ann\"")).contains("\"tier\":null");
    }

    @Test
    void aConstructorMustAcceptWhatIsStored() throws IOException {
        deploy(users("mail", "record User(String name) {}"));
        byte[] requiring = users("mail", "record User(String name, String email) { User { email.length(); } }");
        assertThatThrownBy(() -> deploy(requiring)).hasMessageContainingAll("mail.users", "[email]");

        call("update/mail/put", "{\"name\": \"a b\"}");
        byte[] stricter = users("mail", """
                record User(String name) { User { if (name.contains(" ")) throw new IllegalArgumentException("a space"); } }
                """);
        assertThatThrownBy(() -> deploy(stricter)).hasMessageContainingAll("mail.users", "a space");

        deploy(users("mail", "record User(String name, String email) { User { if (email == null) email = \"-\"; } }"));
        assertThat(call("read/mail/get", "\"a b\"")).contains("\"email\":\"-\"");
    }

    @Test
    void aMessageThatWaitsIsJudgedAsARowIs() throws IOException {
        String later = """
                @Exposed public static void later(Update cx, User user) {
                    cx.sendAt(cx.now().plusSeconds(3600), Users::put, user);
                }
                """;
        deploy(users("timed", "record User(String name, Tier tier) {} enum Tier { GOLD }" + later));
        call("update/timed/later", "{\"name\": \"ann\", \"tier\": \"GOLD\"}");
        byte[] without = users("timed", "record User(String name) {}" + later);
        byte[] returning = users("timed", "record User(String name, Tier tier) {} enum Tier { BASIC }" + later);

        assertThatThrownBy(() -> deploy(returning)).hasMessageContainingAll("timed.put", "message", "GOLD");
        assertThatThrownBy(() -> deploy(without)).hasMessageContainingAll("timed.put", "message", "User.tier");
    }

    @Test
    void anUpgradeKeepsTheSpread() throws IOException {
        String source = """
                @Application(name = "wide", services = Wide.class) @Service(name = "wide", shards = 3) class Wide {
                    @Exposed public static int version(Read cx, @ShardKey int key) { return %d; }
                }
                """;
        Path first = Files.write(dir.resolve("first.jar"), TestJars.compile(source.formatted(1)));
        Path second = Files.write(dir.resolve("second.jar"), TestJars.compile(source.formatted(2)));
        Cli.run("deploy", first, "--cluster", dir.resolve("cluster"), "--spread", 2)
                .output();
        Cli.run("deploy", second, "--cluster", dir.resolve("cluster")).output();

        TestCluster.eventually("it runs", () -> call("read/wide/version", "7").equals("2"));
        assertThat(cluster.admin().status().getFirst().json().path("services").has("wide-5"))
                .isTrue();
    }

    @Test
    void oldVersionsAreUnloaded() throws IOException {
        for (int version = 0; version < 8; version++) {
            deploy(TestJars.compile("""
                    @Application(name = "large", services = Large.class) @Service(name = "large") class Large {
                        static final String TEXT = "中".repeat(25_000_000 + %d);
                        @Exposed public static int length(Read cx) { return TEXT.length(); }
                    }
                    """.formatted(version)));
        }
        TestCluster.eventually(
                "the last runs", () -> call("read/large/length", "").equals("25000007"));
        assertThat(cluster.admin().status())
                .allSatisfy(node -> assertThat(
                                node.json().at("/gauges/loaded_release_bytes").asLong())
                        .isBetween(50_000_000L, 110_000_000L));
    }

    private static byte[] users(String name, String types) {
        return TestJars.compile("""
                @Application(name = "%s", services = Users.class) @Service(name = "%1$s") class Users {
                    %s
                    static final Table<String, User> USERS = Table.of("users", String.class, User.class);
                    @Exposed public static void put(Update cx, User user) { cx.put(USERS, user.name(), user); }
                    @Exposed public static Optional<User> get(Read cx, String name) { return cx.get(USERS, name); }
                }
                """.formatted(name, types));
    }

    private static void deploy(byte[] jar) throws IOException {
        cluster.admin().deploy(jar, Release.SAME_SPREAD);
    }

    private static String call(String path, String argument) {
        return cluster.succeed(0, path, argument, "Stillframe-Consistency", path.startsWith("read") ? "fresh" : "frame")
                .body()
                .path("result")
                .toString();
    }
}
