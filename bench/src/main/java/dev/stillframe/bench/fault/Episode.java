package dev.stillframe.bench.fault;

/** One fault, from the choice of its victims to their healing. The schedule takes each step at its time. */
interface Episode {
    default void choose() {}

    void strike();

    void heal();

    /** Waits for whatever the steps have left running. */
    default void finish() {}
}
