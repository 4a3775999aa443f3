package dev.stillframe.core.sandbox;

import dev.stillframe.api.Context;
import dev.stillframe.api.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * A way into sandboxed code. Each service method has a generated subclass, whose only instance also stands in for
 * every reference to that method.
 */
public abstract class Entry {
    /** What the platform knows about the method, kept here so that finding it from a reference is one load. */
    public @Nullable Object attachment;

    /** The same for the code that the engine has compiled for a read. */
    public @Nullable Object compiled;

    protected Entry() {}

    public abstract @Nullable Object invoke(
            @Nullable Context cx, @Nullable Object argument, @Nullable Outcome<?> outcome);

    /** The part of an argument that picks the shard. */
    public @Nullable Object shardKey(Object argument) {
        return argument;
    }
}
