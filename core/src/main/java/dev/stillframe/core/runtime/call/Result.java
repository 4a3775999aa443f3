package dev.stillframe.core.runtime.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;

/** How a method ended, in a form that can be sent or stored. */
public sealed interface Result permits Result.Value, Failure {
    /** What the method returned, encoded. */
    record Value(byte[] bytes) implements Result {}

    /** About its encoded size. */
    default int size() {
        return switch (this) {
            case Value value -> value.bytes().length;
            case Failure failure ->
                failure.message().getBytes(UTF_8).length
                        + failure.rejectionCode().length();
        };
    }

    static Result read(Decoder in) {
        return in.bool() ? new Value(in.bytes()) : Failure.read(in);
    }

    static void write(Result result, Encoder out) {
        switch (result) {
            case Value value -> out.bool(true).bytes(value.bytes());
            case Failure failure -> failure.write(out.bool(false));
        }
    }
}
