package dev.stillframe.core.group.consensus;

/** Stops a replica whose consensus has gone wrong, before it can pass that on. These checks stay on in production. */
final class Invariant {
    private Invariant() {}

    static void check(boolean holds, String invariant) {
        if (!holds) {
            throw new IllegalStateException("consensus has broken its rule that " + invariant);
        }
    }
}
