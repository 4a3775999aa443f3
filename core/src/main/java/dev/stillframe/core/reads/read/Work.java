package dev.stillframe.core.reads.read;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.call.Request;
import java.util.Arrays;

/** What one node can have another's lanes do, or its replica's thread its own. */
sealed interface Work permits Work.Read, Inquiry {
    /** A client's read. */
    record Read(Request request) implements Work {}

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
            case Read(Request read) ->
                other instanceof Read(Request theirs)
                        && isSameMethod(other)
                        && Arrays.equals(read.argument(), theirs.argument())
                        && read.caller().equals(theirs.caller());
            case Inquiry inquiry ->
                other instanceof Inquiry theirs && inquiry.questions().equals(theirs.questions());
        };
    }

    static Work read(Decoder in) {
        return in.bool() ? new Read(Request.parse(in)) : Inquiry.read(in);
    }

    static void write(Work work, Encoder out) {
        switch (work) {
            case Read read -> read.request().write(out.bool(true));
            case Inquiry inquiry -> inquiry.write(out.bool(false));
        }
    }
}
