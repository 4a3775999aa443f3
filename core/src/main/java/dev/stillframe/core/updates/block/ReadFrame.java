package dev.stillframe.core.updates.block;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.call.Heights;
import java.io.IOException;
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

    public void writeJson(JsonGenerator out) throws IOException {
        out.writeStringField("read_frame", Long.toString(frame));
        heights.writeJson("read_heights", out);
    }
}
