package dev.stillframe.core.group.consensus;

/**
 * A follower that was behind its leader's log, which now keeps all that it will need.
 *
 * @param sinceMicros when the leader began to keep it, on the monotonic clock
 * @param isCopying whether it still lacks a state from which the log goes on
 * @param logBytes what has been logged since then, and it does not have yet
 */
public record Laggard(int replica, long sinceMicros, boolean isCopying, long logBytes) {}
