package dev.stillframe.drill;

import dev.stillframe.cluster.ClusterFolder;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A node's data folder, and the harm that can come to it while the node is down. */
record Disk(Path path) {
    boolean isWritingCheckpoint() {
        try (Stream<Path> inside = Files.list(path)) {
            return Stream.concat(Stream.of(path), inside)
                    .anyMatch(folder -> Files.exists(folder.resolve("checkpoint-unfinished")));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The size of the page files that have been written since a time of the wall clock. */
    long pageBytesSince(long ms) {
        File[] files = path.toFile().listFiles(file -> file.getName().startsWith("pages-") && file.lastModified() > ms);
        return files == null ? 0 : Stream.of(files).mapToLong(File::length).sum();
    }

    /** Every file's contents, by its path in the folder. */
    Map<String, byte[]> copy() {
        Map<String, byte[]> copy = new TreeMap<>();
        try (Stream<Path> files = Files.walk(path)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                copy.put(path.relativize(file).toString(), Files.readAllBytes(file));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return copy;
    }

    /** Leaves exactly these files. */
    void replaceWith(Map<String, byte[]> copy) {
        try (Stream<Path> files = Files.list(path)) {
            files.toList().forEach(ClusterFolder::delete);
            for (var file : copy.entrySet()) {
                Files.createDirectories(path.resolve(file.getKey()).getParent());
                Files.write(path.resolve(file.getKey()), file.getValue());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Flips a bit in each file of a kind, or cuts it short. Returns what it did. */
    List<String> corrupt(String kind, Random random) {
        Map<String, byte[]> files = copy();
        List<String> harm = new ArrayList<>();
        files.replaceAll((name, bytes) -> {
            int used = usedLength(bytes);
            if (!Path.of(name).getFileName().toString().startsWith(kind) || used == 0) {
                return bytes;
            }
            int at = random.nextInt(used);
            if (random.nextInt(3) == 0) {
                harm.add(name + " cut at " + at + " of " + used);
                return Arrays.copyOf(bytes, at);
            }
            harm.add(name + " flipped at " + at + " of " + used);
            bytes[at] ^= (byte) (1 << random.nextInt(8));
            return bytes;
        });
        replaceWith(files);
        return harm;
    }

    /** A log segment ends in zeros, where damage would prove little. */
    private static int usedLength(byte[] bytes) {
        int used = bytes.length;
        while (used > 0 && bytes[used - 1] == 0) {
            used--;
        }
        return used;
    }
}
