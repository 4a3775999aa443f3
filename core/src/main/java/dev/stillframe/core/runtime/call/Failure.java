package dev.stillframe.core.runtime.call;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.codec.JsonOutput;
import org.jspecify.annotations.Nullable;

/**
 * No result, and why.
 *
 * @param position if a service's verdict on some state is on its way to a client, a JSON object with the heights, frame
 *     and token of that state. It belongs to the {@link Response}, and is never stored with a {@link Result}
 * @param overload what was full, if that is why
 * @param rejectionCode the code that a service gave its rejection, or else empty
 */
public record Failure(
        Code code,
        String message,
        @Nullable String position,
        @Nullable Overload overload,
        String rejectionCode,
        @Nullable String trace)
        implements Response, Result {
    private static final Code[] CODES = Code.values();
    private static final Overload[] OVERLOADS = Overload.values();

    /** From this number on, a written code stands for {@link Code#OVERLOADED} with a reason. */
    private static final int FIRST_OVERLOAD = 64;

    /** Stands for {@link Code#REJECTED} with a service's code, which comes before the message. */
    private static final int CODED_REJECTION = FIRST_OVERLOAD - 1;

    public Failure {
        if (code != Code.REJECTED && !rejectionCode.isEmpty()) {
            throw new IllegalArgumentException("only a rejection has a service's code");
        }
    }

    public Failure(
            Code code, String message, @Nullable String position, @Nullable Overload overload, String rejectionCode) {
        this(code, message, position, overload, rejectionCode, null);
    }

    public Failure(Code code, String message) {
        this(code, message, null);
    }

    public Failure(Code code, String message, @Nullable String position) {
        this(code, message, position, null, "");
    }

    public static Failure rejected(String rejectionCode, String message) {
        return new Failure(Code.REJECTED, message, null, null, rejectionCode);
    }

    public static Failure read(Decoder in) {
        int number = in.below(FIRST_OVERLOAD + OVERLOADS.length);
        if (number >= FIRST_OVERLOAD) {
            return OVERLOADS[number - FIRST_OVERLOAD].failure(in.string());
        }
        if (number == CODED_REJECTION) {
            return rejected(in.string(), in.string());
        }
        if (number >= CODES.length) {
            throw new MalformedException("no failure has the code " + number);
        }
        return new Failure(CODES[number], in.string());
    }

    public void write(Encoder out) {
        if (rejectionCode.isEmpty()) {
            out.varint(overload == null ? code.ordinal() : FIRST_OVERLOAD + overload.ordinal());
        } else {
            out.varint(CODED_REJECTION).string(rejectionCode);
        }
        out.string(message);
    }

    /** Both codes in one word, such as {@code rejected:sold_out}, for callbacks and operators. */
    public String label() {
        return rejectionCode.isEmpty() ? code.label() : code.label() + ":" + rejectionCode;
    }

    /** This failure, with the fields that an answer from the same state would have, each after its comma. */
    public Failure at(JsonOutput.Text fields) {
        return new Failure(code, message, "{" + Json.text(fields).substring(1) + "}", overload, rejectionCode, trace);
    }

    @Override
    public Failure withTrace(@Nullable String other) {
        return new Failure(code, message, position, overload, rejectionCode, other);
    }

    /** Whether a service threw this. Its caller may handle it, which is never so with the platform's refusals. */
    public boolean wasThrown() {
        return code == Code.REJECTED || code == Code.SERVICE_ERROR;
    }
}
