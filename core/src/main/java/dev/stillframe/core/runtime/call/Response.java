package dev.stillframe.core.runtime.call;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;

/** How a {@link Request} ended. */
public sealed interface Response permits Answer, Failure {
    static Response read(Decoder in) {
        if (in.bool()) {
            return new Answer(in.bytes());
        }
        Failure failure = Failure.read(in);
        return new Failure(
                failure.code(), failure.message(), in.optionalString(), failure.overload(), failure.rejectionCode());
    }

    static void write(Response response, Encoder out) {
        switch (response) {
            case Answer answer -> out.bool(true).bytes(answer.json());
            case Failure failure -> {
                failure.write(out.bool(false));
                out.optionalString(failure.position());
            }
        }
    }
}
