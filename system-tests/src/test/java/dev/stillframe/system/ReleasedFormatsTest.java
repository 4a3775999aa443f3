package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.stillframe.cluster.Backup;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.DataFolder;
import dev.stillframe.cluster.NodeFolder;
import dev.stillframe.cluster.ShardMover;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.group.checkpoint.StateFiles;
import dev.stillframe.core.replica.LoneHost;
import dev.stillframe.core.replica.Replica;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.server.conversion.FileFormats;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a release stored must open, whole, in every later one. Each {@link Recording} is of one release. */
@ParameterizedClass
@ValueSource(strings = {"e6bc0b3", "798790a", "80882e4", "0b03404", "cb5cb69", "5f48fcb", "7187524"})
class ReleasedFormatsTest {
    private static final ObjectMapper JSON = new ObjectMapper();

    private final Recording released;

    @TempDir
    Path dir;

    ReleasedFormatsTest(String commit) {
        released = new Recording(commit);
    }

    /** The backup was taken last, so its digests cover the checkpoints and every update in the logs. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aCheckpointAndItsLogReplayToTheSameDigest(int group) throws IOException {
        Backup backup = Backup.open(released.resolve("backup"));

        JsonNode atFrame = askAlone(group, (replica, done) -> {
            List<String> upToFrame = new String(replica.log(0, Integer.MAX_VALUE), UTF_8)
                    .lines()
                    .filter(line -> stampOf(line) <= backup.frame())
                    .toList();
            done.accept(new Answer(upToFrame.getLast().getBytes(UTF_8)));
        });

        assertThat(atFrame.path("digest").asText())
                .isEqualTo(HexFormat.of().formatHex(backup.digests().get(group)));
    }

    @Test
    void aRetryGetsTheReplyThatWasStored() throws IOException {
        Request retry = Request.update("desk", "note", "[1]".getBytes(UTF_8), "kept");

        JsonNode reply = askAlone(0, (replica, done) -> replica.submit(retry, done));

        for (String field : List.of("result", "heights", "frame", "read_heights")) {
            assertThat(reply.get(field))
                    .as(field)
                    .isEqualTo(released.saved("keyed.json").required(field));
        }
    }

    @Test
    void theClusterServesItsRowsAndTakesItsTokens() throws IOException {
        try (TestCluster cluster = TestCluster.upgrade(copyOfCluster())) {
            assertHoldsEverything(
                    cluster,
                    "Stillframe-Token",
                    released.saved("answer.json").required("token").asText());
            assertThat(cluster.folder().recordedVersion()).isEqualTo(Version.NEWEST);
            assertProofHoldsBy(cluster.folder().path());
        }
    }

    @Test
    void itsShardsMoveWithTheirKeysAndMessages() throws IOException {
        try (TestCluster cluster = TestCluster.upgrade(copyOfCluster())) {
            var mover = new ShardMover(cluster.folder().config(), cluster.admin(), _ -> {});
            mover.move("desk", 1);
            mover.move("bell", 0);

            assertHoldsEverything(
                    cluster,
                    "Stillframe-Token",
                    released.saved("answer.json").required("token").asText());
            // The key was stored for a caller with no client key.
            var retry = HttpRequest.newBuilder(cluster.folder()
                            .config()
                            .url(cluster.folder().config().member(1))
                            .resolve("/v1/update/desk/note"))
                    .header("Idempotency-Key", "kept")
                    .POST(HttpRequest.BodyPublishers.ofString("[1]"));
            JsonNode reply = TestCluster.Result.of(cluster.admin().send(1, retry, TestCluster.PATIENCE))
                    .body();
            assertThat(reply.get("heights"))
                    .isEqualTo(released.saved("keyed.json").required("heights"));
        }
    }

    @Test
    void theBackupRestores() throws IOException {
        ClusterFolder restored =
                Backup.open(released.resolve("backup")).restore(TestCluster.plan(2, 1), dir.resolve("restored"));

        try (TestCluster cluster = TestCluster.start(restored)) {
            assertHoldsEverything(cluster);
        }
    }

    @Test
    void theProofHolds() {
        assertProofHoldsBy(released.resolve("cluster"));
    }

    private void assertProofHoldsBy(Path cluster) {
        Path answer = released.resolve("answer.json");
        Path jar = released.resolve("archive.jar");

        assertThat(Cli.run("verify", answer, "--cluster", cluster, "--app", jar).output())
                .startsWith("verified desk.everything");
    }

    private void assertHoldsEverything(TestCluster cluster, String... headers) throws IOException {
        assertThat(cluster.succeed(1, "read/desk/everything", "null", headers)
                        .body()
                        .path("result"))
                .isEqualTo(released.saved("answer.json").required("result"));
        eventually(
                "the message that was in flight arrives",
                () -> cluster.succeed(0, "read/bell/rings", "null")
                                .body()
                                .path("result")
                                .asInt()
                        == 3);
    }

    /** Starts a group's replica at the moment at which it was killed, so that nothing in it has expired. */
    private JsonNode askAlone(int group, BiConsumer<Replica, Consumer<Response>> question) throws IOException {
        NodeFolder node = copyOfCluster().node(group);
        var settings = new Settings(
                node.config().topology(),
                group,
                node.config().limits(),
                node.clusterSecret(),
                node.signingKey(),
                1 << 30);
        var responses = new ArrayList<Response>();
        try (DataFolder old = DataFolder.lock(node.data());
                DataFolder converted = DataFolder.lock(dir.resolve("converted"))) {
            DataFolder data = old;
            if (StateFiles.lastIsWhole(old)) {
                FileFormats.convert(old, converted);
                data = converted;
            }
            long frame = Backup.open(released.resolve("backup")).frame();
            var host = new LoneHost(data, frame);
            Replica replica = Replica.start(settings, host);
            // The other group would be its witness.
            host.runUntil(replica, () -> replica.status().gauges().getOrDefault("awaits_witnesses", 0L) > 0);
            replica.forceElection();
            host.runUntil(replica, () -> replica.status().stamp() > frame);
            question.accept(replica, responses::add);
            host.runUntil(replica, () -> !responses.isEmpty());
        }
        assertThat(responses).singleElement().isInstanceOf(Answer.class);
        return JSON.readTree(((Answer) responses.getFirst()).json());
    }

    private ClusterFolder copyOfCluster() throws IOException {
        return released.copyTo(dir.resolve("cluster"));
    }

    private static long stampOf(String line) {
        return TestCluster.Result.of(200, line.getBytes(UTF_8))
                .body()
                .required("stamp")
                .asLong();
    }
}
