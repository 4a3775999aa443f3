package dev.stillframe.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.UUID;

/**
 * Reads and rewrites the small files that operators also handle. A rewrite changes a file's text and nothing else: its
 * owner, group, mode, extended attributes and links stay. After a crash, {@link #read} gives the old text or the new.
 *
 * <p>A draft takes the file's name where it can. Where that would lose a hard link or the owner, or the file is a mount
 * point, the file is written in place, under an {@link Overwrite} that is kept beside it meanwhile.
 */
public final class TextFile {
    private static final int MOST_LINKS = 40;

    private TextFile() {}

    public static String read(Path file) throws IOException {
        return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytesOf(target(file)))).toString();
    }

    /** A file that is new is private to its folder's owner. One writer at a time may call this for a file. */
    public static void write(Path file, String text) throws IOException {
        write(file, text, file);
    }

    /** If the file is new, it gets the owner, group and mode of {@code model}, where that exists. */
    static void write(Path file, String text, Path model) throws IOException {
        Path target = target(file);
        byte[] bytes = text.getBytes(UTF_8);
        boolean exists = Files.exists(target);
        Path draft = target.resolveSibling(".draft-" + UUID.randomUUID());
        try {
            boolean sameOwner = draft(draft, exists ? target : model, bytes);
            if (!exists) {
                Files.move(draft, target, ATOMIC_MOVE);
            } else if (!sameOwner || hasOtherNames(target) || !tryToRename(draft, target)) {
                Files.delete(draft);
                overwrite(target, bytes, draft);
            }
            Files.deleteIfExists(journalOf(target));
            DataFolder.sync(target.resolveSibling("."));
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    /** The file that a name's symbolic links lead to, which need not exist. */
    static Path target(Path file) throws IOException {
        Path target = file.toAbsolutePath();
        for (int links = 0; Files.isSymbolicLink(target); links++) {
            if (links == MOST_LINKS) {
                throw new IOException(file + " is a loop of symbolic links");
            }
            target = target.resolveSibling(Files.readSymbolicLink(target));
        }
        return target;
    }

    /** The line ending of a text's first line. */
    static String newlineOf(String text) {
        return text.startsWith("\r\n", text.indexOf('\n') - 1) ? "\r\n" : "\n";
    }

    static Path journalOf(Path target) {
        return target.resolveSibling("." + target.getFileName() + ".overwrite");
    }

    private static byte[] bytesOf(Path target) throws IOException {
        byte[] found = Files.readAllBytes(target);
        try {
            return Files.isReadable(journalOf(target))
                    ? Overwrite.of(Files.readAllBytes(journalOf(target))).mend(found)
                    : found;
        } catch (NoSuchFileException _) {
            return Files.readAllBytes(target); // The writer has just finished.
        }
    }

    /** Returns whether the draft has the model's owner and group. */
    private static boolean draft(Path draft, Path model, byte[] bytes) throws IOException {
        if (!Files.exists(model)) {
            Files.createFile(draft, PrivateFile.OWNER_ONLY);
            fill(draft, bytes, draft);
            Ownership.inherit(draft);
            return true;
        }
        Files.copy(model, draft, COPY_ATTRIBUTES); // Java has no other way to copy an access control list.
        boolean sameOwner = Ownership.copy(model, draft);
        fill(draft, bytes, model);
        return sameOwner;
    }

    private static void fill(Path draft, byte[] bytes, Path model) throws IOException {
        Object mode = Files.getAttribute(model, "unix:mode");
        Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString("rw-------"));
        try (FileChannel channel = FileChannel.open(draft, WRITE, TRUNCATE_EXISTING, NOFOLLOW_LINKS)) {
            writeAll(channel, bytes);
            Files.setAttribute(draft, "unix:mode", mode, NOFOLLOW_LINKS);
            channel.force(true);
        }
    }

    private static boolean hasOtherNames(Path target) throws IOException {
        return (int) Files.getAttribute(target, "unix:nlink") > 1;
    }

    private static boolean tryToRename(Path draft, Path target) throws IOException {
        try {
            Files.move(draft, target, ATOMIC_MOVE);
            return true;
        } catch (FileSystemException _) {
            return false; // As for a file that is mounted into a container.
        }
    }

    private static void overwrite(Path target, byte[] bytes, Path draft) throws IOException {
        try (FileChannel channel = FileChannel.open(target, WRITE)) {
            byte[] found = Files.readAllBytes(target);
            byte[] whole = bytesOf(target);
            if (!Arrays.equals(found, whole)) {
                writeInPlace(channel, whole); // While the journal of the write that was torn still covers it.
            }
            draft(draft, target, new Overwrite(whole, bytes).toBytes());
            Files.move(draft, journalOf(target), ATOMIC_MOVE);
            DataFolder.sync(target.resolveSibling("."));
            writeInPlace(channel, bytes);
        }
    }

    /** Padded, so that a reader by another name finds no old tail before the file is cut. */
    private static void writeInPlace(FileChannel channel, byte[] bytes) throws IOException {
        byte[] padded = Arrays.copyOf(bytes, Math.max(bytes.length, Math.toIntExact(channel.size())));
        Arrays.fill(padded, bytes.length, padded.length, Overwrite.PADDING);
        writeAll(channel, padded);
        channel.truncate(bytes.length);
        channel.force(true);
    }

    private static void writeAll(FileChannel channel, byte[] bytes) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        while (buffer.hasRemaining()) {
            channel.write(buffer, buffer.position());
        }
    }
}
