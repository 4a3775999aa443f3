package dev.stillframe.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;

/** A small text file such as a key, which only its owner can read unless the operator has opened it to others. */
public final class PrivateFile {
    static final FileAttribute<?> OWNER_ONLY =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

    private PrivateFile() {}

    /** Writes a {@link TextFile}, with the byte order mark and the line endings that it had. */
    public static void write(Path file, String text) {
        write(file, text, file);
    }

    /** A file that is new is open to the same users as {@code model}. */
    static void write(Path file, String text, Path model) {
        try {
            Ownership.requireOwnTarget(file, TextFile.target(file));
            String old = Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
            String lines = (text + "\n").replace("\n", TextFile.newlineOf(old));
            TextFile.write(file, old.startsWith("\uFEFF") ? "\uFEFF" + lines : lines, model);
        } catch (IOException e) {
            throw ClusterException.of("cannot write " + file, e);
        }
    }

    /** Before a secret moves from one file into another, which must not show it to more users. */
    static void closeLike(Path model, Path file) throws IOException {
        if (Files.exists(model)
                && Files.exists(file)
                && !Files.getPosixFilePermissions(model).containsAll(Files.getPosixFilePermissions(file))) {
            Ownership.requireOwnTarget(file, TextFile.target(file));
            Files.setPosixFilePermissions(file, Files.getPosixFilePermissions(model));
            Ownership.copy(model, TextFile.target(file));
        }
    }

    public static String read(Path file) {
        try {
            return textOf(file).replace("\uFEFF", "").replace("\r\n", "\n").strip();
        } catch (IOException e) {
            throw ClusterException.of("cannot read " + file.getFileName(), e);
        }
    }

    /** Windows PowerShell saves a command's output as UTF-16, with a byte order mark. */
    private static String textOf(Path file) throws IOException {
        try {
            return TextFile.read(file);
        } catch (CharacterCodingException e) {
            byte[] bytes = Files.readAllBytes(file);
            if (!new String(bytes, ISO_8859_1).matches("(?s)(\\xFF\\xFE|\\xFE\\xFF).*")) {
                throw e;
            }
            return new String(bytes, UTF_16);
        }
    }
}
