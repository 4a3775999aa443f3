package dev.stillframe.core.group.log;

import dev.stillframe.core.group.log.Segment.Contents;
import dev.stillframe.core.runtime.host.Disk;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Puts the batches of a stopped node's {@link Journal} back into their logs. A crash at any point leaves it to be done again. */
final class JournalReplay {
    private JournalReplay() {}

    static void run(Disk own, Collection<? extends Disk> replicas) throws IOException {
        own.syncFolder();
        List<Contents> found = Recovery.readSegments(own);
        Recovery.deleteUnused(own, found);
        for (Disk replica : replicas) {
            replica.syncFolder();
            Optional<JournalMark> mark = JournalMark.read(replica);
            if (mark.isPresent()) {
                replay(own, found, replica, mark.get());
            }
        }
    }

    private static void replay(Disk own, List<Contents> found, Disk replica, JournalMark mark) throws IOException {
        List<Contents> journal =
                found.stream().filter(each -> each.salt() == mark.run()).toList();
        List<Placed> batches = Recovery.slicesOf(journal).stream()
                .flatMap(round -> Stream.of(round.payloads()))
                .map(Placed::decode)
                .filter(each -> each.log() == mark.log())
                .toList();
        for (long number : Segment.list(replica)) {
            Segment.mend(
                    replica,
                    number,
                    batches.stream().filter(each -> each.segment() == number).toList());
        }
        if (isWhole(own, journal)) {
            JournalMark.remove(replica);
        }
    }

    /** Whether it has every round from the first that its last one says is needed. */
    private static boolean isWhole(Disk own, List<Contents> journal) throws IOException {
        if (journal.isEmpty() || journal.getLast().end() != Segment.End.OPEN) {
            return false;
        }
        List<Slice> rounds = Recovery.slicesOf(Recovery.unbrokenRuns(journal).getLast());
        return !rounds.isEmpty()
                && rounds.getFirst().previousIndex() <= rounds.getLast().previousTerm()
                && LogEnd.read(own).map(end -> end.isReachedBy(journal)).orElse(true);
    }
}
