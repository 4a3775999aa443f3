package dev.stillframe.core.group.log;

import dev.stillframe.core.group.log.Segment.Contents;
import dev.stillframe.core.runtime.host.Disk;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** Puts the batches of a stopped node's {@link Journal} back into their logs. A crash at any point leaves it to be done again. */
final class JournalReplay {
    /** One log's batches, and whether none is missing. */
    private record Part(JournalMark mark, List<Placed> batches, boolean whole) {
        /** It touches only that folder, since it may still be under way when the next journal has begun. */
        Part putInto(Disk replica) throws IOException {
            for (long number : Segment.list(replica)) {
                Segment.mend(
                        replica,
                        number,
                        batches.stream()
                                .filter(each -> each.segment() == number)
                                .toList());
            }
            if (whole) {
                JournalMark.remove(replica);
            }
            return this;
        }

        void deleteFrom(Disk own) throws IOException {
            if (whole) {
                KeptBatches.delete(own, mark);
            }
        }
    }

    private JournalReplay() {}

    /**
     * A folder that fails or hangs is left for {@link #runLate}, as are those that are not given.
     *
     * @param all whether those are all of the node's folders
     */
    static void run(Disk own, Collection<? extends Disk> replicas, boolean all) throws IOException {
        own.syncFolder();
        List<Contents> found = Recovery.readSegments(own);
        Recovery.deleteUnused(own, found);
        Set<JournalMark> replayed = new HashSet<>();
        boolean complete = all;
        for (Disk replica : replicas) {
            try {
                Optional<JournalMark> mark = replica.unlessHung(() -> markOf(replica));
                if (mark.isPresent()) {
                    Part part = partOf(own, found, mark.get());
                    var _ = replica.unlessHung(() -> part.putInto(replica));
                    part.deleteFrom(own);
                    replayed.add(mark.get());
                }
            } catch (IOException e) {
                LoggerFactory.getLogger(JournalReplay.class)
                        .warn("Keeping a log's part of the journal for later: {}", e.toString());
                complete = false;
            }
        }
        if (complete) {
            KeptBatches.deleteAll(own);
            return;
        }
        for (long run : found.stream().map(Contents::salt).distinct().toList()) {
            List<Contents> journal = ofRun(found, run);
            if (isWhole(own, journal)) {
                KeptBatches.write(
                        own,
                        run,
                        batchesOf(journal).stream()
                                .filter(each -> !replayed.contains(new JournalMark(run, each.log())))
                                .toList());
            }
        }
    }

    /** Keeps what the running journal has for one log, so that the journal can go on without that. */
    static void keep(Disk own, JournalMark mark) throws IOException {
        KeptBatches.write(own, mark, ofLog(batchesOf(ofRun(Recovery.readSegments(own), mark.run())), mark));
    }

    /** Before a log is opened, gives it what has been kept for it, if anything. */
    static void runLate(Disk own, Disk replica) throws IOException {
        Optional<JournalMark> mark = KeptBatches.areOn(own) ? markOf(replica) : Optional.empty();
        if (mark.isPresent()) {
            partOf(own, List.of(), mark.get()).putInto(replica).deleteFrom(own);
        }
    }

    private static Optional<JournalMark> markOf(Disk replica) throws IOException {
        replica.syncFolder();
        return JournalMark.read(replica);
    }

    private static Part partOf(Disk own, List<Contents> found, JournalMark mark) throws IOException {
        List<Contents> journal = ofRun(found, mark.run());
        Optional<List<Placed>> kept = KeptBatches.read(own, mark);
        List<Placed> batches = ofLog(kept.orElseGet(() -> batchesOf(journal)), mark);
        return new Part(mark, batches, kept.isPresent() || isWhole(own, journal));
    }

    private static List<Placed> ofLog(List<Placed> batches, JournalMark mark) {
        return batches.stream().filter(each -> each.log() == mark.log()).toList();
    }

    private static List<Contents> ofRun(List<Contents> found, long run) {
        return found.stream().filter(each -> each.salt() == run).toList();
    }

    private static List<Placed> batchesOf(List<Contents> journal) {
        return Recovery.slicesOf(journal).stream()
                .flatMap(round -> Stream.of(round.payloads()))
                .map(Placed::decode)
                .toList();
    }

    /** Whether it has every round from the first that its last one says is needed. */
    private static boolean isWhole(Disk own, List<Contents> journal) throws IOException {
        if (journal.isEmpty() || journal.getLast().end() != Segment.End.OPEN) {
            return false;
        }
        List<Slice> rounds = Recovery.slicesOf(Recovery.unbrokenRuns(journal).getLast());
        return !rounds.isEmpty()
                && rounds.getFirst().previousIndex() <= rounds.getLast().previousTerm()
                && EndFile.vouchesFor(own, journal);
    }
}
