package dev.stillframe.core.group.state;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.DiskFile;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A replica's page files, which form a queue. Pages are appended to the newest. Cleaning appends the live pages of the oldest
 * again, and a file is deleted once a durable checkpoint does without it. Nothing is overwritten, so whatever a crash
 * interrupts, the last checkpoint is whole.
 *
 * <p>Calls block, and belong to one thread at a time, but for those that say otherwise. The monitor keeps {@link #spillNow} apart from
 * those, and from each slice of a writer.
 */
public final class PageFiles {
    /** Begins the name of each. */
    public static final String PREFIX = PageFile.PREFIX;

    private static final Pattern NAME = Pattern.compile(PageFile.PREFIX + "[0-9]{12}");

    /** A state lies in about so many files, which all stay open. */
    private static final int FILES = 64;

    private static final long MOST_FILE_BYTES = 1 << 30;
    private static final long MOST_FREE_MOVE_BYTES = 16 << 20;

    // The files' size in percent of the live pages': where cleaning begins, how much of them it leaves alone, and
    // where it goes on even if no update pays for it.
    private static final int CLEAN_AT_PERCENT = 170;
    private static final int LEFT_PERCENT = 140;
    private static final int HURRY_AT_PERCENT = 200;

    private static final int LOOSE_PERCENT = 120;

    /** Condemned files are emptied so many at a time, since none of those is deleted until nearly all are empty. */
    private static final int CONDEMNED_STEP_PERCENT = 25;

    final PageCache cache;
    final long leastFileBytes;

    private final Disk disk;
    private volatile PageFile[] files = {};

    /** The newest file, if it may grow. A start begins another. */
    private @Nullable PageFile open;

    private long lastNumber;
    private long unsyncedBytes;

    /** The size of all files when the newest was begun. */
    private long sizeHintBytes;

    /** The root of the last checkpoint. */
    private byte @Nullable [] reference;

    private final AtomicLong diskBytes = new AtomicLong();
    private volatile long liveBytes;

    /** Cleaning is emptying the files below this number. */
    private long goal;
    /** The newest file when they were found mostly dead, or 0. */
    private long passEnd;
    /** Their size once all of those had gone, if they were still mostly dead, or 0. */
    private volatile long bytesAfterPass;

    /** It must empty those below this, since one has a damaged page that memory still has. */
    private volatile long soundFrom;

    /** The files below this number may have data that was deleted for good. Each checkpoint records it. */
    private volatile long condemnedBelow;

    /** States below this height may have such data. It is unknown until the next save begins. */
    private long condemnedBeforeHeight;

    /** The files after this one hold only what the last copy from a peer wrote, or -1. */
    private volatile long beforeCopy = -1;

    public PageFiles(Disk disk, PageCache cache, long leastFileBytes) {
        this.disk = disk;
        this.cache = cache;
        this.leastFileBytes = leastFileBytes;
    }

    /**
     * Opens and syncs the files of a checkpoint. It reads no page, and changes nothing.
     *
     * @param in what {@link #describe} wrote
     * @throws MalformedException if one is missing or cut short
     */
    public void open(Decoder in) throws IOException {
        List<String> names = disk.list();
        PageFile[] listed = new PageFile[in.count()];
        for (int i = 0; i < listed.length; i++) {
            long number = in.varint();
            long size = in.varint();
            DiskFile file = names.contains(PageFile.nameOf(number)) ? disk.open(PageFile.nameOf(number)) : null;
            if (file == null || file.size() < size) {
                throw new MalformedException(PageFile.nameOf(number) + " is missing or cut short");
            }
            file.sync();
            listed[i] = new PageFile(number, file, size, cache);
        }
        setFiles(listed);
        reference = in.bytes();
        condemnedBelow = in.varint();
        liveBytes = Objects.requireNonNull(savedRoot().place()).storedBytes();
    }

    /** Undoes {@link #open}, for a checkpoint that has proved damaged. */
    public synchronized void forget() {
        setFiles(new PageFile[0]);
        reference = null;
        liveBytes = 0;
    }

    /** The last checkpoint's state, for the replica to go on from. It reads only the resident rows. */
    public Snapshot savedState() {
        Subtree root = savedRoot();
        cache.opened(root);
        return Snapshot.of(root, cache);
    }

    /** The same for a walk, with no resident rows and nothing in memory. It does not block. */
    public Snapshot savedTree() {
        return new Snapshot(savedRoot());
    }

    /**
     * Begins to append the pages that a state lacks on this disk, and some that cleaning wants moved.
     *
     * @param scrub whether to hash each page again as it is written
     */
    public synchronized PageWriter beginSave(Snapshot state, long height, boolean scrub) throws IOException {
        cache.saving();
        condemnedBeforeHeight = Math.min(condemnedBeforeHeight, height);
        goal = Math.max(goal, soundFrom);
        if (goal <= firstNumber() && isOver(CLEAN_AT_PERCENT)) {
            goal = numberAfter(diskBytes() - liveBytes * LEFT_PERCENT / 100);
        } else if (goal <= firstNumber() && condemnedBelow > firstNumber()) {
            goal = Math.min(condemnedBelow, numberAfter(leastFileBytes + liveBytes * CONDEMNED_STEP_PERCENT / 100));
        }
        if (open != null && open.number < goal) {
            seal();
        }
        return new PageWriter(this, height, goal, scrub).saving(state);
    }

    /** The same with no cleaning, for a state that no checkpoint will name. Its pages can then be evicted. */
    public PageWriter beginSpill(Snapshot state, long height, boolean scrub) {
        cache.saving();
        return new PageWriter(this, height, 0, scrub).saving(state);
    }

    /** Returns whether that was all. */
    public boolean spillSlice(PageWriter writer) throws IOException {
        boolean done = writer.writeSlice();
        if (done) {
            cache.saved(false);
        }
        return done;
    }

    /**
     * Appends the pages that a draft has changed, and evicts them. Any thread may do this, also amid a save.
     *
     * @param loaded those of the draft's pages that could not be evicted yet. It is brought up to date
     */
    synchronized void spillNow(Snapshot state, long height, boolean scrub, List<Pageable> loaded) throws IOException {
        saving();
        new PageWriter(this, height, 0, scrub).writeAndEvict(state.root(), loaded);
        if (height < condemnedBeforeHeight) {
            seal();
            condemnedBelow = lastNumber() + 1;
        }
    }

    /** Appends a whole state, which stays as it is, so that other disks may be given it too. */
    public PageWriter writeWhole(Snapshot state, long height) throws IOException {
        return new PageWriter(this, height, 0, false).writeWhole(state);
    }

    /**
     * A reader that appends what it reads, and keeps next to nothing in memory. What the last such reader appended is deleted,
     * unless there has been a save since.
     *
     * @param known the state that has whatever the chunks leave out
     */
    public synchronized ChunkReader beginCopy(Snapshot known, long height) throws IOException {
        seal();
        long last = beforeCopy;
        if (last >= 0) {
            retire(number -> number > last);
        }
        beforeCopy = lastNumber();
        return new ChunkReader(new KnownTree(known), new PageWriter(this, height, 0, false)::spill);
    }

    /** Makes all that a finished writer wrote durable, and writes what a checkpoint needs to find it again. */
    public synchronized void describe(PageWriter finished, Encoder out) throws IOException {
        sync();
        disk.syncFolder();
        out.list(
                List.of(finished.span().files),
                (file, to) -> to.varint(file.number).varint(file.size()));
        out.bytes(finished.reference()).varint(condemnedBelow);
    }

    /** Hears that such a checkpoint is durable, and that no older one is left. */
    public synchronized void saved(PageWriter finished) throws IOException {
        reference = finished.reference();
        liveBytes = finished.storedBytes();
        long oldest = finished.span().oldestNumber();
        boolean deletes = oldest > firstNumber();
        retire(number -> number < oldest);
        deleteStrays();
        cache.saved(deletes);
        notePass();
    }

    /** Each save writes the ancestors of what it moves again, which in small steps can be as much as it frees. */
    private void notePass() throws IOException {
        if (!isOver(HURRY_AT_PERCENT)) {
            passEnd = 0;
            bytesAfterPass = 0;
        } else if (passEnd == 0) {
            passEnd = lastNumber();
        } else if (firstNumber() > passEnd) {
            passEnd = 0;
            bytesAfterPass = diskBytes();
        }
    }

    /** Deletes the page files that the last checkpoint does not list, as a crash leaves them. */
    public synchronized void deleteStrays() throws IOException {
        List<String> own =
                Arrays.stream(files).map(file -> PageFile.nameOf(file.number)).toList();
        for (String name : names()) {
            if (!own.contains(name)) {
                disk.delete(name);
            }
        }
    }

    /** Cuts off what a crash has left behind the last checkpoint's part of each file. */
    public synchronized void truncateTails() throws IOException {
        for (PageFile each : files) {
            if (each.file.size() > each.size()) {
                each.file.truncate(each.size());
            }
        }
    }

    /** For a disk that no replica is using. */
    public void close() throws IOException {
        for (PageFile file : files) {
            file.file.close();
        }
    }

    /** The size of the files. Any thread may ask. */
    public long diskBytes() {
        return diskBytes.get();
    }

    /** The part of that which the last checkpoint needs. Any thread may ask. */
    public long liveBytes() {
        return liveBytes;
    }

    /** Whether a checkpoint is due only so that it cleans, as after many rows were deleted. Any thread may ask. */
    public boolean wantsCleaning() {
        return isOver(HURRY_AT_PERCENT) || Math.max(soundFrom, condemnedBelow) > firstNumber();
    }

    /** What a whole pass of cleaning has failed to free does not count, so a wait for this ends. Any thread may ask. */
    public boolean areMostlyDead() {
        return isOver(HURRY_AT_PERCENT) && diskBytes() > bytesAfterPass + liveBytes / 2;
    }

    /** Whether cleaning all files would free a good part of them. A peer's state that is being copied is no such part. Any thread may ask. */
    public boolean areLoose() {
        PageFile[] present = files;
        long last = beforeCopy;
        return isOver(
                LOOSE_PERCENT,
                Arrays.stream(present)
                        .filter(file -> last < 0 || file.number <= last)
                        .mapToLong(PageFile::size)
                        .sum());
    }

    /** Has cleaning empty every file that an earlier state than this one has written, starting with this one's save. */
    public synchronized void condemnFilesBefore(Snapshot state) throws IOException {
        boolean copied = state.cache != cache && beforeCopy >= 0;
        seal();
        condemnedBelow = (copied ? beforeCopy : lastNumber()) + 1;
        condemnedBeforeHeight = Long.MAX_VALUE;
    }

    /** Any thread may ask. */
    public boolean hasCondemnedFiles() {
        return condemnedBelow > firstNumber();
    }

    /** Has cleaning write again what a scrub found damaged on disk, but whole in memory. One other thread may call this. */
    public void heal(Scrub findings) {
        soundFrom = Math.max(soundFrom, findings.soundFrom());
    }

    /** Files below this number have been deleted, so no checkpoint may refer to them. */
    long firstNumber() {
        PageFile[] present = files;
        return present.length == 0 ? Long.MAX_VALUE : present[0].number;
    }

    /** What a save may move beyond what its own new pages pay for. */
    long freeMoveBytes() {
        return Math.max(2 * leastFileBytes, wantsCleaning() ? Math.min(liveBytes / 16, MOST_FREE_MOVE_BYTES) : 0);
    }

    FileSpan span(long oldestNumber, PageFile newest) {
        return FileSpan.of(files, oldestNumber, newest.number);
    }

    /** Hears that a state's own pages are being appended, so that the newest files are no longer a copy's alone. */
    void saving() {
        beforeCopy = -1;
    }

    /** The file to append to, or null if it would be full with so many more bytes. */
    @Nullable
    PageFile roomAfter(int bufferedBytes) {
        long mostBytes = Math.min(MOST_FILE_BYTES, Math.max(leastFileBytes, sizeHintBytes / FILES));
        return open != null && open.size() + bufferedBytes < mostBytes ? open : null;
    }

    PageFile beginFile() throws IOException {
        seal();
        sizeHintBytes = diskBytes();
        lastNumber = lastNumber() + 1;
        DiskFile file = disk.open(PageFile.nameOf(lastNumber));
        PageFile[] more = Arrays.copyOf(files, files.length + 1);
        open = new PageFile(lastNumber, file, 0, cache);
        more[files.length] = open;
        files = more;
        return open;
    }

    void append(byte[] records, int length) throws IOException {
        Objects.requireNonNull(open).append(records, length);
        diskBytes.addAndGet(length);
        unsyncedBytes += length;
        if (unsyncedBytes >= PageWriter.SLICE_BYTES) {
            // This keeps few dirty pages for the log's syncs to wait behind.
            sync();
        }
    }

    private void sync() throws IOException {
        if (open != null && unsyncedBytes > 0) {
            open.file.sync();
            unsyncedBytes = 0;
        }
    }

    private void seal() throws IOException {
        sync();
        open = null;
    }

    private void setFiles(PageFile[] present) {
        files = present;
        diskBytes.set(Arrays.stream(present).mapToLong(PageFile::size).sum());
    }

    private Subtree savedRoot() {
        return reference == null ? Leaf.EMPTY : PageRecord.readReference(new Decoder(reference), files);
    }

    /** The number after the oldest files that have so many bytes together. */
    private long numberAfter(long bytes) {
        long number = 0;
        long left = bytes;
        for (int i = 0; i < files.length && left > 0; i++) {
            left -= files[i].size();
            number = files[i].number + 1;
        }
        return number;
    }

    private boolean isOver(int percent) {
        return isOver(percent, diskBytes());
    }

    private boolean isOver(int percent, long bytes) {
        return bytes > liveBytes * percent / 100 + 2 * leastFileBytes;
    }

    private void retire(LongPredicate unneeded) throws IOException {
        PageFile[] before = files;
        setFiles(Arrays.stream(before)
                .filter(file -> !unneeded.test(file.number))
                .toArray(PageFile[]::new));
        for (PageFile file : before) {
            if (unneeded.test(file.number)) {
                disk.delete(PageFile.nameOf(file.number));
                file.retire();
            } else {
                file.forgetSpansTo(unneeded);
            }
        }
    }

    /** A damaged checkpoint's files are not opened, but their numbers are taken. */
    private long lastNumber() throws IOException {
        if (lastNumber == 0 && !names().isEmpty()) {
            lastNumber = Long.parseLong(names().getLast().substring(PageFile.PREFIX.length()));
        }
        return lastNumber;
    }

    private List<String> names() throws IOException {
        return disk.list().stream().filter(NAME.asMatchPredicate()).toList();
    }
}
