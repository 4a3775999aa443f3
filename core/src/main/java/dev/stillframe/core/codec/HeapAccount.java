package dev.stillframe.core.codec;

import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * About how much heap the codecs have built for one piece of work. The size of a value's bytes says little about that: a
 * record with no field set takes one, and an array may be copied for each of its recipients.
 *
 * <p>Codecs report to the account that is {@linkplain #enter open} on their thread, as they go, so that it can stop them in
 * the middle of a value.
 */
public final class HeapAccount {
    static final int REFERENCE_BYTES = 8;
    static final int BOX_BYTES = 24;

    /** An entry of a hash table, with its slot and a boxed position. */
    static final int INDEXED_BYTES = 80;

    private static final int HEADER_BYTES = 16;
    private static final int OBJECT_BYTES = 40;
    private static final int STEP_BYTES = 64 << 10;

    static final class OfThread {
        @Nullable
        HeapAccount open;

        long bytes;
    }

    private final LongConsumer reserve;
    private long bytes;
    private long reserveAt = STEP_BYTES;

    /** {@code reserve} hears the total now and then, and throws if there is no room for it. */
    public HeapAccount(LongConsumer reserve) {
        this.reserve = reserve;
    }

    /** Opens an account on this thread, or none, and returns the one to open again afterwards. */
    public static @Nullable HeapAccount enter(@Nullable HeapAccount account) {
        OfThread thread = AccountedThread.accounts();
        HeapAccount outer = thread.open;
        thread.open = account;
        return outer;
    }

    /** All that has been built on this thread, under any account. Only differences mean anything. */
    public static long builtOnThisThread() {
        return AccountedThread.accounts().bytes;
    }

    public long bytes() {
        return bytes;
    }

    public void clear() {
        bytes = 0;
        reserveAt = STEP_BYTES;
    }

    static void add(long moreBytes) {
        OfThread thread = AccountedThread.accounts();
        thread.bytes += moreBytes;
        HeapAccount account = thread.open;
        if (account != null) {
            account.bytes += moreBytes;
            if (account.bytes >= account.reserveAt) {
                account.reserveAt = account.bytes + STEP_BYTES;
                account.reserve.accept(account.bytes);
            }
        }
    }

    /** What a value of a type takes, without the values, text or bytes that it holds. */
    static int shallowBytesOf(Class<?> type) {
        if (type.isPrimitive() || type.isEnum() || type == Boolean.class) {
            return 0;
        }
        if (type.isRecord()) {
            return HEADER_BYTES + REFERENCE_BYTES * type.getRecordComponents().length;
        }
        if (type.isSealed()) {
            return Arrays.stream(type.getPermittedSubclasses())
                    .mapToInt(HeapAccount::shallowBytesOf)
                    .max()
                    .orElse(0);
        }
        return OBJECT_BYTES;
    }
}
