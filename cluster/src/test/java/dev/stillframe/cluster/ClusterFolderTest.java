package dev.stillframe.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterFolderTest {
    @TempDir
    Path dir;

    @Test
    void whatIsWrittenIsReadBack() {
        Limits limits = Limits.DEFAULTS.with(Limit.CALL_DEPTH, 5);
        var plan = new ClusterPlan(new Topology(2, 2), 7000, List.of("a.example@east", "[::1]"), false, limits);

        ClusterConfig written = plan.create(dir).config();

        assertThat(ClusterFolder.open(dir).config()).usingRecursiveComparison().isEqualTo(written);
        assertThat(written.members()).extracting(Member::httpPort).containsExactly(7000, 7001, 7002, 7003);
        assertThat(written.members()).extracting(Member::linkPort).containsExactly(7004, 7005, 7006, 7007);
        assertThat(written.url(written.member(1))).hasToString("https://[::1]:7001");
    }

    @Test
    void keysArePrivateAndNoNodeHoldsTheOperators() throws IOException {
        ClusterFolder folder = ClusterPlan.loopback(1, 1, 7000).withTls().create(dir);
        String authorityKey = PrivateFile.read(dir.resolve("ca.key"));

        try (Stream<Path> files = Files.walk(dir)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                if (file.toString().endsWith(".key")) {
                    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                            .isEqualTo("rw-------");
                }
                if (file.startsWith(dir.resolve("g0-r0")) || file.endsWith("cluster.toml")) {
                    assertThat(file)
                            .content(ISO_8859_1)
                            .doesNotContain(folder.adminKey(), folder.clientKey(), authorityKey);
                }
            }
        }
    }

    @Test
    void aClusterIsNeverOverwritten() {
        ClusterPlan.loopback(1, 1, 7000).create(dir);

        assertThatThrownBy(() -> ClusterPlan.loopback(1, 1, 7000).create(dir))
                .hasMessageContaining("already holds a cluster");
    }

    @Test
    void aFileSavedOnWindowsWorks() throws IOException {
        ClusterConfig written = ClusterPlan.loopback(1, 3, 7000).create(dir).config();

        edit(text -> "\uFEFF" + text.replace("\n", "\r\n"));

        assertThat(ClusterFolder.open(dir).config()).usingRecursiveComparison().isEqualTo(written);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            format = 2       | format = 3           | format must be 1 or 2 for this version
            version = 7      | version = 8          | the cluster is at version 8
            number = 1       | number = 0           | nodes[1].number must be a number that no other node has
            groups = 1       | groups == 1          | line 4 is not TOML
            groups = 1       | groups\u00a0= 1      | groups<U+00A0>= 1
            groups = 1       | ''                   | groups is missing
            groups = 1       | groups = 2           | need 6 [[nodes]], but there are 3
            tls = false      | tls = "no"           | tls must be true or false, not "no"
            call_depth = 16  | call_dept = 16       | unknown key limits.call_dept; the keys there are call_depth
            call_depth = 16  | call_depth = 0       | limits.call_depth must be a whole number from 1
            call_depth = 16  | call_depth = 1.5     | limits.call_depth must be a whole number from 1
            http_port = 7001 | http_port = 7000     | port 7000 of 127.0.0.1 is used twice, by g0-r0 and g0-r1
            http_port = 7001 | http_port = 70010    | nodes[1].http_port must be a whole number from 1 to 65535
            "g0-r1"          | "g0-r0"              | g0-r0 is there twice
            "127.0.0.1"      | "db.example"         | nodes[0].host must be loopback while tls = false
            "127.0.0.1"      | "127.0.0.1:80"       | nodes[0].host must be a host name or an IP address
            public_key = "   | public_key = "0      | nodes[0].public_key must be 64 hexadecimal digits
            name = "client"  | name = "admin"       | client_keys[1].name must be a name that no other key has
            """)
    void aMistakeIsNamed(String right, String wrong, String message) throws IOException {
        ClusterPlan.loopback(1, 3, 7000).create(dir);

        edit(text -> text.replaceAll("(?<!\\w)" + Pattern.quote(right), wrong));

        assertThatThrownBy(() -> ClusterFolder.open(dir))
                .isInstanceOf(ClusterException.class)
                .hasMessageContainingAll("cluster.toml", message);
    }

    @Test
    void aKeyIsAddedAndRevokedWithoutTouchingTheRest() throws IOException {
        ClusterPlan.loopback(1, 1, 7000).create(dir);
        String before = Files.readString(dir.resolve("cluster.toml"));

        String key = ClientKeys.add(ClusterFolder.open(dir), "shop", false, false, true, List.of("cart"));
        ClientKey stored = ClusterFolder.open(dir).config().clientKeys().getLast();
        ClientKeys.revoke(ClusterFolder.open(dir), "shop");

        assertThat(stored.sha256()).isEqualTo(ClientKey.hash(key));
        assertThat(List.of("cart", "carts", "auth")).map(stored::mayCall).containsExactly(true, false, false);
        assertThat(Files.readString(dir.resolve("cluster.toml"))
                        .replaceFirst("revoked_keys = \\[\"shop:\\w+\"].*", "")
                        .replaceFirst("replaced_grants = \\[\"\\w+\", \"\\w+\"].*", ""))
                .isEqualToIgnoringNewLines(before);
        assertThatThrownBy(() -> ClientKeys.revoke(ClusterFolder.open(dir), "admin"))
                .hasMessageContaining("the only admin key");
    }

    @Test
    void anEditKeepsTheFilesPermissions() throws IOException {
        ClusterFolder folder = ClusterPlan.loopback(1, 1, 7000).create(dir);
        var permissions = PosixFilePermissions.fromString("r--r-----");
        Path file = Files.setPosixFilePermissions(dir.resolve("cluster.toml"), permissions);

        ClientKeys.revoke(folder, "client");

        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(permissions);
    }

    @ParameterizedTest
    @ValueSource(strings = {"10.0.0", "1", "999.1.1.1", "db.1", "a..b", "db_1", "db1:7000"})
    void aHostThatNoClientCouldCallIsRefused(String host) {
        assertThatThrownBy(() -> new ClusterPlan(new Topology(1, 1), 7000, List.of(host), true, Limits.DEFAULTS))
                .hasMessageContaining("'" + host + "' is not a host name");
    }

    private void edit(UnaryOperator<String> change) throws IOException {
        Path file = dir.resolve("cluster.toml");
        Files.writeString(file, change.apply(Files.readString(file)));
    }
}
