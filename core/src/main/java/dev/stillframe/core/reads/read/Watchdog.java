package dev.stillframe.core.reads.read;

import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the reads that keep a lane's thread, records them, and gives those lanes' intakes new threads. It counts
 * processor time, so a lane that merely waits for a core is left alone. It rides on the replica's turns.
 */
final class Watchdog {
    private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);
    static final long LOOK_MICROS = 25_000;

    /** A step that has used this much has stalled. */
    private static final long STALL_MICROS = 100_000;

    /** Honest long reads must keep to one core, so the slow lane is replaced later. */
    private static final long SLOW_STALL_MICROS = 400_000;

    /** Past this, a stalled read keeps its lane until it is given up. */
    private static final int MOST_RELIEVED_LANES = 16;

    /** A read has had its refusal this long after its deadline. */
    private static final long GRACE_MICROS = 100_000;

    /** A lane, and the read that it was last seen in. */
    private static final class Watch {
        final Lane lane;

        @Nullable
        OpenRead read;

        long sinceCpuMicros;
        long usedMicros;
        boolean relieved;
        boolean givenUp;

        /** The code has changed since the read was first seen, which may have been the fix. */
        boolean outdated;

        Watch(Lane lane) {
            this.lane = lane;
        }

        /** A read that waits keeps no thread, and may be waiting for its own run on the slow lane. */
        boolean isBetweenSteps() {
            return lane.isRelieved() && lane.running() == null;
        }
    }

    final StalledCalls stalls = new StalledCalls();

    private final Node node;
    private final List<Watch> watches = new ArrayList<>();
    private long lookAt;
    private boolean watchful;

    Watchdog(Node node) {
        this.node = node;
    }

    void watch(Lane lane) {
        watches.add(new Watch(lane));
    }

    void codeChanged() {
        watches.forEach(watch -> watch.outdated = true);
        lookAt = 0;
    }

    long relievedLanes() {
        return watches.stream().filter(watch -> watch.relieved).count();
    }

    void turn() {
        if (node.now() >= lookAt) {
            lookAt = node.now() + LOOK_MICROS;
            look();
        }
        if (watchful) {
            node.timers().wakeAt(lookAt);
        }
    }

    /** A stall is on record before a new lane can meet its like. */
    private void look() {
        watches.removeIf(watch -> watch.lane.isClosed());
        List<StalledCalls.Stall> found = new ArrayList<>();
        watchful = false;
        for (Watch watch : watches) {
            OpenRead read = measure(watch);
            watchful |= read != null;
            if (read != null && watch.usedMicros >= STALL_MICROS && !watch.outdated && !watch.isBetweenSteps()) {
                found.add(new StalledCalls.Stall(read.work, watch.usedMicros, watch.givenUp, watch.lane.isSlow()));
            }
        }
        stalls.replace(found);
        for (int i = 0; i < watches.size(); i++) {
            Watch watch = watches.get(i);
            if (watch.read != null) {
                judge(watch, watch.read);
            }
        }
    }

    private static @Nullable OpenRead measure(Watch watch) {
        OpenRead read = watch.relieved ? watch.read : watch.lane.running();
        long cpuMicros = read == null ? 0 : watch.lane.thread().cpuMicros();
        if (read != watch.read) {
            watch.read = read;
            watch.sinceCpuMicros = cpuMicros;
            watch.outdated = false;
        }
        watch.usedMicros = cpuMicros - watch.sinceCpuMicros;
        return read;
    }

    private void judge(Watch watch, OpenRead read) {
        Intake intake = watch.lane.intake;
        boolean hopeless =
                node.now() >= read.deadlineAt + GRACE_MICROS && StalledCalls.isTooMuchFor(read, watch.usedMicros);
        boolean stalled = watch.usedMicros >= (intake.slow ? SLOW_STALL_MICROS : STALL_MICROS);
        if (!watch.relieved
                && stalled
                && (hopeless || relievedLanes() < MOST_RELIEVED_LANES)
                && watch.lane.relieve(read)) {
            watch.relieved = true;
            intake.startLane(read);
        }
        if (watch.relieved && hopeless && !watch.givenUp) {
            LOG.warn("gave up on the thread that runs {}", read.name());
            watch.givenUp = true;
            watch.lane.thread().abandon();
        }
    }
}
