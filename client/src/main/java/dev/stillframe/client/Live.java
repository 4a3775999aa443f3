package dev.stillframe.client;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a watched read now gives: its result, or its refusal. Either may follow the other.
 *
 * @param result null if there is an error
 * @param error why the read has no result at this state, such as {@link Code#REJECTED}, or else null
 * @param stale whether the cluster has stopped vouching for it. It was true at its token's frame, and may have changed since
 * @param heights the height of each group that the read used
 */
public record Live<R>(
        @Nullable R result, @Nullable CallException error, boolean stale, Token token, Map<String, Long> heights) {}
