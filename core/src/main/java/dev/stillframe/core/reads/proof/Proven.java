package dev.stillframe.core.reads.proof;

import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.reads.chain.Reading;
import dev.stillframe.core.reads.chain.Terms;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Heights;
import dev.stillframe.core.runtime.call.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An answer that wants a proof, with all that its read saw.
 *
 * @param rowBytes about the size of the rows that it read
 * @param mark that of the answer's token
 * @param trace the {@link TraceDigest} of the answer's trace, if it has one
 * @param firstGroup as in {@link Proof#statement}
 * @param shard as in {@link Proof#shard}
 * @param runAgain if given, is called in the place of a response once a group no longer has the frame
 */
public record Proven(
        Request request,
        Terms terms,
        Heights heights,
        List<Reading> readings,
        long rowBytes,
        Answer answer,
        long mark,
        byte @Nullable [] trace,
        int firstGroup,
        @Nullable String shard,
        @Nullable Runnable runAgain) {
    /** Small rows add little to a proof's work, and count as none. */
    int largeRowBytes() {
        return Memory.isSmall(rowBytes) ? 0 : (int) Math.min(rowBytes, Proof.MOST_BYTES);
    }
}
