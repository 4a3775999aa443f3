package dev.stillframe.core.group.checkpoint;

import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.DiskFile;
import dev.stillframe.core.runtime.host.Host;
import dev.stillframe.core.runtime.host.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The checkpoint on a replica's disk. Files are numbered in the order of their saving, not by height, because a replica
 * that rebuilds its state may go back. The replica's thread calls this, and the bulk worker does the work.
 */
public final class Checkpoints {
    private static final Logger LOG = LoggerFactory.getLogger(Checkpoints.class);
    private static final String PREFIX = "checkpoint-";
    private static final String UNFINISHED = PREFIX + "unfinished";
    private static final Pattern FINISHED = Pattern.compile(PREFIX + "[0-9]{12}");

    private record Save(CheckpointFile.Writer writer, Runnable durable) {}

    private final Disk disk;
    private final Worker worker;

    /** The first is running. A replica starts no periodic save while {@link #isSaving}, so few wait. */
    private final ArrayDeque<Save> saves = new ArrayDeque<>();

    public Checkpoints(Host host) {
        disk = host.disk();
        worker = host.bulkWorker();
    }

    /** Gives a new replica's disk its first checkpoint. Blocks. */
    public static void seed(Disk disk, Checkpoint checkpoint) throws IOException {
        try (DiskFile file = disk.open(nameOf(1))) {
            CheckpointFile.write(checkpoint, file);
        }
        disk.syncFolder();
    }

    /** The header of the last one's block, unless there is none or it is damaged. It changes nothing. */
    public static Optional<byte[]> lastHeader(Disk disk) throws IOException {
        List<String> names = finishedFiles(disk);
        if (names.isEmpty()) {
            return Optional.empty();
        }
        try (DiskFile file = disk.open(names.getLast())) {
            return Optional.of(CheckpointFile.readHeader(file));
        } catch (MalformedException _) {
            return Optional.empty();
        }
    }

    /** The last checkpoint that was saved and is intact, with its root hash verified. Blocks, and deletes older ones. A damaged one stays until another is saved. */
    public @Nullable Checkpoint recover() throws IOException {
        for (String name : finishedFiles(disk).reversed()) {
            try (DiskFile file = disk.open(name)) {
                Checkpoint checkpoint = CheckpointFile.read(file);
                deleteBefore(name);
                return checkpoint;
            } catch (MalformedException e) {
                LOG.warn("Passing over {}, which is damaged: {}", name, e.getMessage());
            }
        }
        disk.delete(UNFINISHED);
        return null;
    }

    /** Reads the last one that was saved again, on the worker, or finds it missing or damaged. No save may be under way. */
    public void reload(Consumer<Optional<Checkpoint>> done) {
        worker.submit(this::readLast, done);
    }

    private Optional<Checkpoint> readLast() throws IOException {
        List<String> names = finishedFiles(disk);
        if (names.isEmpty()) {
            return Optional.empty();
        }
        try (DiskFile file = disk.open(names.getLast())) {
            return Optional.of(CheckpointFile.read(file));
        } catch (MalformedException e) {
            LOG.warn("{} is damaged: {}", names.getLast(), e.getMessage());
            return Optional.empty();
        }
    }

    /** Saves run in order, and the last one wins whatever its height. */
    public void save(Checkpoint checkpoint, Runnable durable) {
        save(checkpoint, false, durable);
    }

    /** @param scrub whether to hash the state again as it is written, for a replica whose last checkpoint is the only one */
    public void save(Checkpoint checkpoint, boolean scrub, Runnable durable) {
        saves.add(new Save(new CheckpointFile.Writer(checkpoint, scrub), durable));
        if (saves.size() == 1) {
            run(saves.element());
        }
    }

    public boolean isSaving() {
        return !saves.isEmpty();
    }

    private void run(Save save) {
        worker.submit(() -> saveSlice(save.writer()), finished -> {
            if (!finished) {
                run(save);
                return;
            }
            saves.remove();
            Save next = saves.peek();
            save.durable().run();
            if (next != null) {
                run(next);
            }
        });
    }

    private boolean saveSlice(CheckpointFile.Writer writer) throws IOException {
        try (DiskFile file = disk.open(UNFINISHED)) {
            writer.writeSlice(file);
        }
        if (!writer.isDone()) {
            return false;
        }
        List<String> older = finishedFiles(disk);
        long number = older.isEmpty() ? 1 : Long.parseLong(older.getLast().substring(PREFIX.length())) + 1;
        String name = nameOf(number);
        disk.rename(UNFINISHED, name);
        deleteBefore(name);
        return true;
    }

    private static String nameOf(long number) {
        String digits = Long.toString(number);
        return PREFIX + "0".repeat(12 - digits.length()) + digits;
    }

    private static List<String> finishedFiles(Disk disk) throws IOException {
        return disk.list().stream().filter(FINISHED.asMatchPredicate()).toList();
    }

    private void deleteBefore(String kept) throws IOException {
        // The kept file's name must be safe before another goes, even if an earlier process did the renaming.
        disk.syncFolder();
        for (String name : disk.list()) {
            if (name.equals(UNFINISHED) || (FINISHED.matcher(name).matches() && name.compareTo(kept) < 0)) {
                disk.delete(name);
                disk.syncFolder();
            }
        }
    }
}
