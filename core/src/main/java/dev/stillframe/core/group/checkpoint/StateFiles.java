package dev.stillframe.core.group.checkpoint;

import dev.stillframe.core.base.thread.DiskWaits;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.state.ChunkReader;
import dev.stillframe.core.group.state.Chunks;
import dev.stillframe.core.group.state.PageCache;
import dev.stillframe.core.group.state.PageFiles;
import dev.stillframe.core.group.state.PageWriter;
import dev.stillframe.core.group.state.ResidentKeys;
import dev.stillframe.core.group.state.Scrub;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's state on its disk: the page files, and a small checkpoint file that names a root in them. Those are numbered in the
 * order of their saving, not by height, because a replica that rebuilds its state may go back.
 *
 * <p>A save goes in this order, and each step is durable before the next: the new pages, the new checkpoint, the deletion of the
 * older checkpoints, and that of the page files which only they needed. Every call blocks.
 *
 * <p>The folder that a replica began with may be copied over its disk again at any time. So no file of another state keeps a name that
 * {@link #seed} gives.
 */
public final class StateFiles implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(StateFiles.class);
    private static final String PREFIX = "checkpoint-";
    private static final String UNFINISHED = PREFIX + "unfinished";
    private static final Pattern FINISHED = Pattern.compile(PREFIX + "[0-9]{12}");

    private static final long SEEDED_FILE_BYTES = 4 << 20;
    private static final long SEEDED_CHECKPOINT = 1;

    final PageFiles pages;

    private final Disk disk;
    private final OwnPageNames ownNames;

    /** Whether the last checkpoint is damaged. It stays until another is saved, and so do its pages. */
    private boolean damaged;
    /** Whether a page is damaged, so that a file which was copied beside its own may have the only sound copy. */
    private boolean keepsNamesakes;

    private final long firstNumber;

    StateFiles(Disk disk, PageCache cache, long leastFileBytes) {
        this(disk, cache, leastFileBytes, false);
    }

    private StateFiles(Disk disk, PageCache cache, long leastFileBytes, boolean seeding) {
        this.disk = disk;
        this.ownNames = new OwnPageNames(disk);
        this.firstNumber = seeding ? SEEDED_CHECKPOINT : SEEDED_CHECKPOINT + 1;
        this.pages = new PageFiles(seeding ? disk : ownNames, cache, leastFileBytes);
    }

    private StateFiles(Disk disk) {
        this(disk, unboundedCache(), SEEDED_FILE_BYTES, true);
    }

    /** Gives a new replica's disk its first checkpoint. */
    public static void seed(Disk disk, Checkpoint first) throws IOException {
        try (var files = new StateFiles(disk)) {
            files.finishSave(first, DiskWaits.allowed(() -> files.pages.writeWhole(first.state(), first.height())));
        }
    }

    /**
     * The same from a {@link CheckpointFile} of any size. Returns the header that it saved.
     *
     * @param change makes the first checkpoint out of the file's
     * @throws MalformedException if that file is damaged
     */
    public static byte[] seed(Disk disk, DiskFile whole, UnaryOperator<Checkpoint> change) throws IOException {
        try (var files = new StateFiles(disk)) {
            return DiskWaits.allowed(() -> {
                Checkpoint first = change.apply(
                        CheckpointFile.read(whole, height -> files.pages.beginCopy(Snapshot.EMPTY, height)));
                PageWriter writer = files.beginSave(first, false);
                boolean done = false;
                while (!done) {
                    done = files.saveSlice(first, writer);
                }
                return first.header();
            });
        }
    }

    /** The header of the last checkpoint's block, unless there is none or it is damaged. It changes nothing. */
    public static Optional<byte[]> lastHeader(Disk disk) throws IOException {
        List<String> names = checkpointNames(disk);
        return names.isEmpty() ? Optional.empty() : headerOf(disk, names.getLast());
    }

    /** The checkpoints whose headers pass a test. It changes nothing. */
    public static List<String> checkpointNames(Disk disk, Predicate<byte[]> header) throws IOException {
        List<String> names = new ArrayList<>();
        for (String name : checkpointNames(disk)) {
            headerOf(disk, name).filter(header).ifPresent(_ -> names.add(name));
        }
        return names;
    }

    private static Optional<byte[]> headerOf(Disk disk, String name) throws IOException {
        try (DiskFile file = disk.open(name)) {
            return Optional.of(
                    new Sections(file).readStart(Sections.WHOLE, Sections.PAGED).header());
        } catch (MalformedException _) {
            return Optional.empty();
        }
    }

    /** In the order of their saving. */
    public static List<String> checkpointNames(Disk disk) throws IOException {
        return disk.list().stream().filter(FINISHED.asMatchPredicate()).toList();
    }

    /** Whether the last checkpoint is one file with the whole state, as they were up to release 0.3.0. It changes nothing. */
    public static boolean lastIsWhole(Disk disk) throws IOException {
        List<String> names = checkpointNames(disk);
        if (names.isEmpty()) {
            return false;
        }
        try (DiskFile file = disk.open(names.getLast())) {
            return Sections.isWhole(file);
        }
    }

    /** Renames a checkpoint that a second copy of the replica's first folder would replace. */
    public static void vacateSeededName(Disk disk) throws IOException {
        if (checkpointNames(disk).equals(List.of(nameOf(SEEDED_CHECKPOINT)))) {
            disk.rename(nameOf(SEEDED_CHECKPOINT), nameOf(SEEDED_CHECKPOINT + 1));
            disk.syncFolder();
        }
    }

    /**
     * The last checkpoint that is intact and has all its page files, with none of its state in memory. It changes nothing, since the
     * start may yet be refused. It syncs those files, since whoever copied them here may not have.
     */
    @Nullable
    Checkpoint open() throws IOException {
        for (String name : checkpointNames(disk).reversed()) {
            try (DiskFile found = disk.open(name)) {
                if (Sections.isWhole(found)) {
                    throw new MalformedException("it is from before this disk was converted");
                }
                Sections sections = new Sections(found);
                Manifest manifest = sections.readStart(Sections.PAGED, Sections.PAGED);
                Decoder places = sections.next();
                sections.requireEnd();
                byte[] listed = places.raw(places.remaining());
                // An older checkpoint, or a new folder's, may be of another state, and must displace no file.
                boolean isOwn = !damaged && !name.equals(nameOf(SEEDED_CHECKPOINT));
                openPages(listed, isOwn ? soundNamesakes(listed) : List.of());
                found.sync();
                disk.syncFolder();
                return new Checkpoint(manifest.height(), manifest.header(), pages.savedTree());
            } catch (MalformedException e) {
                LOG.warn("Passing over {}, which is damaged: {}", name, e.getMessage());
                damaged = true;
            }
        }
        return null;
    }

    /** The files that were copied beside the replica's own, if the checkpoint is whole only with them. That takes reading all of it. */
    private List<String> soundNamesakes(byte[] listed) throws IOException {
        List<String> copies = ownNames.differingNamesakes();
        if (copies.isEmpty() || isSound(listed, List.of())) {
            return List.of();
        }
        keepsNamesakes = !isSound(listed, copies);
        return keepsNamesakes ? List.of() : copies;
    }

    private boolean isSound(byte[] listed, List<String> copies) throws IOException {
        try (var trial = new StateFiles(disk, unboundedCache(), SEEDED_FILE_BYTES)) {
            trial.openPages(listed, copies);
            Snapshot tree = trial.pages.savedTree();
            return DiskWaits.allowed(() -> IntStream.range(0, Chunks.count(tree))
                    .allMatch(chunk -> Scrub.of(tree, chunk).lost().isEmpty()));
        } catch (MalformedException _) {
            return false;
        }
    }

    private void openPages(byte[] listed, List<String> copies) throws IOException {
        ownNames.inheritIn(copies, () -> {
            pages.open(new Decoder(listed));
            return true;
        });
    }

    private static PageCache unboundedCache() {
        return new PageCache(() -> Long.MAX_VALUE, ResidentKeys.NONE, () -> false);
    }

    /** Undoes {@link #open}, for a checkpoint that has proved damaged. */
    void forget() {
        pages.forget();
        damaged = true;
    }

    /** Deletes all that {@link #open} did without. */
    void deleteSuperseded() throws IOException {
        if (!damaged) {
            List<String> names = checkpointNames(disk);
            deleteBefore(names.isEmpty() ? "" : names.getLast());
            pages.deleteStrays();
            pages.truncateTails();
            vacateSeededName(disk);
        }
        ownNames.adopt();
        if (!damaged && !keepsNamesakes) {
            ownNames.deleteNamesakes();
        }
    }

    /** Deletes every checkpoint, and then every page file. None may be open. */
    void deleteAll() throws IOException {
        for (String prefix : List.of(PREFIX, PageFiles.PREFIX)) {
            for (String name : disk.list()) {
                if (name.startsWith(prefix)) {
                    disk.delete(name);
                }
            }
            disk.syncFolder();
        }
    }

    /** Begins to take a peer's state, and makes room by deleting what interrupted copies have left. */
    ChunkReader beginCopy(Snapshot known, long height) throws IOException {
        if (!damaged) {
            pages.deleteStrays();
        }
        return pages.beginCopy(known, height);
    }

    PageWriter beginSave(Checkpoint checkpoint, boolean scrub) throws IOException {
        disk.open(UNFINISHED).close();
        return pages.beginSave(checkpoint.state(), checkpoint.height(), scrub);
    }

    /** Returns whether the checkpoint is now durable. */
    boolean saveSlice(Checkpoint checkpoint, PageWriter writer) throws IOException {
        boolean done = writer.writeSlice();
        if (done) {
            finishSave(checkpoint, writer);
        }
        return done;
    }

    @Override
    public void close() throws IOException {
        pages.close();
    }

    private void finishSave(Checkpoint checkpoint, PageWriter writer) throws IOException {
        ownNames.adopt();
        Encoder places = new Encoder();
        pages.describe(writer, places);
        Encoder out = new Encoder();
        Sections.writeStart(Sections.PAGED, checkpoint, out);
        Sections.write(out, () -> out.raw(places.toBytes()));
        try (DiskFile file = disk.open(UNFINISHED)) {
            file.truncate(0);
            file.write(0, out.buffer(), 0, out.size());
            file.sync();
        }
        List<String> older = checkpointNames(disk);
        String name = nameOf(
                older.isEmpty() ? firstNumber : Long.parseLong(older.getLast().substring(PREFIX.length())) + 1);
        disk.rename(UNFINISHED, name);
        deleteBefore(name);
        damaged = false;
        pages.saved(writer);
    }

    private static String nameOf(long number) {
        return PREFIX + String.format(Locale.ROOT, "%012d", number);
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
