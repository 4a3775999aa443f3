package dev.stillframe.core.runtime.frame;

import java.util.stream.Stream;

/**
 * The era that this node uses, and what is known to be stored in it. A node that does not lead takes the highest that it
 * hears of. A leader first tries it, so that a group in trouble cannot draw the others to timekeepers that they do not reach.
 */
final class Eras {
    private Era inUse = Era.NONE;
    private Era previous = Era.NONE;
    private Era highest = Era.NONE;
    private long stored;
    private boolean leading;

    Era inUse() {
        return inUse;
    }

    Era highest() {
        return highest;
    }

    /** None unless it is one of the last few. */
    Era withId(long id) {
        return Stream.of(inUse, previous, highest)
                .filter(era -> era.id() == id)
                .findFirst()
                .orElse(Era.NONE);
    }

    boolean hasRival() {
        return highest.isAfter(inUse);
    }

    /** A majority of the timekeepers in use has reported at least this, to whichever node. */
    long stored() {
        return stored;
    }

    void lead(boolean leads) {
        leading = leads;
    }

    void hear(Era era, long storedInIt) {
        highest = era.isAfter(highest) ? era : highest;
        if (!leading) {
            adopt(highest);
        }
        if (era.id() == inUse.id()) {
            stored = Math.max(stored, storedInIt);
        }
    }

    void adopt(Era era) {
        if (era.isAfter(inUse)) {
            highest = era.isAfter(highest) ? era : highest;
            previous = inUse;
            inUse = era;
            stored = 0;
        }
    }
}
