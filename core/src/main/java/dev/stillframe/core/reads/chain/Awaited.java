package dev.stillframe.core.reads.chain;

/** One callee, or several, without which a call cannot go on. */
interface Awaited {
    boolean isFinished();
}
