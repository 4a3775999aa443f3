package dev.stillframe.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A replica's real disk: a private folder that one process at a time can hold. It keeps to the folder that it opened,
 * wherever that is moved, so a process that wakes after it was replaced cannot touch its successor's files.
 */
public final class DataFolder implements Disk, Closeable {
    // What is left must last until the snapshots that were let go have been collected.
    private static final long NEARLY_FULL_BYTES = 256 << 20;
    private static final int NEARLY_FULL_PART = 16;

    private static final int NEGLIGIBLE_PART = 1_000;
    private static final long RECOUNT_NANOS = 10_000_000_000L;

    private record Count(long fileBytes, long unusedBytes, long atNanos) {}

    /** Earlier releases, and other machines that mount the folder, heed only this file's lock. */
    static final String LOCK = "LOCK";

    private static final String DRAFT = "text-draft";
    private static final Path ITSELF = Path.of(".");

    private final SecureDirectoryStream<Path> folder;
    private final Headroom.FreeSpace store;
    private final Headroom headroom = new Headroom(this::lookAtFreeBytes);
    private final List<Closeable> locks = new ArrayList<>();
    private volatile long freeBytes;
    private volatile boolean crowded;
    private volatile @Nullable Count counted;

    private DataFolder(SecureDirectoryStream<Path> folder, Headroom.FreeSpace store) {
        this.store = store;
        this.folder = folder;
    }

    /** Takes the folder, and creates it if it is missing. The kernel lets go of it when the process dies. */
    public static DataFolder lock(Path path) throws IOException {
        if (!Files.isDirectory(path)) {
            Files.createDirectory(
                    path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            sync(path.resolve(".."));
        }
        return lock(path, Files.getFileStore(path)::getUsableSpace);
    }

    static DataFolder lock(Path path, Headroom.FreeSpace store) throws IOException {
        var data = new DataFolder(hold(path), store);
        boolean locked = false;
        try {
            locked = data.tryToLock(path);
        } finally {
            if (!locked) {
                data.close();
            }
        }
        if (!locked) {
            throw new ClusterException(path + " is in use by another process: this node is already running");
        }
        return data;
    }

    @SuppressWarnings("StreamResourceLeak") // It stays open for as long as the folder is in use.
    private static SecureDirectoryStream<Path> hold(Path path) throws IOException {
        DirectoryStream<Path> stream = Files.newDirectoryStream(path);
        if (stream instanceof SecureDirectoryStream<Path> held) {
            return held;
        }
        stream.close();
        throw new IOException("this system cannot hold " + path + " open");
    }

    private boolean tryToLock(Path path) throws IOException {
        FolderLock whole = FolderLock.tryToTake(path);
        if (whole == null) {
            return false;
        }
        locks.add(whole);
        FileChannel file = channel(Path.of(LOCK), CREATE, WRITE);
        locks.add(file);
        return file.tryLock() != null;
    }

    /** Makes a folder and any missing parents, so that they outlast a loss of power. */
    public static Path createDurably(Path folder) throws IOException {
        Path parent = folder.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(folder)) {
            createDurably(parent);
            Files.createDirectories(folder);
            sync(parent);
        }
        return folder;
    }

    public static void sync(Path fileOrFolder) throws IOException {
        try (FileChannel channel = FileChannel.open(fileOrFolder, READ)) {
            channel.force(true);
        }
    }

    /** Without its own lock and draft, which are nobody's data. */
    @Override
    public List<String> list() throws IOException {
        return List.copyOf(sizes().keySet());
    }

    private SortedMap<String, Long> sizes() throws IOException {
        var sizes = new TreeMap<String, Long>();
        try (DirectoryStream<Path> files = folder.newDirectoryStream(ITSELF)) {
            for (Path file : files) {
                String name = file.getFileName().toString();
                BasicFileAttributes found = isReplicasFolder(name) ? null : attributesOf(name);
                if (found != null && found.isRegularFile() && !name.equals(LOCK) && !name.equals(DRAFT)) {
                    sizes.put(name, found.size());
                }
            }
        }
        return sizes;
    }

    /** Told by its name alone, since it may be a volume of its own that fails or does not answer. */
    private static boolean isReplicasFolder(String name) {
        return RosterText.REPLICA_ID.matcher(name).matches();
    }

    /** A folder that has been moved is taken to have the free space that it last had. */
    private long lookAtFreeBytes() throws IOException {
        try {
            freeBytes = store.bytes();
        } catch (NoSuchFileException _) {
            // The store knows the folder only by its path.
        }
        return freeBytes;
    }

    /** {@link DeletedFiles} count as free, and are made so if the disk is short of room. */
    @Override
    public long capacityBytes() throws IOException {
        DeletedFiles.makeRoom(lookAtFreeBytes());
        long deletedBytes = DeletedFiles.bytes();
        long capacityBytes = freeBytes + deletedBytes + fileBytes();
        crowded = freeBytes < Math.min(deletedBytes, Math.max(NEARLY_FULL_BYTES, capacityBytes / NEARLY_FULL_PART));
        return capacityBytes;
    }

    @Override
    public boolean isCrowdedByOldSnapshots() {
        return crowded;
    }

    /** The files are counted again only after a while, or once the disk's free space has changed by a part that matters. */
    @Override
    public long fileBytes() throws IOException {
        Count last = counted;
        long unusedBytes = freeBytes + DeletedFiles.bytes();
        if (last == null
                || Math.abs(unusedBytes - last.unusedBytes()) > unusedBytes / NEGLIGIBLE_PART
                || System.nanoTime() - last.atNanos() > RECOUNT_NANOS) {
            last = new Count(countFileBytes(), unusedBytes, System.nanoTime());
            counted = last;
        }
        return last.fileBytes();
    }

    private long countFileBytes() throws IOException {
        return sizes().values().stream().mapToLong(Long::longValue).sum();
    }

    /** A sync of the file fails once something else has deleted or replaced it, since no restart would find what it wrote. */
    @Override
    public DiskFile open(String name) throws IOException {
        FileChannel channel = channel(Path.of(name), CREATE, READ, WRITE);
        Object opened = keyOf(name);
        return new DataFile(name, channel, headroom, () -> {
            if (!Objects.equals(opened, keyOf(name))) {
                throw new IOException(name + " was deleted or replaced while this node was using it");
            }
        });
    }

    /** A small file's text, or null if it is missing. */
    public @Nullable String readText(String name) throws IOException {
        if (attributesOf(name) == null) {
            return null;
        }
        try (var file = new DataFile(name, channel(Path.of(name), READ))) {
            byte[] bytes = new byte[Math.toIntExact(file.size())];
            file.read(0, bytes, 0, bytes.length);
            return new String(bytes, UTF_8);
        }
    }

    /** Replaces a small file, atomically and durably. One thread at a time may call this. */
    public void writeText(String name, String text) throws IOException {
        byte[] bytes = text.getBytes(UTF_8);
        try (DiskFile draft = open(DRAFT)) {
            draft.truncate(0);
            draft.write(0, bytes, 0, bytes.length);
            draft.sync();
        }
        rename(DRAFT, name);
        syncFolder();
    }

    @Override
    public void rename(String from, String to) throws IOException {
        folder.move(Path.of(from), folder, Path.of(to));
    }

    @Override
    public void delete(String name) throws IOException {
        if (attributesOf(name) != null) {
            folder.deleteFile(Path.of(name));
        }
    }

    @Override
    public void syncFolder() throws IOException {
        try (FileChannel channel = channel(ITSELF, READ)) {
            channel.force(true);
        }
    }

    @Override
    public void close() throws IOException {
        try (folder) {
            for (Closeable lock : locks.reversed()) {
                lock.close();
            }
        }
    }

    private FileChannel channel(Path name, OpenOption... options) throws IOException {
        return (FileChannel) folder.newByteChannel(name, Set.of(options));
    }

    private @Nullable Object keyOf(String name) throws IOException {
        BasicFileAttributes found = attributesOf(name);
        return found == null ? null : found.fileKey();
    }

    private @Nullable BasicFileAttributes attributesOf(String name) throws IOException {
        try {
            return folder.getFileAttributeView(Path.of(name), BasicFileAttributeView.class)
                    .readAttributes();
        } catch (NoSuchFileException _) {
            return null;
        }
    }
}
