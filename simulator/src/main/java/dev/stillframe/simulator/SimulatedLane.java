package dev.stillframe.simulator;

import dev.stillframe.core.reads.read.Intake;
import dev.stillframe.core.reads.read.Lane;
import dev.stillframe.core.reads.read.LaneThread;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.host.StepCost;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A lane's thread on a machine whose work takes time. As on a real node, it runs beside the replica's, and takes its
 * clients' reads between its turns. No price is high enough for a step to stall, so the thread is never replaced.
 */
final class SimulatedLane implements LaneThread {
    private final ReplicaProcess process;
    private final Timeline timeline;
    private final Meter meter;
    private final int thread;
    private final Intake intake;
    private final Queue<Runnable> arrived = new ArrayDeque<>();
    private @Nullable Lane lane;
    private long usedMicros;
    private long dueMicros = Long.MAX_VALUE;
    private boolean busy;
    private boolean woken;
    private boolean inStep;

    SimulatedLane(ReplicaProcess process, Timeline timeline, Meter meter, boolean slow) {
        this.process = process;
        this.timeline = timeline;
        this.meter = meter;
        this.thread = meter.addThread();
        this.intake = process.replica().openIntake(slow, this::drive, () -> process.post(_ -> {}));
    }

    void submit(Request read, Consumer<Response> done) {
        take(() -> intake.submit(read, done));
    }

    void watch(SimulatedWatch watch, Consumer<Response> reply) {
        take(() -> watch.enter(intake::watch, this::take, reply));
    }

    private void take(Runnable request) {
        arrived.add(request);
        wake();
    }

    @Override
    public void start() {
        wake();
    }

    @Override
    public void wake() {
        woken = true;
        turnIn(0);
    }

    @Override
    public long cpuMicros() {
        return usedMicros;
    }

    @Override
    public void abandon() {}

    @Override
    public boolean lingersIn(Request call) {
        meter.charge(Price.STEP, 1);
        inStep = true;
        return true;
    }

    private LaneThread drive(Lane first) {
        if (lane != null) {
            throw new IllegalStateException("a lane was relieved, though no step stalls here");
        }
        lane = first;
        return this;
    }

    private void turnIn(long micros) {
        long atMicros = timeline.nowMicros() + micros;
        if (!busy && atMicros < dueMicros) {
            dueMicros = atMicros;
            process.after(micros, this::turnIfDue);
        }
    }

    private void turnIfDue() {
        if (!busy && timeline.nowMicros() >= dueMicros) {
            dueMicros = Long.MAX_VALUE;
            busy = true;
            takeArrivals();
        }
    }

    private void takeArrivals() {
        woken = false;
        meter.charge(Price.REQUEST, arrived.size());
        while (!arrived.isEmpty()) {
            process.onAnotherThread(arrived.remove());
        }
        afterWork(this::step);
    }

    private void step() {
        inStep = false;
        long[] idleMicros = {0};
        process.onAnotherThread(
                () -> idleMicros[0] = Objects.requireNonNull(lane).turn());
        afterWork(inStep ? this::step : () -> rest(idleMicros[0]));
    }

    private void rest(long idleMicros) {
        busy = false;
        turnIn(woken ? 0 : idleMicros);
    }

    private void afterWork(Runnable next) {
        StepCost cost = meter.bill(thread);
        usedMicros += cost.cpuMicros();
        process.after(Math.max(1, cost.elapsedMicros()), next);
    }
}
