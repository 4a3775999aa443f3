package dev.stillframe.core.runtime.frame;

import java.util.function.Consumer;

/** A read whose choice the replica's thread owns, until {@code done} takes its next verdict. */
record WaitingRead(Choice choice, long sinceMicros, long untilMicros, Consumer<Verdict> done) {}
