package dev.stillframe.core.runtime.frame;

/**
 * All that a node knew of frames at one moment. Nothing in it ever changes, so any thread may use it.
 *
 * @param stable the newest frame that all attestations cover and this node's feeds have reached, leaving out silent groups
 * @param prompt the same, leaving out also the groups that are a few rounds late
 * @param wallLeadMicros how far the wall clock was ahead of the monotonic one
 * @param leastWallLeadMicros the least that it has been ahead within the staleness limit, since it last jumped
 * @param clockOffset how far the cluster clock was ahead of the monotonic one
 * @param jumpedAt the monotonic time at which the cluster clock was set, or at which either clock last jumped
 */
record View(
        Vantage stable,
        Vantage prompt,
        Cover cover,
        Anchors anchors,
        long wallLeadMicros,
        long leastWallLeadMicros,
        long clockOffset,
        long jumpedAt) {
    static final View NONE =
            new View(Vantage.NONE, Vantage.NONE, Cover.NONE, Anchors.after(Long.MIN_VALUE), 0, 0, 0, 0);
}
