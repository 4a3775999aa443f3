package dev.stillframe.core.codec;

import java.util.function.Supplier;

/**
 * Version 1 of the log holds commands, which must give the bytes that they gave then. Whatever has since been made more
 * uniform, such as the bits of a NaN, stays as it was while one of its blocks runs.
 */
public final class Version1 {
    private static final ScopedValue<Boolean> REPLAYING = ScopedValue.newInstance();

    private Version1() {}

    public static <T> T replay(Supplier<T> block) {
        return ScopedValue.where(REPLAYING, true).call(block::get);
    }

    public static boolean isReplaying() {
        return REPLAYING.isBound();
    }
}
