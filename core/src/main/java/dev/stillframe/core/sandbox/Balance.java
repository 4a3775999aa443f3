package dev.stillframe.core.sandbox;

import dev.stillframe.core.codec.HeapAccount;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** What a run may use, and afterwards what it left. */
public final class Balance {
    /** Enough for the largest value, in any ordinary shape. */
    public static final long LEAST_BUILT_BYTES = 64 << 20;

    public long steps;
    public long bytes;
    public @Nullable Resource exceeded;

    /** Whether {@code ==} hides identity in an overload of {@code equals} too, which it does not in release 0.2.0. */
    public boolean hidesIdentity;

    /** Whether JDK calls pay only for the part of a value that they work on, and not for all of it as in release 0.2.0. */
    public boolean paysByPart;

    /** What the codecs have built for it. */
    public final HeapAccount built;

    public Balance(long steps, long bytes) {
        this(steps, bytes, builtBytes -> builtBytes <= Math.max(bytes, LEAST_BUILT_BYTES));
    }

    /** {@code room} reserves the heap for all that the codecs have built, or returns false, which ends the run. */
    public Balance(long steps, long bytes, LongPredicate room) {
        this.built = new HeapAccount(builtBytes -> {
            if (!room.test(builtBytes)) {
                throw Meter.current().exceed(Resource.HEAP);
            }
        });
        this.steps = steps;
        this.bytes = bytes;
    }
}
