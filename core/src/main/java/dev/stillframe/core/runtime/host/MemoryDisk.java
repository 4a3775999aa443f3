package dev.stillframe.core.runtime.host;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A disk in memory that knows what has been synced, so that it can lose the rest. For one thread at a time. */
public final class MemoryDisk implements Disk {
    private final TreeMap<String, MemoryFile> files = new TreeMap<>();
    private final TreeMap<String, MemoryFile> syncedFiles = new TreeMap<>();
    private final List<Move> unsyncedMoves = new ArrayList<>();

    @Override
    public List<String> list() {
        return List.copyOf(files.keySet());
    }

    @Override
    public DiskFile open(String name) {
        MemoryFile file = files.get(name);
        if (file == null) {
            file = new MemoryFile(new Contents());
            perform(new Move(file, null, name));
        }
        return file;
    }

    @Override
    public void rename(String from, String to) throws IOException {
        MemoryFile file = files.get(from);
        if (file == null) {
            throw new NoSuchFileException(from);
        }
        perform(new Move(file, from, to));
    }

    @Override
    public void delete(String name) {
        MemoryFile file = files.get(name);
        if (file != null) {
            perform(new Move(file, name, null));
        }
    }

    @Override
    public void syncFolder() {
        unsyncedMoves.forEach(move -> move.applyTo(syncedFiles));
        unsyncedMoves.clear();
    }

    /**
     * Cuts the power. Each unsynced creation, rename and deletion survives or not, whatever becomes of the others, and
     * each unsynced write survives whole, in part or not at all. Files that were open no longer reach the disk.
     */
    public void crash(RandomGenerator random) {
        unsyncedMoves.removeIf(_ -> random.nextBoolean());
        syncFolder();
        syncedFiles.replaceAll((_, file) -> new MemoryFile(file.afterCrash(random)));
        files.clear();
        files.putAll(syncedFiles);
    }

    /** An independent disk that holds what a reader of this one would see now, all of it synced. */
    public MemoryDisk copy() {
        MemoryDisk copy = new MemoryDisk();
        files.forEach((name, file) -> copy.files.put(name, new MemoryFile(file.current.copy())));
        copy.syncedFiles.putAll(copy.files);
        return copy;
    }

    /** Changes up to eight neighbouring bytes of one file, unless every file is empty. */
    public void corrupt(RandomGenerator random) {
        List<MemoryFile> victims =
                files.values().stream().filter(file -> file.size() > 0).toList();
        if (!victims.isEmpty()) {
            victims.get(random.nextInt(victims.size())).corrupt(random);
        }
    }

    private void perform(Move move) {
        move.applyTo(files);
        unsyncedMoves.add(move);
    }

    /** A creation comes from nowhere, and a deletion goes there. */
    private record Move(
            MemoryFile file,
            @Nullable String from,
            @Nullable String to) {
        void applyTo(Map<String, MemoryFile> folder) {
            if (from != null) {
                folder.remove(from, file);
            }
            if (to != null) {
                folder.values().remove(file);
                folder.put(to, file);
            }
        }
    }

    /** A write, or without bytes a truncation. */
    private record Change(int position, byte @Nullable [] bytes) {
        void applyTo(Contents contents) {
            if (bytes == null) {
                contents.resize(Math.min(position, contents.size));
            } else {
                contents.resize(Math.max(position + bytes.length, contents.size));
                System.arraycopy(bytes, 0, contents.bytes, position, bytes.length);
            }
        }

        /** Only a start of the write, or the whole of its length with a hole of zeros. */
        Change torn(RandomGenerator random) {
            if (bytes == null || bytes.length == 0) {
                return this;
            }
            int cut = random.nextInt(bytes.length);
            if (random.nextBoolean()) {
                return new Change(position, Arrays.copyOf(bytes, cut));
            }
            byte[] holed = bytes.clone();
            Arrays.fill(holed, cut, random.nextInt(cut, bytes.length) + 1, (byte) 0);
            return new Change(position, holed);
        }
    }

    private static final class Contents {
        byte[] bytes = {};
        int size;

        void resize(int newSize) {
            if (newSize > bytes.length) {
                bytes = Arrays.copyOf(bytes, Math.max(newSize, bytes.length * 2));
            } else if (newSize < size) {
                Arrays.fill(bytes, newSize, size, (byte) 0);
            }
            size = newSize;
        }

        Contents copy() {
            Contents copy = new Contents();
            copy.bytes = Arrays.copyOf(bytes, size);
            copy.size = size;
            return copy;
        }
    }

    private static final class MemoryFile implements DiskFile {
        private final Contents current;
        private final Contents synced;
        private final List<Change> unsynced = new ArrayList<>();

        MemoryFile(Contents contents) {
            current = contents;
            synced = contents.copy();
        }

        @Override
        public long size() {
            return current.size;
        }

        @Override
        public void read(long position, byte[] into, int offset, int length) throws IOException {
            if (position + length > current.size) {
                throw new EOFException("the file ends at " + current.size);
            }
            System.arraycopy(current.bytes, (int) position, into, offset, length);
        }

        @Override
        public void write(long position, byte[] from, int offset, int length) {
            perform(new Change(Math.toIntExact(position), Arrays.copyOfRange(from, offset, offset + length)));
        }

        @Override
        public void truncate(long size) {
            perform(new Change(Math.toIntExact(size), null));
        }

        @Override
        public void sync() {
            unsynced.forEach(change -> change.applyTo(synced));
            unsynced.clear();
        }

        @Override
        public void close() {}

        private void perform(Change change) {
            change.applyTo(current);
            unsynced.add(change);
        }

        Contents afterCrash(RandomGenerator random) {
            Contents left = synced.copy();
            for (Change change : unsynced) {
                if (random.nextBoolean()) {
                    (random.nextBoolean() ? change : change.torn(random)).applyTo(left);
                }
            }
            return left;
        }

        void corrupt(RandomGenerator random) {
            int start = random.nextInt(current.size);
            int end = Math.min(current.size, start + random.nextInt(1, 9));
            for (int i = start; i < end; i++) {
                byte flip = (byte) random.nextInt(1, 256);
                current.bytes[i] ^= flip;
                if (i < synced.size) {
                    synced.bytes[i] ^= flip;
                }
            }
        }
    }
}
