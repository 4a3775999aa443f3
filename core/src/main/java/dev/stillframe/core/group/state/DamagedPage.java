package dev.stillframe.core.group.state;

import dev.stillframe.core.base.thread.PlatformError;

/**
 * A page could not be read, or is not what was written. Nothing is ever answered from it, and no caller catches this. The job that
 * met it cannot end, so the host starts the replica again, which then copies what is damaged from a peer.
 */
public final class DamagedPage extends PlatformError {
    private final transient PageCache cache;

    DamagedPage(Place place, Exception cause) {
        super(
                "the page at byte " + place.offset() + " of "
                        + PageFile.nameOf(place.span().newest().number) + " is damaged: " + cause.getMessage(),
                true);
        cache = place.span().newest().cache;
    }

    /** Leaves a note for the replica's next start. Returns false if a start would not help, as in a group of one. */
    public boolean prepareRepair() {
        return cache.prepareRepair();
    }
}
