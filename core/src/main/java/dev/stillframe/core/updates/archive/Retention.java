package dev.stillframe.core.updates.archive;

import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Deletes what an archive no longer needs. It reads no clock: a moment's age is the sum of the steps between the later moments. So a
 * clock that leaps, or an archive that was stopped for long, ages nothing by more than a minute.
 */
final class Retention {
    private static final long LONGEST_STEP_MS = 60_000;

    private Retention() {}

    /** @param isSound reads a base whole. Nothing is deleted but for a base that has just passed that */
    static void apply(Archive archive, long keepMs, Predicate<Base> isSound) throws IOException {
        List<Moment> moments = archive.moments();
        int old = countOlderThan(keepMs, moments);
        List<Base> bases = archive.bases();
        for (Base kept : bases.reversed()) {
            int first = IntStream.range(0, old)
                    .filter(index -> kept.liesIn(moments.get(index)))
                    .findFirst()
                    .orElse(-1);
            if (first < 0 || cutsAnotherChain(archive, first, kept)) {
                continue;
            }
            List<Moment> staying = moments.subList(first, moments.size());
            List<Base> going = bases.subList(0, bases.indexOf(kept)).stream()
                    .filter(base -> staying.stream().noneMatch(each -> base.liesIn(each) && !kept.liesIn(each)))
                    .toList();
            if (first == 0 && going.isEmpty()) {
                return;
            }
            if (isSound.test(kept)) {
                delete(archive, going, moments.subList(0, first));
                return;
            }
        }
    }

    /** Whether a moment that would stay rests on a file that would go, as when two histories overlap in time. */
    private static boolean cutsAnotherChain(Archive archive, int first, Base kept) {
        return IntStream.range(first, archive.moments().size()).anyMatch(index -> {
            int before = archive.predecessorOf(index);
            return before >= 0
                    && before < first
                    && !kept.liesIn(archive.moments().get(index));
        });
    }

    /** Bases go first, and each one's manifest before the rest, so a crash leaves nothing that seems whole and is not. */
    private static void delete(Archive archive, List<Base> bases, List<Moment> moments) throws IOException {
        for (Base base : bases) {
            archive.disk.delete(base.manifest());
            for (String file : archive.filesOf(base)) {
                archive.disk.delete(file);
            }
        }
        for (Moment moment : moments) {
            archive.disk.delete(moment.fileName());
        }
    }

    private static int countOlderThan(long keepMs, List<Moment> moments) {
        long ageMs = 0;
        int count = moments.size();
        for (; count > 0 && ageMs < keepMs; count--) {
            ageMs += count == 1 ? 0 : stepMs(moments.get(count - 2), moments.get(count - 1));
        }
        return count;
    }

    private static long stepMs(Moment earlier, Moment later) {
        long byClock = later.savedMs() - earlier.savedMs();
        long byStamps = (later.frame() - earlier.frame()) / 1000;
        return Math.clamp(Math.min(byClock, byStamps), 0, LONGEST_STEP_MS);
    }
}
