package dev.stillframe.core.reads.chain;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.reads.reuse.CallKey;
import dev.stillframe.core.reads.reuse.Form;
import dev.stillframe.core.reads.reuse.Gains;
import dev.stillframe.core.reads.reuse.Reuse;
import org.jspecify.annotations.Nullable;

/** What one thread needs to reuse one method's results in one form. */
record Reusable(Form form, int scope, CallKey key, Gains gains) {
    /** Null if they cannot be kept so. {@code changed} is as for {@link Gains}. */
    static @Nullable Reusable of(
            ServiceMethod method, Form form, Reuse.@Nullable Scope scope, Encoder[] keyBuffers, Runnable changed) {
        return scope == null || !form.suits(method)
                ? null
                : new Reusable(
                        form,
                        scope.number(),
                        new CallKey(method, form, keyBuffers[form.ordinal()]),
                        scope.gainsOf(method, form, changed));
    }

    /** A call by a shard's number is let off some refusals, so no other may have its result. */
    int scopeOf(boolean byNumber) {
        return 2 * scope + (byNumber ? 1 : 0);
    }
}
