package dev.stillframe.core.updates.archive;

import java.io.IOException;
import java.util.List;

/**
 * Deletes what an archive no longer needs. It reads no clock: a moment's age is the sum of the steps between the later moments. So a
 * clock that leaps, or an archive that was stopped for long, ages nothing by more than a minute.
 */
final class Retention {
    private static final long LONGEST_STEP_MS = 60_000;

    private Retention() {}

    /** Bases go first, and each one's manifest before the rest, so a crash leaves nothing that seems whole and is not. */
    static void apply(Archive archive, long keepMs) throws IOException {
        List<Moment> moments = archive.moments();
        List<Moment> old = moments.subList(0, countOlderThan(keepMs, moments));
        List<Base> bases = archive.bases();
        for (Base kept : bases.reversed()) {
            Moment first = old.stream().filter(kept::serves).findFirst().orElse(null);
            if (first != null && archive.isFinished(kept)) {
                for (Base base : bases.subList(0, bases.indexOf(kept))) {
                    archive.disk.delete(base.manifest());
                    for (String file : archive.filesOf(base)) {
                        archive.disk.delete(file);
                    }
                }
                for (Moment moment : old.subList(0, old.indexOf(first))) {
                    archive.disk.delete(moment.fileName());
                }
                return;
            }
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
