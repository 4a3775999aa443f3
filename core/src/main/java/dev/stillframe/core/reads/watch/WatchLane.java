package dev.stillframe.core.reads.watch;

import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.frame.Choice;
import dev.stillframe.core.runtime.frame.Verdict;
import java.util.function.Consumer;

/** All that watches need of the lanes, which are built on them. Each callback comes on the thread that has the watches. */
public interface WatchLane {
    /** Whether another run could start without keeping clients' reads waiting. */
    boolean hasRoom(long now);

    /** Runs a read at a frame, once {@link #hasRoom} has said yes. One of the two callbacks follows by its deadline. */
    void run(Request read, long frame, long now, Consumer<Observation> ended, Consumer<Failure> refused);

    /** Gives a choice that must wait its next verdict. */
    void awaitFrame(Choice choice, long untilMicros, Consumer<Verdict> done);

    /** Any thread: asks for a turn. */
    void wake();
}
