package dev.stillframe.core.reads.proof;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.core.base.wire.Encoder;
import java.io.IOException;

/** What a proof shows of one group: an {@link Excerpt} in format 1, and an {@link Extract} in format 2. */
public sealed interface Shown permits Excerpt, Extract {
    int format();

    /** The group's height in the frame. */
    long height();

    byte[] rows();

    /** What the group's replicas sign, within a {@link Signature#statement}. It may hash all the rows. */
    byte[] digest(long frame);

    void write(Encoder out);

    /** Writes the fields that say which height this is. */
    void writeHeight(JsonGenerator out) throws IOException;
}
