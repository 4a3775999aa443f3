package dev.stillframe.core.reads.watch;

import dev.stillframe.core.runtime.call.Response;
import java.util.List;

/**
 * Moves all of a stream's watches to a frame.
 *
 * @param changes those whose answer there differs from the last that was shown. A heartbeat has none
 * @param sentMicros how long after the stream's beginning it was made. Clients add the next, so both are of one reading of the clock
 * @param freshMicros for how long from then the frame stays within the staleness limit
 */
public record WatchEvent(List<Change> changes, long frame, String token, long sentMicros, long freshMicros) {
    /** @param index the watch's place in its stream's list */
    public record Change(int index, Response response) {}
}
