package dev.stillframe.core.reads.watch;

import dev.stillframe.core.runtime.call.Failure;

/** The client's end of a {@link WatchStream}. The stream's lane calls this. */
public interface Watcher {
    /** Whether it has passed on the last event. Until then no other is made, so a slow client skips to the latest. */
    boolean isReady();

    void show(WatchEvent event);

    /** Nothing follows this. */
    void end(Failure why);
}
