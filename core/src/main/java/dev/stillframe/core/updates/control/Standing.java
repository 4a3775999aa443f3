package dev.stillframe.core.updates.control;

/**
 * A seat's answer to the controller's roll call.
 *
 * @param askedAt when it was asked, on the controller's monotonic clock
 * @param settledEpoch the epoch under which its group has committed an entry, if it leads, or else -1
 * @param height of its last certified block
 */
public record Standing(long askedAt, boolean ready, boolean leads, long settledEpoch, long height, long clockMicros)
        implements ControlNote {}
