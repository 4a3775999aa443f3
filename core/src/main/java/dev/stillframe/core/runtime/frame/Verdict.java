package dev.stillframe.core.runtime.frame;

/** What a read does next about its {@link Choice} of a frame. */
public enum Verdict {
    /** Run it, or run it again, at {@link Choice#frame}. */
    RUN,
    /** The answer may go out. */
    STAND,
    /** This node cannot tell yet. Hand the choice to {@link Frames#await}. */
    WAIT,
    /** This node could not tell in time. {@link Choice#refusal} says why. */
    REFUSE
}
