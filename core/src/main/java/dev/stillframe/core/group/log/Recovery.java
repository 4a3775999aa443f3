package dev.stillframe.core.group.log;

import dev.stillframe.core.group.log.Segment.Contents;
import dev.stillframe.core.group.log.Segment.End;
import dev.stillframe.core.runtime.host.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/** What a start makes of the disk. If anything that was synced and is still needed has gone, the vote says blank. But a replica that is alone refuses to start, and leaves its files as they are: it has nobody to catch up from. */
record Recovery(Vote vote, boolean isFirstVote, Entries entries, Segments segments) {
    static Recovery run(Disk disk, LogWriter writer, long baseIndex, long baseTerm, long salt, boolean alone)
            throws IOException {
        disk.syncFolder();
        writer.replayKept(disk);
        VoteFile.spendFirst(disk);
        Optional<Vote> stored = VoteFile.read(disk);
        List<Contents> found = readSegments(disk);
        List<List<Contents>> runs = unbrokenRuns(found);

        // The last run that reaches back to the checkpoint is the log as it stood at some moment.
        Entries entries = new Entries();
        boolean whole = false;
        for (List<Contents> run : runs) {
            Optional<Entries> replayed = replay(run).filter(each -> each.startIndex() <= baseIndex);
            entries = replayed.orElse(entries);
            whole = replayed.isPresent() && run.getLast().end() == End.OPEN;
        }
        whole &= EndFile.vouchesFor(disk, found);
        whole &= !JournalMark.isOn(disk)
                || JournalMark.read(disk).filter(writer::isSettled).isPresent();
        if (!entries.holds(baseIndex, baseTerm)) {
            entries.reset(baseIndex, baseTerm);
        }

        Vote vote = stored.orElse(new Vote(0, Vote.NOBODY, true)).atLeast(entries.lastTerm());
        if (alone && !whole && !vote.blank()) {
            throw new IOException(
                    "its log or its checkpoint is damaged or incomplete beyond height " + entries.lastIndex()
                            + ", and it has no peer to copy from. Put sound copies of the files back, or use `stillframe restore`."
                            + (entries.lastIndex() == 0
                                    ? " Nothing is left to go on from"
                                    : " To go on from that height and lose the rest, delete data/vote, start it, and use `stillframe force-election`"));
        }
        deleteUnused(disk, found);
        if (!whole || stored.isEmpty()) {
            if (stored.isPresent() || !found.isEmpty()) {
                LoggerFactory.getLogger(Recovery.class)
                        .warn(
                                "The {} is damaged or incomplete. This replica keeps its entries up to {}, and is blank until it has joined.",
                                whole ? "vote" : "log",
                                entries.lastIndex());
            }
            // Before any repair, which would hide the loss from the next start.
            vote = vote.withBlank(true);
            VoteFile.write(disk, vote);
        }
        // With no batch in the last segment, the last write, whose sync may have failed, is in the one before.
        boolean resumes = whole && runs.size() == 1 && !found.getLast().slices().isEmpty();
        Segments segments = resumes && found.getFirst().number() != Segments.FIRST
                ? Segments.resume(disk, salt, found)
                : Segments.rewrite(disk, salt, entries, whole);
        JournalMark.remove(disk);
        return new Recovery(vote, stored.equals(Optional.of(VoteFile.FIRST)), entries, segments);
    }

    /** All but a last one that was never used. It changes nothing. */
    static List<Contents> readSegments(Disk disk) throws IOException {
        List<Contents> found = new ArrayList<>();
        for (long number : Segment.list(disk)) {
            found.add(Segment.read(disk, number));
        }
        if (found.size() > 1 && isUnused(found.getLast(), found.get(found.size() - 2))) {
            found.removeLast();
        }
        return found;
    }

    /** Deletes the segment that {@link #readSegments} has left out, if any. */
    static void deleteUnused(Disk disk, List<Contents> found) throws IOException {
        List<Long> all = Segment.list(disk);
        if (all.size() > found.size()) {
            disk.delete(Segment.name(all.getLast()));
            disk.syncFolder();
        }
    }

    /** Whether a crash came between creating a segment and pointing to it. */
    private static boolean isUnused(Contents last, Contents before) {
        return last.slices().isEmpty()
                && last.end() == End.OPEN
                && before.end() == End.OPEN
                && last.number() == before.number() + 1;
    }

    static List<List<Contents>> unbrokenRuns(List<Contents> found) {
        List<List<Contents>> runs = new ArrayList<>();
        for (Contents each : found) {
            if (runs.isEmpty() || !leadsTo(runs.getLast().getLast(), each)) {
                runs.add(new ArrayList<>());
            }
            runs.getLast().add(each);
        }
        return runs;
    }

    private static boolean leadsTo(Contents before, Contents next) {
        return before.end() == End.CONTINUED && next.number() == before.number() + 1;
    }

    static List<Slice> slicesOf(List<Contents> segments) {
        return segments.stream().flatMap(each -> each.slices().stream()).toList();
    }

    static Optional<Entries> replay(List<Contents> run) {
        List<Slice> slices = slicesOf(run);
        Entries entries = new Entries();
        for (Slice slice : slices) {
            if (entries.holds(slice.previousIndex(), slice.previousTerm())) {
                entries.dropAfter(slice.previousIndex());
            } else {
                entries.reset(slice.previousIndex(), slice.previousTerm());
            }
            for (int i = 0; i < slice.size(); i++) {
                entries.append(slice.terms()[i], slice.payloads()[i]);
            }
        }
        return slices.isEmpty() ? Optional.empty() : Optional.of(entries);
    }
}
