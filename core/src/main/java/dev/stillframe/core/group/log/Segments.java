package dev.stillframe.core.group.log;

import dev.stillframe.core.runtime.host.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The log's files. Nothing in them is overwritten: a slice replaces whatever came after its previous index. So the
 * segments from any one onward replay to a suffix of the log. After recovery, one worker at a time touches this.
 */
final class Segments implements Closeable {
    /** The number of a new group's empty log. No entry goes there, since a second copy of that folder overwrites it. */
    static final long FIRST = 1;

    /** Ends the name of a segment of a damaged log. It is kept until the replica has a new checkpoint. */
    private static final String SET_ASIDE = ".damaged";

    /** Each batch is copied whole on its way to the disk. */
    private static final long REWRITTEN_BATCH_BYTES = 1 << 20;

    // Once a log has gathered batches for so long, or so many, the next takes them to its file.
    private static final long UNWRITTEN_MICROS = 200_000;
    private static final int MOST_UNWRITTEN_BYTES = 48 << 10;

    private final Disk disk;
    private final long salt;

    /** For each segment that holds a slice, by number, the index that its first slice follows. */
    private final NavigableMap<Long, Long> starts = new TreeMap<>();

    private final EndFile end;

    /** Its name in the node's journal, or 0 while it has not relied on that. */
    private long markedAs;
    /** Whether the journal takes more batches under that name. */
    private boolean marked;
    /** Whether a thread has it outside the node's rounds. It is set only while no thread is running a round. */
    private volatile boolean writtenAlone;

    private Segment newest;
    private long newestNumber;
    private long writeAt = Long.MIN_VALUE;

    /** Once set, nobody knows what the files hold, even if a later sync succeeds. */
    private volatile @Nullable IOException failure;

    /** The replica's thread sets it, and the next note of the log's end stores it. */
    volatile long heldByAll;

    interface Step {
        void run() throws IOException;
    }

    private Segments(Disk disk, long salt, Segment newest, long newestNumber, EndFile end, long heldByAll) {
        this.heldByAll = heldByAll;
        this.disk = disk;
        this.end = end;
        this.salt = salt;
        this.newest = newest;
        this.newestNumber = newestNumber;
    }

    /** It begins after the group's first checkpoint, if there is one, so that the loss of that shows. */
    static void writeFirst(Disk disk, long baseIndex, long baseTerm) throws IOException {
        try (Segment first = Segment.create(disk, FIRST, 0)) {
            first.append(new Slice(baseIndex, baseTerm, new long[0], new byte[0][]));
        }
    }

    /** Writes {@code whole} to a new segment, and only then deletes all the others, or if they hold more, sets them aside. */
    static Segments rewrite(Disk disk, long salt, Entries whole, boolean lossless) throws IOException {
        List<Long> old = Segment.list(disk);
        long heldByAll = Math.min(EndFile.heldByAll(disk), whole.lastIndex());
        var end = new EndFile(disk, LogEnd.START, heldByAll);
        long number = (old.isEmpty() ? FIRST : old.getLast()) + 1;
        List<Slice> slices = new ArrayList<>(List.of(whole.sliceAfter(whole.startIndex(), REWRITTEN_BATCH_BYTES)));
        while (slices.getLast().lastIndex() < whole.lastIndex()) {
            slices.add(whole.sliceAfter(slices.getLast().lastIndex(), REWRITTEN_BATCH_BYTES));
        }
        Segments segments =
                new Segments(disk, salt, Segment.createWith(disk, number, salt, slices), number, end, heldByAll);
        segments.starts.put(number, whole.startIndex());
        segments.noteEnd(false);
        for (long each : old) {
            if (lossless) {
                segments.delete(each);
            } else {
                disk.rename(Segment.name(each), Segment.name(each) + SET_ASIDE);
                disk.syncFolder();
            }
        }
        return segments;
    }

    static Segments resume(Disk disk, long salt, List<Segment.Contents> found) throws IOException {
        Segment.Contents last = found.getLast();
        Segment newest = Segment.resume(disk, last);
        // A replay of the journal may have taken the log beyond its noted end.
        long heldByAll = EndFile.heldByAll(disk);
        var end = new EndFile(disk, newest.end(last.number()), heldByAll);
        Segments segments = new Segments(disk, salt, newest, last.number(), end, heldByAll);
        for (Segment.Contents each : found) {
            if (!each.slices().isEmpty()) {
                segments.starts.put(each.number(), each.slices().getFirst().previousIndex());
            }
        }
        return segments;
    }

    Disk disk() {
        return disk;
    }

    /** Makes a slice durable, in a new segment if the newest has reached {@code segmentBytes}. */
    void append(Slice slice, long segmentBytes) throws IOException {
        makeRoom(slice, segmentBytes);
        newest.append(slice);
    }

    /** Takes a step unless one has failed, and returns whether all have succeeded. A failure is for this log's replica alone. */
    boolean attempt(Step step) {
        try {
            if (failure == null) {
                step.run();
            }
        } catch (IOException e) {
            failure = e;
        }
        return failure == null;
    }

    /** Any thread may ask. */
    @Nullable
    IOException failure() {
        return failure;
    }

    long markedAs() {
        return markedAs;
    }

    boolean isMarked() {
        return marked;
    }

    void spendMark() {
        marked = false;
    }

    boolean isWrittenAlone() {
        return writtenAlone;
    }

    void setWrittenAlone(boolean now) {
        writtenAlone = now;
    }

    int count() {
        return starts.size();
    }

    /** Comes before the first slice that only the journal makes durable. */
    void mark(JournalMark mark) throws IOException {
        if (markedAs != 0) {
            // What was kept under the former mark is about to be out of a replay's reach.
            sync();
        }
        mark.write(disk);
        marked = true;
        markedAs = mark.log();
    }

    /** Returns the slice's batch as a {@link Placed} one, for the journal. A busy log gives its file several at a time. */
    byte[] appendUnsynced(Slice slice, long segmentBytes, long nowMicros) throws IOException {
        makeRoom(slice, segmentBytes);
        byte[] placed = newest.appendUnwritten(slice, markedAs, newestNumber);
        if (nowMicros >= writeAt || newest.unwrittenBytes() >= MOST_UNWRITTEN_BYTES) {
            writeAt = nowMicros + UNWRITTEN_MICROS;
            newest.write();
        }
        return placed;
    }

    /** Whether the journal has batches that the file lacks. */
    boolean hasUnwritten() {
        return newest.unwrittenBytes() > 0;
    }

    /** Each segment before the newest was synced when it was left. */
    void sync() throws IOException {
        newest.sync();
    }

    /** Whether the next few batches would make the newest file grow, though it is not about to end. */
    boolean wantsPadding(long segmentBytes) {
        return newest.isNearlyFull() && newest.size() < segmentBytes;
    }

    void pad() throws IOException {
        newest.pad();
        sync();
    }

    /** For a log that is to do without the journal. */
    void syncAndNoteEnd() throws IOException {
        sync();
        noteEnd(end.isSynced());
    }

    /** Call this only when every slice is durable. The end is that of the file, so it waits while the file lacks some. */
    void noteEnd(boolean synced) throws IOException {
        if (!hasUnwritten()) {
            end.note(newest.end(newestNumber), heldByAll, synced);
        }
    }

    private void makeRoom(Slice slice, long segmentBytes) throws IOException {
        if (newest.size() >= segmentBytes) {
            Segment next = Segment.create(disk, newestNumber + 1, salt);
            newest.markContinued();
            newest.close();
            newest = next;
            newestNumber++;
        }
        starts.putIfAbsent(newestNumber, slice.previousIndex());
    }

    /** The index that the newest segment's first slice follows. */
    long newestStart() {
        return starts.lastEntry().getValue();
    }

    boolean canDropThrough(long index) {
        return starts.size() > 1 && starts.higherEntry(starts.firstKey()).getValue() <= index;
    }

    /** Deletes the segments that are not needed for the entries after {@code index}. */
    void dropThrough(long index) throws IOException {
        for (String name : disk.list()) {
            if (name.endsWith(SET_ASIDE)) {
                disk.delete(name);
            }
        }
        while (canDropThrough(index)) {
            delete(starts.pollFirstEntry().getKey());
        }
    }

    @Override
    public void close() throws IOException {
        end.close();
        newest.close();
    }

    /** Synced one by one, so that a crash leaves no hole among the segments. */
    private void delete(long number) throws IOException {
        disk.delete(Segment.name(number));
        disk.syncFolder();
    }
}
