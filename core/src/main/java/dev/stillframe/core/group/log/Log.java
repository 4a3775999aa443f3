package dev.stillframe.core.group.log;

import dev.stillframe.core.base.thread.Owner;
import dev.stillframe.core.runtime.host.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * A replica's entries and vote. Changes show at once, and become durable after a {@link #flush}. One write is under way
 * at a time, and the next takes all that has gathered meanwhile. Owned by the replica's thread.
 */
public final class Log {
    private static final long MAX_WRITE_BYTES = 8 << 20;

    private final Owner owner = Owner.current();
    private final LogWriter writer;
    private final long segmentBytes;
    private final Entries entries;
    private final Segments segments;

    private Vote vote;
    private Vote durableVote;
    private long durableIndex;
    private boolean writing;

    /** What {@link #durableIndex} becomes when the write under way ends. Entries replaced meanwhile lower it. */
    private long writingIndex;

    private boolean compacted;
    private boolean unused;

    /** A log that has been recovered, and that no thread owns yet. */
    public static final class Opened {
        private final LogWriter writer;
        private final Recovery recovered;

        private Opened(LogWriter writer, Recovery recovered) {
            this.writer = writer;
            this.recovered = recovered;
        }

        public boolean isBlank() {
            return recovered.vote().blank();
        }

        /** Gives it to the caller's thread. */
        public Log own(long segmentBytes) {
            return new Log(writer, segmentBytes, recovered);
        }
    }

    private Log(LogWriter writer, long segmentBytes, Recovery recovered) {
        this.writer = writer;
        this.segmentBytes = segmentBytes;
        this.entries = recovered.entries();
        this.segments = recovered.segments();
        this.vote = recovered.vote();
        this.durableVote = vote;
        this.unused = recovered.isFirstVote() && !vote.blank();
        this.durableIndex = entries.lastIndex();
    }

    /** Writes the empty log of a new group, which follows its first checkpoint if it has one. */
    public static void format(Disk disk, long baseIndex, long baseTerm) throws IOException {
        if (disk.list().contains(VoteFile.NAME) || !Segment.list(disk).isEmpty()) {
            throw new IOException("the data folder already holds a log");
        }
        Segments.writeFirst(disk, baseIndex, baseTerm);
        VoteFile.writeFirst(disk);
    }

    /** Whether a disk has the vote of a replica that has run. */
    public static boolean isUsed(Disk disk) throws IOException {
        return disk.list().contains(VoteFile.NAME)
                && !(VoteFile.isFirst(disk) && Segment.list(disk).equals(List.of(Segments.FIRST)));
    }

    /** Whether a disk has no entry, and no vote of a replica that belongs to its group. It changes nothing. */
    public static boolean isEmpty(Disk disk) throws IOException {
        return VoteFile.read(disk).map(Vote::blank).orElse(!disk.list().contains(Vote.FIRST_FILE))
                && lastPayloads(disk).isEmpty();
    }

    /** Where the log ends, by the last segment that has a batch. It changes nothing. */
    public static long lastIndexOn(Disk disk) throws IOException {
        for (long number : Segment.list(disk).reversed()) {
            List<Slice> slices = Segment.read(disk, number).slices();
            if (!slices.isEmpty()) {
                return slices.getLast().lastIndex();
            }
        }
        return 0;
    }

    /** The entries of the last segment that has any. It changes nothing. */
    public static List<byte[]> lastPayloads(Disk disk) throws IOException {
        for (long number : Segment.list(disk).reversed()) {
            List<byte[]> payloads = Segment.read(disk, number).slices().stream()
                    .flatMap(slice -> Stream.of(slice.payloads()))
                    .filter(payload -> payload.length > 0)
                    .toList();
            if (!payloads.isEmpty()) {
                return payloads;
            }
        }
        return List.of();
    }

    /**
     * Recovers the log that goes with a checkpoint at {@code baseIndex}. Blocks.
     *
     * @param salt a random number for the checksums of new segments
     * @param alone whether the replica has its group's only vote
     */
    public static Log open(
            Disk disk, LogWriter writer, long baseIndex, long baseTerm, long segmentBytes, long salt, boolean alone)
            throws IOException {
        return recover(disk, writer, baseIndex, baseTerm, salt, alone).own(segmentBytes);
    }

    /** The part of {@link #open} that blocks, for any thread. */
    public static Opened recover(Disk disk, LogWriter writer, long baseIndex, long baseTerm, long salt, boolean alone)
            throws IOException {
        return new Opened(writer, Recovery.run(disk, writer, baseIndex, baseTerm, salt, alone));
    }

    /** Whether it has the first entry of a group that began with no state. It changes nothing. */
    public static boolean beginsAtOrigin(Disk disk) throws IOException {
        var runs = Recovery.unbrokenRuns(Recovery.readSegments(disk));
        return !runs.isEmpty()
                && Recovery.replay(runs.getLast())
                        .filter(log -> log.startIndex() == 0 && log.lastIndex() > 0)
                        .isPresent();
    }

    public Entries entries() {
        return entries;
    }

    public Vote vote() {
        return vote;
    }

    public void setVote(Vote newVote) {
        vote = newVote;
        unused &= vote.campaign() == Vote.NOBODY && !vote.blank();
    }

    /** Whether it is as {@link #format} wrote it, and so passes for a founder of its group that has yet to vote. */
    public boolean isUnused() {
        return unused;
    }

    /** Whether a start would find it blank, whatever it has caught up with since. */
    public boolean isBlankOnDisk() {
        return durableVote.blank();
    }

    public boolean isVoteDurable() {
        return vote.equals(durableVote);
    }

    /** Every entry up to here is synced, or covered by a checkpoint. */
    public long durableIndex() {
        return durableIndex;
    }

    /** An index up to which every replica of the group has had the log on its disk. A start may find it a little behind. */
    public long heldByAll() {
        return segments.heldByAll;
    }

    public void noteHeldByAll(long index) {
        if (index > segments.heldByAll) {
            segments.heldByAll = index;
        }
    }

    public boolean isWriting() {
        return writing;
    }

    public long append(long term, byte[] payload) {
        owner.check();
        entries.append(term, payload);
        return entries.lastIndex();
    }

    public void dropAfter(long index) {
        entries.dropAfter(index);
        // Only a forced election replaces such entries.
        segments.heldByAll = Math.min(segments.heldByAll, index);
        durableIndex = Math.min(durableIndex, index);
        writingIndex = Math.min(writingIndex, index);
    }

    /** Drops every entry, and goes on from a durable checkpoint. The disk learns of it with the next entry. */
    public void reset(long index, long term) {
        entries.reset(index, term);
        segments.heldByAll = 0;
        durableIndex = index;
        writingIndex = index;
        compacted = true;
    }

    /** Drops the entries that a durable checkpoint at {@code index} covers, but for the last that fit in {@code tailBytes} of heap. */
    public void compact(long index, long tailBytes) {
        long covered = Math.min(index, durableIndex);
        entries.dropThrough(entries.startOfTail(covered, tailBytes));
        compacted = true;
    }

    /**
     * Starts a write, unless one is under way or nothing has changed. The vote reaches the disk before the entries.
     *
     * @param alone whether the replica has its group's only vote now
     */
    public void flush(boolean alone, Runnable done) {
        owner.check();
        boolean writeVote = !isVoteDurable();
        if (writing || !(writeVote || compacted || durableIndex < entries.lastIndex())) {
            return;
        }
        Vote newVote = vote;
        Slice slice = entries.sliceAfter(durableIndex, MAX_WRITE_BYTES);
        long dropThrough = compacted ? entries.startIndex() : -1;
        writing = true;
        writingIndex = slice.lastIndex();
        compacted = false;
        writer.add(new LogWrite(segments, writeVote ? newVote : null, slice, segmentBytes, alone, dropThrough, () -> {
            IOException failure = segments.failure();
            if (failure != null) {
                throw new UncheckedIOException(failure);
            }
            writing = false;
            durableVote = newVote;
            durableIndex = writingIndex;
            done.run();
        }));
    }
}
