package dev.stillframe.core.reads.watch;

import dev.stillframe.core.runtime.call.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a client asks to watch.
 *
 * @param reads they have no token, and the default consistency, so that equal watches are equal requests
 * @param fresh whether the first answers must see every update that was acknowledged before
 */
public record WatchRequest(List<Request> reads, @Nullable String token, boolean fresh) {
    public static final int MOST_READS = 256;

    public WatchRequest {
        if (reads.isEmpty() || reads.size() > MOST_READS) {
            throw new IllegalArgumentException("a stream cannot have " + reads.size() + " watches");
        }
    }
}
