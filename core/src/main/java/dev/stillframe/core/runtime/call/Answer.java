package dev.stillframe.core.runtime.call;

import org.jspecify.annotations.Nullable;

/** A result. {@code json} is the whole body that a client gets: the result, the heights, the frame and the token. */
public record Answer(byte[] json, @Nullable String trace) implements Response {
    public Answer(byte[] json) {
        this(json, null);
    }

    @Override
    public Answer withTrace(@Nullable String other) {
        return new Answer(json, other);
    }
}
