package dev.stillframe.core.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * A string's characters as bytes. A reader's JVM opens {@code java.lang} to the platform, which then reads a string's own array. Any
 * other makes a copy. Service code gains nothing by that, since it may not use reflection.
 */
final class Latin1 {
    private static final @Nullable VarHandle BYTES = fieldOf("value", byte[].class);
    private static final @Nullable VarHandle CODER = fieldOf("coder", byte.class);
    private static final byte[] NONE = {};

    /** Whether a question mark in what {@link #bytesOf} gives may stand for a wider character. */
    static final boolean REPLACES = BYTES == null || CODER == null;

    private Latin1() {}

    /** The caller must not change them. If they are fewer than the characters, they mean nothing. */
    static byte[] bytesOf(String text) {
        if (BYTES == null || CODER == null) {
            return text.getBytes(StandardCharsets.ISO_8859_1);
        }
        return (byte) CODER.get(text) == 0 ? (byte[]) BYTES.get(text) : NONE;
    }

    private static @Nullable VarHandle fieldOf(String name, Class<?> type) {
        try {
            return MethodHandles.privateLookupIn(String.class, MethodHandles.lookup())
                    .findVarHandle(String.class, name, type);
        } catch (ReflectiveOperationException _) {
            return null;
        }
    }
}
