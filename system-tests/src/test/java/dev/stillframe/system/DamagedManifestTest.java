package dev.stillframe.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.cluster.Backup;
import dev.stillframe.cluster.ClusterException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The manifest of a backup decides where its rows are looked for, so damage to it must show. */
class DamagedManifestTest {
    @TempDir
    static Path dir;

    private static Path backup;
    private static Path manifest;
    private static String sound;

    @BeforeAll
    static void backUp() throws IOException {
        backup = dir.resolve("backup");
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(2, 1), dir.resolve("old"))) {
            cluster.succeed(0, "update/cell-0/put", "{\"key\": \"a\", \"value\": \"1\"}");
            cluster.succeed(0, "update/cell-1/put", "{\"key\": \"a\", \"value\": \"1\"}");
            Cli.run("backup", backup, "--cluster", cluster.folder().path()).output();
        }
        manifest = backup.resolve("backup.toml");
        sound = Files.readString(manifest);
    }

    @Test
    void noChangedDigitGoesUnseen() throws IOException {
        for (int at = 0; at < sound.length(); at++) {
            if (Character.isDigit(sound.charAt(at))) {
                var damaged = new StringBuilder(sound);
                damaged.setCharAt(at, (char) (sound.charAt(at) ^ 1));
                Files.writeString(manifest, damaged);
                assertThatThrownBy(() -> Backup.open(backup)).isInstanceOf(ClusterException.class);
            }
        }
    }

    @Test
    void otherLineEndingsAreNoDamage() throws IOException {
        Files.writeString(manifest, sound.replace("\n", "\r\n"));
        assertThat(Backup.open(backup).topology().foundingGroups()).isEqualTo(2);
    }

    @Test
    void oneFromBeforeChecksumsIsHeldToItsRows() throws IOException {
        String old = sound.replaceFirst("checksum = .*\n", "");
        assertThat(restore(old.replace("founding_groups = 2", "founding_groups = 1"))
                        .complaint())
                .contains("founding_groups = 2");
        assertThat(restore(old.replaceFirst("g1 = .*\n", "")).complaint()).contains("lacks g1");
        restore(old).output();
    }

    private static Cli restore(String text) throws IOException {
        Files.writeString(manifest, text);
        return Cli.run("restore", backup, "--dir", Files.createTempDirectory(dir, "new"));
    }
}
