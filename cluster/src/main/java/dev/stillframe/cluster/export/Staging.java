package dev.stillframe.cluster.export;

import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.DataFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The folder in which an export is made. Until all of its files are whole and on disk, their names end in {@code .part}, and
 * the folder that was asked for does not exist. So no crash leaves anything that could be taken for an export.
 */
final class Staging implements AutoCloseable {
    private final Path target;
    private final Path folder;
    private final Thread onExit = new Thread(this::discard);
    private boolean ended;

    Staging(Path target) throws IOException {
        this.target = target.toAbsolutePath();
        if (Files.exists(target, LinkOption.NOFOLLOW_LINKS)) {
            throw new ClusterException(target + " already exists. Name a new folder");
        }
        Path parent = Objects.requireNonNull(this.target.getParent());
        this.folder =
                Files.createTempDirectory(DataFolder.createDurably(parent), target.getFileName() + ".unfinished-");
        Runtime.getRuntime().addShutdownHook(onExit);
    }

    Path folder() {
        return folder;
    }

    /** @param names the final name of each file */
    synchronized void publish(Map<Path, String> names) throws IOException {
        for (Path file : names.keySet()) {
            DataFolder.sync(file);
        }
        for (Map.Entry<Path, String> file : names.entrySet()) {
            Files.move(file.getKey(), folder.resolve(file.getValue()));
        }
        DataFolder.sync(folder);
        Files.move(folder, target);
        ended = true;
        DataFolder.sync(Objects.requireNonNull(target.getParent()));
    }

    @Override
    public void close() {
        discard();
        try {
            Runtime.getRuntime().removeShutdownHook(onExit);
        } catch (IllegalStateException _) {
            // The process is ending already.
        }
    }

    private synchronized void discard() {
        if (ended) {
            return;
        }
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.toList()) {
                Files.deleteIfExists(file);
            }
            Files.delete(folder);
            ended = true;
        } catch (IOException _) {
            // Its name says what it is, and the failure that led here matters more.
        }
    }
}
