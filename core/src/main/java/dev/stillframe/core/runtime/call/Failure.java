package dev.stillframe.core.runtime.call;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.JsonOutput;
import org.jspecify.annotations.Nullable;

/**
 * No result, and why.
 *
 * @param position if a service's verdict on some state is on its way to a client, a JSON object with the heights, frame
 *     and token of that state. It belongs to the {@link Response}, and is never stored with a {@link Result}
 */
public record Failure(Code code, String message, @Nullable String position) implements Response, Result {
    private static final Code[] CODES = Code.values();

    public Failure(Code code, String message) {
        this(code, message, null);
    }

    public static Failure read(Decoder in) {
        return new Failure(in.oneOf(CODES), in.string());
    }

    public void write(Encoder out) {
        out.varint(code.ordinal()).string(message);
    }

    /** This failure, with the fields that an answer from the same state would have, each after its comma. */
    public Failure at(JsonOutput.Text fields) {
        return new Failure(code, message, "{" + Json.text(fields).substring(1) + "}");
    }

    /** Whether a service threw this. Its caller may handle it, which is never so with the platform's refusals. */
    public boolean wasThrown() {
        return code == Code.REJECTED || code == Code.SERVICE_ERROR;
    }
}
