package dev.stillframe.core.reads.read;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.call.Request;
import java.util.Arrays;

/** What one node can have another's lanes do, or its replica's thread its own. */
sealed interface Work permits Work.Read, Work.Watched, Inquiry {
    /** A client's read. */
    record Read(Request request) implements Work {}

    /** A run of a watched read, at a frame that its stream has chosen and will judge. */
    record Watched(Request request, long frame) implements Work {}

    /** Stands for it wherever a call must be named, as when it stalls a thread. */
    Request request();

    default boolean isOfUpdate() {
        return this instanceof Inquiry inquiry && !inquiry.hasMoved();
    }

    default boolean isSameMethod(Work other) {
        return request().service().equals(other.request().service())
                && request().method().equals(other.request().method());
    }

    /** Whether it runs just what the other does. An inquiry is more than the first call, after which it is named. */
    default boolean isSameCall(Work other) {
        return switch (this) {
            case Read _, Watched _ ->
                !(other instanceof Inquiry)
                        && isSameMethod(other)
                        && Arrays.equals(request().argument(), other.request().argument())
                        && request().caller().equals(other.request().caller());
            case Inquiry inquiry ->
                other instanceof Inquiry theirs && inquiry.questions().equals(theirs.questions());
        };
    }

    static Work read(Decoder in) {
        return switch (in.below(3)) {
            case 0 -> Inquiry.read(in);
            case 1 -> new Read(Request.parse(in));
            default -> new Watched(Request.parse(in), in.i64());
        };
    }

    static void write(Work work, Encoder out) {
        switch (work) {
            case Read read -> read.request().write(out.varint(1));
            case Watched watched -> {
                watched.request().write(out.varint(2));
                out.i64(watched.frame());
            }
            case Inquiry inquiry -> inquiry.write(out.varint(0));
        }
    }
}
