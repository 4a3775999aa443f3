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

    /**
     * Whether the run must do and count exactly what the first release did: in a static initializer, so that a jar's constants never
     * change, and in the replay of a log of commands. There {@code ==} in a method named {@code equals} may
     * compare identities, a JDK call that works on a part of a value pays for all of it, and a few calls differ from Java's.
     */
    public boolean olderRules;

    public NamesOfZones namesOfZones = NamesOfZones.PARSED;

    /** For static initializers, whose allocations stay in the heap. */
    public @Nullable NarrowText narrowText;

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
            Meter.current().wasGiven(builtBytes);
        });
        this.steps = steps;
        this.bytes = bytes;
    }
}
