package dev.stillframe.core.runtime.call;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import org.jspecify.annotations.Nullable;

/** How a {@link Request} ended. */
public sealed interface Response permits Answer, Failure {
    /**
     * The call's trace as JSON, if it asked for one, or was slow or over its budget and one was to be had for nothing. It is for the node
     * that took the call. A read's answer has a trace that was asked for in its body, and only the sums of that here.
     */
    @Nullable
    String trace();

    Response withTrace(@Nullable String other);

    static Response read(Decoder in) {
        if (in.bool()) {
            return new Answer(in.bytes(), in.optionalString());
        }
        Failure failure = Failure.read(in);
        return new Failure(
                failure.code(),
                failure.message(),
                in.optionalString(),
                failure.overload(),
                failure.rejectionCode(),
                in.optionalString());
    }

    static void write(Response response, Encoder out) {
        switch (response) {
            case Answer answer -> out.bool(true).bytes(answer.json());
            case Failure failure -> {
                failure.write(out.bool(false));
                out.optionalString(failure.position());
            }
        }
        out.optionalString(response.trace());
    }
}
