package dev.stillframe.system;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClientKeys;
import dev.stillframe.cluster.ClusterFile;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.KeyExchange;
import dev.stillframe.cluster.PrivateFile;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No command hands out a key, a certificate or a limit from a copy of the folder that is older than what the nodes run with. */
class StaleFolderTest {
    @TempDir
    static Path live;

    private static TestCluster cluster;

    @TempDir
    Path copy;

    @BeforeAll
    static void start() {
        cluster = TestCluster.start(TestCluster.plan(1, 3).withTls(), live);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aRotationJudgesEveryNodesFolder() throws IOException {
        fetch("");
        run("rotate certificates", live).output();
        fetch("g0-r0");

        assertThat(run("rotate cluster-key --wait-s 0", copy).complaint())
                .contains("nothing was changed", "g0-r1 has older keys");
    }

    @Test
    void aNameOfTheClusterIsGivenUpOnlyByConsent() throws IOException {
        fetch("");
        Path file = live.resolve(ClusterFile.NAME);
        String nameless = Files.readString(file);
        Files.writeString(file, nameless.replace("\ntls = ", "\nnames = [\"shop.example\"]\ntls = "));
        run("rotate certificates --renamed --wait-s 60", live).output();

        assertThat(run("rotate cluster-key --wait-s 0", copy).complaint())
                .contains("nothing was changed", "g0-r0 has older keys or certificates");
        assertThat(run("status", copy).output()).doesNotContain("Copy its folder to its host");
        Files.writeString(file, nameless);
        for (String command : new String[] {"rotate certificates", "replace g0-r2 --host 127.0.0.1"}) {
            assertThat(run(command, live).complaint()).contains("nothing was changed", "[shop.example]");
        }
        run("rotate certificates --drop-names", live).output();
    }

    @Test
    void aFolderWithAnotherSigningKeyIsNotHandedOut() throws IOException {
        fetch("");
        PrivateFile.write(copy.resolve("g0-r2/signing.key"), "ab".repeat(32));

        assertThat(run("rotate certificates --wait-s 0", copy).complaint())
                .contains("nothing was changed", "g0-r2 has another signing.key");
    }

    @Test
    void aRetiredAuthorityIsNotHandedOut() throws IOException {
        run("rotate authority", live).output();
        fetch("");
        Files.delete(copy.resolve("ca.key.next"));
        run("rotate authority --finish", live).output();
        for (String node : new String[] {"g0-r0", "g0-r1", "g0-r2"}) {
            fetch(node);
        }

        assertThat(run("rotate certificates --wait-s 0", copy).complaint())
                .contains("nothing was changed", "has an authority that");
    }

    @Test
    void aLeftoverOfAFinishedRotationIsNoNewAuthority() throws IOException {
        Path next = live.resolve("ca.key.next");
        run("rotate authority", live).output();
        String leftover = Files.readString(next);
        run("rotate authority --finish", live).output();
        String retired = Files.readString(live.resolve("ca.pem")).strip();

        PrivateFile.write(next, leftover);
        run("rotate authority", live).output();
        run("rotate authority --finish", live).output();
        assertThat(Files.readString(live.resolve("ca.pem"))).doesNotContain(retired);

        fetch("");
        PrivateFile.write(copy.resolve("ca.key.next"), leftover);
        assertThat(run("rotate authority --finish --wait-s 0", copy).complaint())
                .contains("no new authority");
    }

    @Test
    void aSuccessorGetsNoLimitThatNoNodeHas() throws IOException {
        fetch("");
        Path file = copy.resolve(ClusterFile.NAME);
        Files.writeString(file, Files.readString(file).replaceFirst("value_bytes = [0-9]+", "value_bytes = 1000"));

        assertThat(run("replace g0-r2 --host 127.0.0.1", copy).complaint())
                .contains("nothing was changed", "value_bytes = 1000");
        assertThat(ClusterFolder.open(copy).config().member(2).generation()).isZero();
    }

    @Test
    void anEarlierReleasesCommandChangesNoKey() throws IOException {
        fetch("");
        ClientKeys.add(ClusterFolder.open(copy), "reports", false, false, true, List.of());
        byte[] keys = ClusterFolder.open(copy).config().keyFile().keyring().toBytes();

        try (var admin = new AdminClient(ClusterFolder.open(live))) {
            var request = admin.request(0, KeyExchange.PATH).POST(BodyPublishers.ofByteArray(keys));
            assertThat(admin.send(0, request, TestCluster.PATIENCE).statusCode())
                    .isEqualTo(400);
        }
        assertThat(run("key list", live).output()).doesNotContain("reports");
    }

    /** Copies a part of the folder from which the nodes run, without their data. */
    private void fetch(String part) throws IOException {
        for (String folder : part.isEmpty() ? new String[] {"", "g0-r0", "g0-r1", "g0-r2"} : new String[] {part}) {
            Path to = Files.createDirectories(copy.resolve(folder));
            try (Stream<Path> files = Files.list(live.resolve(folder))) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    Files.copy(file, to.resolve(file.getFileName()), REPLACE_EXISTING, COPY_ATTRIBUTES);
                }
            }
        }
    }

    private static Cli run(String command, Path folder) {
        return Cli.run(Stream.concat(Stream.of(command.split(" ", -1)), Stream.of("--cluster", folder))
                .toArray());
    }
}
