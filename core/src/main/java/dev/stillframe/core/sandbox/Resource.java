package dev.stillframe.core.sandbox;

/** What is counted. */
public enum Resource {
    STEPS,
    ALLOCATION,
    /** What the codecs build for a run. */
    HEAP,
    STACK,
    /** A run under {@link NamesOfZones#REFUSED} may parse none. */
    NAMES_OF_ZONES
}
