package dev.stillframe.core.codec;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Version 1 of the log holds commands, which must give the bytes that they gave then. Whatever has since been made more
 * uniform, such as the bits of a NaN, stays as it was while one of its blocks runs.
 */
public final class Version1 {
    private static final ScopedValue<Boolean> REPLAYING = ScopedValue.newInstance();

    private static final ScopedValue<AtomicBoolean> ASKED = ScopedValue.newInstance();

    private Version1() {}

    public static <T> T replay(Supplier<T> block) {
        return ScopedValue.where(REPLAYING, true).call(block::get);
    }

    /** Loads code so that its constants are as they were then. */
    public static <T, X extends Exception> T load(ScopedValue.CallableOp<T, X> loading) throws X {
        return ScopedValue.where(REPLAYING, true).call(loading);
    }

    /** Does some work, and says whether it could have come out otherwise then. */
    public static boolean matters(Runnable work) {
        var asked = new AtomicBoolean();
        ScopedValue.where(ASKED, asked).run(work);
        return asked.get();
    }

    public static boolean isReplaying() {
        if (ASKED.isBound()) {
            ASKED.get().set(true);
        }
        return REPLAYING.isBound();
    }
}
