package dev.stillframe.core.updates.block;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.JsonOutput;
import dev.stillframe.core.runtime.call.Heights;
import org.jspecify.annotations.Nullable;

/** The frame at which an update's reads ran, and the heights that they used. */
public record ReadFrame(long frame, Heights heights) {
    public static @Nullable ReadFrame readOptional(Decoder in) {
        return in.bool() ? new ReadFrame(in.i64(), Heights.read(in)) : null;
    }

    public static void writeOptional(@Nullable ReadFrame reads, Encoder out) {
        out.bool(reads != null);
        if (reads != null) {
            reads.heights.write(out.i64(reads.frame));
        }
    }

    /** Two fields, each after its comma. */
    public void writeJson(JsonOutput out) {
        out.bare(",\"read_frame\":\"" + frame + "\",\"read_heights\":");
        heights.writeJson(out);
    }
}
