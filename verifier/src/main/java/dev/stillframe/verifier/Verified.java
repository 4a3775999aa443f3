package dev.stillframe.verifier;

import dev.stillframe.core.reads.proof.Proof;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a proof has shown: the call gives this result at this frame. Whether it is the call that was meant, and whether
 * the frame is recent enough, is for its reader to judge.
 *
 * @param result JSON, as the verifier's own run wrote it
 * @param frame microseconds on the cluster's clock
 * @param heights by the name of the group
 * @param hasUncheckedTrace whether the answer has a trace that anyone may have written, as before cluster version 3
 * @param doubt why the result may be incomplete, or null. It is null unless the verifier is {@link Verifier#allowingIncomplete}
 */
public record Verified(
        Proof.Call call,
        String result,
        long frame,
        Map<String, Long> heights,
        long subReads,
        boolean hasUncheckedTrace,
        @Nullable String doubt) {
    Verified withDoubt(@Nullable String reason) {
        return new Verified(call, result, frame, heights, subReads, hasUncheckedTrace, reason);
    }
}
