package dev.stillframe.core.reads.read;

import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.host.StepCost;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.List;

/**
 * The lanes of a node whose host has no threads for them, as in a simulation. They run in the replica's turns, and a step
 * lasts for as long as the host says.
 */
final class OwnLanes {
    private final Node node;
    private final List<OwnThread> threads = new ArrayList<>();

    OwnLanes(Reads reads) {
        this.node = reads.node;
        reads.openIntake(false, OwnThread::new, () -> {});
        reads.openIntake(true, OwnThread::new, () -> {});
        reads.openIntake(true, OwnThread::new, () -> {});
        if (node.settings().isReader()) {
            reads.releaseRehearsal.openLane(OwnThread::new);
        }
    }

    void turn(Mailbox replica) {
        replica.drain();
        for (OwnThread thread : threads) {
            if (node.timers().isDue(thread.steppedAt + thread.step.elapsedMicros())) {
                node.timers().wakeIn(thread.lane.turn());
            }
        }
        threads.removeIf(thread -> thread.lane.isClosed());
    }

    private final class OwnThread implements LaneThread {
        final Lane lane;
        StepCost step = StepCost.FREE;
        long steppedAt;
        long earlierCpuMicros;

        OwnThread(Lane lane) {
            this.lane = lane;
        }

        @Override
        public void start() {
            threads.add(this);
            wake();
        }

        @Override
        public void wake() {
            node.timers().wakeIn(0);
        }

        @Override
        public long cpuMicros() {
            return earlierCpuMicros + step.cpuMicrosAfter(node.now() - steppedAt);
        }

        /** As inside the JDK, nothing can end a step early. */
        @Override
        public void abandon() {}

        @Override
        public boolean lingersIn(Request call) {
            earlierCpuMicros += step.cpuMicros();
            step = node.host().costOfStep(call);
            steppedAt = node.now();
            return step.elapsedMicros() > 0;
        }
    }
}
