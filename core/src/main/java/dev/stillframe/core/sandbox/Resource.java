package dev.stillframe.core.sandbox;

/** What is counted. */
public enum Resource {
    STEPS,
    ALLOCATION,
    /** What the codecs build for a run. */
    HEAP,
    STACK
}
