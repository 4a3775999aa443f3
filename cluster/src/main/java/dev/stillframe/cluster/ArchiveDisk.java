package dev.stillframe.cluster;

import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.DiskFile;
import dev.stillframe.core.updates.archive.Archiver;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * An archive's folder, in which a file is named by its path. Only a {@linkplain Archiver#DRAFT draft} can be written, so no finished file
 * ever changes. One thread may write while others list, read and delete.
 */
final class ArchiveDisk implements Disk {
    private final Path path;
    private final Set<Path> unsynced = ConcurrentHashMap.newKeySet();

    ArchiveDisk(Path path) {
        this.path = path;
    }

    @Override
    public List<String> list() throws IOException {
        List<String> names = new ArrayList<>();
        list(path, "", names);
        Collections.sort(names);
        return names;
    }

    /** It tells folders by their names, since to ask about each of a week's files would take long. */
    private static void list(Path folder, String prefix, List<String> names) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(folder)) {
            for (Path file : files) {
                String name = prefix + file.getFileName();
                if (!name.contains(".") && name.matches("(blocks|bases)(/[\\d-]+)?")) {
                    list(file, name + "/", names);
                } else {
                    names.add(name);
                }
            }
        } catch (NoSuchFileException e) {
            // A folder inside may have grown too old since it was listed.
            if (prefix.isEmpty()) {
                throw e;
            }
        }
    }

    @Override
    public DiskFile open(String name) throws IOException {
        Path file = path.resolve(name);
        return new DataFile(
                name,
                name.startsWith(Archiver.DRAFT)
                        ? FileChannel.open(
                                file,
                                Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
                                PrivateFile.OWNER_ONLY)
                        : FileChannel.open(file));
    }

    /** It also takes a folder. */
    @Override
    public void rename(String from, String to) throws IOException {
        Path target = path.resolve(to);
        DataFolder.createDurably(Objects.requireNonNull(target.getParent()));
        Files.move(path.resolve(from), target, StandardCopyOption.ATOMIC_MOVE);
        unsynced.add(target.getParent());
    }

    /** A folder goes with its last file. */
    @Override
    public void delete(String name) throws IOException {
        Path file = path.resolve(name);
        if (Files.deleteIfExists(file) && name.contains("/")) {
            try {
                Files.delete(file.getParent());
            } catch (DirectoryNotEmptyException _) {
                // It has more.
            }
        }
    }

    @Override
    public void syncFolder() throws IOException {
        for (Path folder : List.copyOf(unsynced)) {
            unsynced.remove(folder);
            DataFolder.sync(folder);
        }
    }
}
