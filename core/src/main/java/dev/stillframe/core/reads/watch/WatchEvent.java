package dev.stillframe.core.reads.watch;

import dev.stillframe.core.runtime.call.Response;
import java.util.List;

/**
 * Moves all of a stream's watches to a frame.
 *
 * @param changes those whose answer there differs from the last that was shown. A heartbeat has none
 * @param freshMicros for how long from now the frame stays within the staleness limit
 */
public record WatchEvent(List<Change> changes, long frame, String token, long freshMicros) {
    /** @param index the watch's place in its stream's list */
    public record Change(int index, Response response) {}
}
