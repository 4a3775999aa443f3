package dev.stillframe.core.updates.block;

import dev.stillframe.core.runtime.call.Result;
import org.jspecify.annotations.Nullable;

/**
 * The reply to a client's update, as the state keeps it for a retry.
 *
 * @param group where it ran, though its shard may have moved since
 * @param result its JSON, or what the service threw
 */
public record Receipt(
        long typed,
        long understood,
        int group,
        long height,
        long stamp,
        @Nullable ReadFrame reads,
        Result result) {
    /** Only half of each hash is kept. They catch a client's mistakes, and no promise rests on them. */
    public boolean wasTypedAs(long hash) {
        return (int) typed == (int) hash;
    }

    public boolean wasUnderstoodAs(long hash) {
        return (int) understood == (int) hash;
    }
}
