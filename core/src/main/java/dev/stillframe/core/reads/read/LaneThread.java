package dev.stillframe.core.reads.read;

import dev.stillframe.core.runtime.call.Request;

/** The thread that gives one {@link Lane} its turns, until that is closed. The replica's thread calls this. */
public interface LaneThread {
    void start();

    /** Any thread: asks for a turn, and does nothing else. */
    void wake();

    /** The processor time that it has used. */
    long cpuMicros();

    /** Ends its service code as soon as that can be done. */
    void abandon();

    /** The lane's thread: whether the step that has just run goes on until the next turn, as only a simulated one can. */
    default boolean lingersIn(Request call) {
        return false;
    }
}
