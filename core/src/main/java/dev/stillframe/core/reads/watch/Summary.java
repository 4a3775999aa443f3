package dev.stillframe.core.reads.watch;

import dev.stillframe.core.group.catalog.LostTime;
import dev.stillframe.core.runtime.call.Heights;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What is remembered of a run of a watched read.
 *
 * @param lost the lost times of the groups that it entered
 * @param hash of its result or failure
 * @param toldTime whether it may depend on the time
 */
@SuppressWarnings("ArrayRecordComponent")
public record Summary(long frame, Heights heights, List<LostTime> lost, long subReads, byte[] hash, boolean toldTime) {
    boolean hasResultOf(@Nullable Summary other) {
        return other != null && Arrays.equals(hash, other.hash);
    }

    boolean staysWithin(Heights groups) {
        int group = heights.next(0);
        while (group >= 0 && groups.has(group)) {
            group = heights.next(group + 1);
        }
        return group < 0;
    }
}
