package dev.stillframe.core.updates.block;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Result;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the leader learnt outside the log, and an update needs in order to run again without calling anyone.
 *
 * @param time what the update is told the time is
 * @param reads where its reads ran, if it made any
 * @param answers their answers, in the order in which it asks
 * @param failure how it failed on the leader. It then changes nothing
 */
public record Inputs(
        long time,
        @Nullable ReadFrame reads,
        List<Result> answers,
        @Nullable Failure failure) {
    static Inputs read(Decoder in) {
        return new Inputs(
                in.varint(), ReadFrame.readOptional(in), in.list(Result::read), in.bool() ? Failure.read(in) : null);
    }

    /** What the log shows of these. */
    Inputs shown() {
        return new Inputs(time, reads, List.of(), null);
    }

    void write(Encoder out) {
        ReadFrame.writeOptional(reads, out.varint(time));
        out.list(answers, Result::write).bool(failure != null);
        if (failure != null) {
            failure.write(out);
        }
    }
}
