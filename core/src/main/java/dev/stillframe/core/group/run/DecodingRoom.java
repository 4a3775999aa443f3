package dev.stillframe.core.group.run;

import dev.stillframe.core.codec.HeapAccount;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * The heap for what {@link Arguments} decodes outside any run. It is sought as the value grows, since a few bytes of JSON can
 * stand for any number of objects.
 */
public final class DecodingRoom {
    private static final ThreadLocal<@Nullable DecodingRoom> OPEN = new ThreadLocal<>();

    /** Finds room, or says why there is none. */
    @FunctionalInterface
    public interface Source {
        /** {@code allBytes} includes {@code moreBytes}, which it has not been asked for yet. */
        @Nullable
        Failure reserve(long moreBytes, long allBytes);
    }

    /** Whatever decodes. */
    @FunctionalInterface
    public interface Work<T extends @Nullable Object> {
        T run() throws Refusal;
    }

    private final Source source;
    private final long builtBefore = HeapAccount.builtOnThisThread();
    private long reservedBytes;
    private @Nullable Failure full;

    private DecodingRoom(Source source) {
        this.source = source;
    }

    /** Does the work with room from that source, and is refused in the middle of a value if there is none. */
    public static <T extends @Nullable Object> T within(Source source, Work<T> work) throws Refusal {
        var room = new DecodingRoom(source);
        DecodingRoom outer = OPEN.get();
        OPEN.set(room);
        T result;
        try {
            result = work.run();
        } catch (Refusal e) {
            throw room.full == null ? e : new Refusal(room.full);
        } finally {
            OPEN.set(outer);
        }
        Failure full = room.reserve();
        if (full != null) {
            throw new Refusal(full);
        }
        return result;
    }

    /** Whether this thread's work, if it has any, may keep all that it has built. */
    static boolean suffices() {
        DecodingRoom room = OPEN.get();
        return room == null || room.reserve() == null;
    }

    private @Nullable Failure reserve() {
        if (full == null) {
            long allBytes = HeapAccount.builtOnThisThread() - builtBefore;
            full = source.reserve(allBytes - reservedBytes, allBytes);
            reservedBytes = allBytes;
        }
        return full;
    }
}
