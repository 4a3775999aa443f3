package dev.stillframe.core.across.outside;

import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.Codecs;
import dev.stillframe.core.codec.Evolution;
import dev.stillframe.core.codec.UnsupportedTypeException;
import dev.stillframe.core.runtime.call.Result;

/** The body of a reply, as a callback's {@code Outcome<String>} holds it. */
public final class ReplyBody {
    private static final Codec TEXT = textCodec();

    private ReplyBody() {}

    public static Result of(String body) {
        return new Result.Value(TEXT.toBytes(body));
    }

    public static boolean isReadBy(Codec outcome) {
        return Evolution.readsAll(outcome, TEXT);
    }

    private static Codec textCodec() {
        try {
            return new Codecs().of(String.class);
        } catch (UnsupportedTypeException e) {
            throw new IllegalStateException(e);
        }
    }
}
