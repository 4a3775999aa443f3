package dev.stillframe.core.runtime.call;

/** How a read picks its frame. */
public enum Consistency {
    /** A recent frame, no older than the token. */
    FRAME,
    /** A frame with every update that was acknowledged before the read was sent. */
    FRESH,
    /** As {@link #FRESH}, and every call also waits for a consensus round in its group. */
    REPLICATED
}
