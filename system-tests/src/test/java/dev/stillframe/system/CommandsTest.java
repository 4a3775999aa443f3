package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.stillframe.cluster.ClientKey;
import dev.stillframe.cluster.ClusterFile;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.FreePorts;
import dev.stillframe.cluster.Installation;
import dev.stillframe.core.app.TestJars;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands, used as the manual describes them. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CommandsTest {
    private final ObjectMapper json = new ObjectMapper();

    @TempDir
    Path dir;

    @AfterEach
    void stopWhatIsLeft() {
        ProcessHandle.current().children().forEach(ProcessHandle::destroy);
    }

    @Test
    void aDevelopmentClusterIsDeployedToCalledInspectedAndResumed() throws IOException {
        int port = FreePorts.find(4);
        Process dev = ready(Cli.start("dev", "--groups", 2, "--replicas", 1, "--dir", dir, "--port", port));

        Cli.run("deploy", "probe", "--cluster", dir).output();
        JsonNode put = json.readTree(
                Cli.run("call", "update", "cell-1", "put", "{\"key\": \"a\", \"value\": \"1\"}", "--cluster", dir)
                        .output());
        JsonNode status =
                json.readTree(Cli.run("status", "--cluster", dir, "--json").output());
        String log = Cli.run("log", "g1", "--cluster", dir, "--from", put.at("/heights/g1"))
                .output();

        assertThat(status.at("/services/cell-1").asText()).isEqualTo("g1");
        assertThat(List.of("id", "group", "url", "role"))
                .map(field -> status.at("/nodes/1/" + field).asText())
                .containsExactly("g1-r0", "g1", "http://127.0.0.1:" + (port + 1), "leader");
        assertThat(json.readTree(log).at("/updates/0/argument/value").asText()).isEqualTo("1");
        assertThat(Cli.run("node", dir.resolve("g0-r0")).complaint()).contains("already running");

        killLeavingNoOrphans(dev);
        assertThat(Cli.run("status", "--cluster", dir).output()).contains("down", "g0: STUCK: 0 of 1 replicas");
        assertThat(Cli.run("dev", "--groups", 3, "--dir", dir).complaint()).contains("--groups 2, not 3");

        dev = ready(Cli.start("dev", "--dir", dir));
        assertThat(Cli.run("call", "read", "cell-1", "walk", "{\"keys\": [\"a\"]}", "--cluster", dir)
                        .output())
                .contains("\"a\":\"1\"");
        killLeavingNoOrphans(dev);
    }

    @Test
    void whatARollbackLeavesIsShownAndCanBeDropped(@TempDir Path jars) throws IOException {
        String source = """
                @Application(name = "shop", services = {Front.class %s}) class Shop {}
                @Service(name = "front") class Front {}
                @Service(name = "notes") class Notes {
                    static final Table<String, String> TEXTS = Table.of("texts", String.class, String.class);
                    @Exposed public static void put(Update cx) { cx.put(TEXTS, "a", "1"); }
                }
                """;
        Path first = Files.write(jars.resolve("1.jar"), TestJars.compile(source.formatted("")));
        Path second = Files.write(jars.resolve("2.jar"), TestJars.compile(source.formatted(", Notes.class")));
        try (var cluster = TestCluster.start(TestCluster.plan(2, 1), dir)) {
            cluster.admin().deploy(first, 1);
            cluster.admin().deploy(second, 1);
            cluster.succeed(0, "update/notes/put", "{}");
            assertThat(Cli.run("drop", "notes", "--cluster", dir).complaint())
                    .contains("no removed table or service named notes");

            cluster.admin().deploy(first, 1);

            assertThat(Cli.run("status", "--cluster", dir).output()).contains("`stillframe drop notes.texts`");
            Cli.run("drop", "notes.texts", "--cluster", dir).output();
            assertThat(Cli.run("status", "--cluster", dir).output()).doesNotContain("notes");
        }
    }

    @Test
    void theDemoChecksItsPages() {
        assertThat(Cli.run("demo", "--once", "--port", FreePorts.find(20)).output())
                .contains(": 0 wrong");
    }

    @Test
    void mistakesAreNamed() {
        assertThat(Cli.run("stauts").complaint()).contains("stillframe status");
        assertThat(Cli.run("status", "--cluster", dir).complaint()).contains("has no cluster.toml");
        assertThat(Cli.run("init", "--dir", dir, "--replicas", 0).complaint()).contains("replicas must be from 1");
        Cli.run("init", "--dir", dir, "--port", FreePorts.find(20)).output();
        assertThat(Cli.run("node", dir).complaint()).contains("such as DIR/g0-r0");
        assertThat(Cli.run("call", "update", "a", "b", "--idempotency-key", "a\tb", "--cluster", dir)
                        .complaint())
                .contains("one line of ASCII");
        assertThat(Cli.run("verify", dir, "--app", "probe", "--cluster", dir).complaint())
                .contains("cannot read " + dir);
        assertThat(Cli.run("log", "g3", "--cluster", dir).complaint()).contains("g0 to g2");
        assertThat(Cli.run("deploy", "nothing.jar", "--cluster", dir).complaint())
                .contains("neither a jar");
        assertThat(Cli.run("deploy", "probe", "--cluster", dir).complaint()).contains("no node is ready");
    }

    @Test
    void keysThatAreChangedAtOnceAreAllChanged() {
        TestCluster.plan(1, 1).create(dir);
        List<String> names = List.of("a", "b", "c", "d", "e");

        List<Process> edits = Stream.concat(
                        names.stream().map(name -> Cli.start("key", "add", name, "--cluster", dir)),
                        Stream.of(Cli.start("key", "revoke", "client", "--never-started", "--cluster", dir)))
                .toList();

        assertThat(edits).map(edit -> edit.onExit().join().exitValue()).containsOnly(0);
        assertThat(ClusterFolder.open(dir).config().clientKeys())
                .map(ClientKey::name)
                .containsExactlyInAnyOrder("admin", "a", "b", "c", "d", "e");
    }

    @Test
    void noKeyIsMadeWithMoreRightsThanWereAskedFor() {
        TestCluster.plan(1, 1).create(dir);

        assertThat(Cli.run("key", "add", "k", "--admin", "--reads-only", "--cluster", dir)
                        .complaint())
                .contains("cannot be limited");
        assertThat(Cli.run("key", "add", "k", "--services", ",", "--cluster", dir)
                        .complaint())
                .contains("names no service");
    }

    @Test
    void anUpdateThatGetsNoAnswerNamesTheKeyToRetryWith() {
        TestCluster.plan(1, 1).create(dir);

        assertThat(Cli.run("call", "update", "cell-0", "put", "--node", "g0-r0", "--cluster", dir)
                        .complaint())
                .containsPattern("outcome_unknown: cannot reach g0-r0.*--idempotency-key [0-9a-f-]{36}");
    }

    @Test
    void anArgumentThatTheLocaleHasGarbledIsNotSent() throws IOException {
        String call = "LC_ALL=C sh \"$0\" call update cell-0 put \"$(printf '\\351')\" --cluster . 2>&1";
        String launcher =
                Installation.current().home().resolve("bin/stillframe").toString();

        Process shell = new ProcessBuilder("sh", "-c", call, launcher).start();

        assertThat(shell.inputReader().readLine()).contains("not text in this locale's encoding");
    }

    @Test
    void noCommandTakesAGarbledArgumentOrGarblesItsOutput() throws IOException {
        String launcher =
                Installation.current().home().resolve("bin/stillframe").toString();
        String export =
                "LC_ALL=C sh \"$0\" export a.b --from . --at latest --to x --prefix \"$(printf '\\303\\274')\" 2>&1";
        assertThat(new ProcessBuilder("sh", "-c", export, launcher)
                        .start()
                        .inputReader()
                        .readLine())
                .contains("not text in this locale's encoding");

        TestCluster.plan(1, 1).create(dir);
        Starts.edit(dir.resolve(ClusterFile.NAME), text -> "\"b\u00fccherei\" = 1\n" + text);
        Process status = new ProcessBuilder(
                        "sh", "-c", "LC_ALL=C sh \"$0\" status --cluster \"$1\" 2>&1", launcher, dir.toString())
                .start();
        assertThat(new String(status.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .contains("b\u00fccherei");
    }

    private static Process ready(Process dev) throws IOException {
        assertThat(dev.inputReader().readLine()).startsWith("ready");
        return dev;
    }

    private static void killLeavingNoOrphans(Process dev) {
        List<ProcessHandle> nodes = dev.children().toList();
        assertThat(nodes).hasSize(2);
        dev.destroyForcibly();
        // A process that has exited but has not been reaped has no command.
        eventually(
                "the nodes are gone",
                () -> nodes.stream().allMatch(node -> node.info().command().isEmpty()));
    }
}
