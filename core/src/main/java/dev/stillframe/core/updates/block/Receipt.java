package dev.stillframe.core.updates.block;

import dev.stillframe.core.runtime.call.Result;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The reply to a client's update, as the state keeps it for a retry.
 *
 * @param shardKeyHash that of its argument, which says what shard a retry will go to. Only a salted receipt keeps it
 * @param group where it ran, though its shard may have moved since
 * @param result its JSON, or what the service threw
 */
public record Receipt(
        Fingerprint fingerprint,
        OptionalLong shardKeyHash,
        int group,
        long height,
        long stamp,
        @Nullable ReadFrame reads,
        Result result) {}
