package dev.stillframe.core.reads.read;

import dev.stillframe.core.runtime.time.Timers;
import java.util.List;

/** The lanes of a node whose host has no threads for them, as in a simulation. They run in the replica's turns. */
final class OwnLanes {
    private final Timers timers;
    private final List<Lane> lanes;

    OwnLanes(Reads reads) {
        this.timers = reads.node.timers();
        Runnable wake = () -> timers.wakeIn(0);
        this.lanes = List.of(reads.openLane(false, wake, () -> {}), reads.openLane(true, wake, () -> {}));
    }

    void turn(Mailbox replica) {
        replica.drain();
        for (Lane lane : lanes) {
            timers.wakeIn(lane.turn());
        }
    }
}
