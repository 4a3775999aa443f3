package dev.stillframe.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TextFileTest {
    private static final int NOBODY = 65534;

    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRewriteKeepsLinksModeAndLineEndings(boolean hardLinked) throws IOException {
        Path real = Files.writeString(dir.resolve("real"), "\uFEFFa long first text\r\n");
        Files.setPosixFilePermissions(real, PosixFilePermissions.fromString("rw-r-----"));
        Path other = hardLinked ? Files.createLink(dir.resolve("other"), real) : real;
        Path link = Files.createSymbolicLink(dir.resolve("link"), Path.of("real"));

        PrivateFile.write(link, "b\nc");

        assertThat(link).isSymbolicLink();
        assertThat(Files.readString(other)).isEqualTo("\uFEFFb\r\nc\r\n");
        assertThat(PrivateFile.read(link)).isEqualTo("b\nc");
        assertThat(modeOf(real)).isEqualTo("rw-r-----");
        assertThat(dir).isDirectoryNotContaining("glob:**/.*");
    }

    @Test
    void aGroupThatMayWriteInAFolderMayTakeItsLocks() throws IOException {
        Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwxrwx---"));

        Ownership.openLock(dir.resolve("lock")).close();

        assertThat(modeOf(dir.resolve("lock"))).matches("rw-.w-.*");
    }

    @Test
    void rootLeavesAFileToItsOwnerAndGivesNewOnesToTheFolders() throws IOException {
        assumeRoot();
        Path old = Files.writeString(dir.resolve("old"), "a");
        Files.setAttribute(old, "unix:uid", 1234);
        Files.setAttribute(old, "unix:gid", 4321);
        Path home = Files.createDirectory(dir.resolve("home"));
        Files.setAttribute(home, "unix:uid", NOBODY);

        PrivateFile.write(old, "b");
        PrivateFile.write(dir.resolve("like"), "c", old);
        ClientKeys.rotate(ClusterPlan.loopback(1, 1, 7000).withTls().create(home), "admin", _ -> {});

        for (Path file : List.of(old, dir.resolve("like"))) {
            assertThat(Files.readAttributes(file, "unix:uid,gid"))
                    .containsEntry("uid", 1234)
                    .containsEntry("gid", 4321);
        }
        try (Stream<Path> files = Files.walk(home)) {
            for (Path file : files.toList()) {
                assertThat(Files.getAttribute(file, "unix:uid")).as("%s", file).isEqualTo(NOBODY);
            }
        }
    }

    @Test
    void aKeyIsNotWrittenThroughOneUsersLinkToAnothersFile() throws IOException {
        assumeRoot();
        Path roots = Files.writeString(dir.resolve("roots"), "a");
        Path link = Files.createSymbolicLink(dir.resolve("link"), roots);
        Files.setAttribute(link, "unix:uid", NOBODY, LinkOption.NOFOLLOW_LINKS);

        assertThatThrownBy(() -> PrivateFile.write(link, "b")).hasMessageContaining("another user's file");
        assertThat(roots).hasContent("a");
    }

    @ParameterizedTest
    @CsvSource({"one two three four, ONE THREE", "one three, ONE TWO THREE FOUR"})
    void aWriteInPlaceThatStopsAtAnyByteReadsAsOldOrNew(String before, String after) throws IOException {
        Path file = Files.writeString(dir.resolve("file"), before);
        Path other = Files.createLink(dir.resolve("other"), file);
        byte[] journal = new Overwrite(before.getBytes(UTF_8), after.getBytes(UTF_8)).toBytes();
        byte[] padded = (after + "\n".repeat(Math.max(0, before.length() - after.length()))).getBytes(UTF_8);

        for (int written = 0; written <= padded.length; written++) {
            byte[] torn = Arrays.copyOf(before.getBytes(UTF_8), Math.max(written, before.length()));
            System.arraycopy(padded, 0, torn, 0, written);
            Files.write(TextFile.journalOf(file), journal);
            Files.write(file, torn);

            assertThat(TextFile.read(file)).isEqualTo(written == 0 ? before : after);
            TextFile.write(file, "next");
            assertThat(other).hasContent("next");
        }
        Files.write(TextFile.journalOf(file), journal);
        assertThat(TextFile.read(Files.writeString(file, "copied since"))).isEqualTo("copied since");
    }

    @Test
    void aCertificateKeepsItsCommentsAndIsClosedBeforeItsKeyMovesIn() throws Exception {
        NodeFolder node = ClusterPlan.loopback(1, 1, 7000).withTls().create(dir).node(0);
        Path pem = node.tlsCertificate();
        Files.writeString(pem, "# above\n" + Files.readString(pem) + "# below\n");
        Files.setPosixFilePermissions(pem, PosixFilePermissions.fromString("rw-r--r--"));

        Authority.of(dir).issue(node, 1);

        assertThat(pem).content().startsWith("# above\n-----BEGIN PRIVATE").endsWith("-----\n# below\n");
        assertThat(PemFile.certificates(pem)).map(Edition::of).containsExactly(1);
        assertThat(modeOf(pem)).isEqualTo("rw-------");
    }

    private void assumeRoot() throws IOException {
        assumeTrue(Files.getAttribute(dir, "unix:uid").equals(0), "only root can give a file away");
    }

    private static String modeOf(Path file) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
    }
}
