package dev.stillframe.simulator;

import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.host.StepCost;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What work costs one machine. It is free unless a test says otherwise, whatever code runs. */
public final class Processor {
    private long workMicros;
    private long waitMicros;
    private long jobMicros;
    private long usedMicros;
    private Function<Request, StepCost> steps = _ -> StepCost.FREE;
    private int cores;
    private boolean hashesApart;
    private boolean rehearsesAnyLoad;
    private @Nullable Meter meter;
    private int replicaThread;
    private final BitSet linked = new BitSet();

    Processor() {}

    /** From now on each turn uses this much of a core, and waits this long for one. */
    public void slowTo(long turnWorkMicros, long turnWaitMicros) {
        workMicros = turnWorkMicros;
        waitMicros = turnWaitMicros;
    }

    /** From now on each job of a worker that uses no disk takes this much longer. */
    public void slowJobsBy(long micros) {
        jobMicros = micros;
    }

    /** Each process that starts from now on treats every block as a large one, and hashes it slowly on another worker. */
    public void hashApart() {
        hashesApart = true;
    }

    /** Each process that starts from now on counts as busy with one read a second, so that it rehearses every deployment. */
    public void rehearseAnyLoad() {
        rehearsesAnyLoad = true;
    }

    boolean rehearsesAnyLoad() {
        return rehearsesAnyLoad;
    }

    boolean hashesApart() {
        return hashesApart;
    }

    long jobMicros() {
        return jobMicros;
    }

    /** From now on this is asked about each step that a lane takes, unless all work is priced. */
    public void priceSteps(Function<Request, StepCost> prices) {
        steps = prices;
    }

    /**
     * In each process that starts from now on, all work has its {@link Price}, and the code starts cold. It has a lane for
     * each core, and those share the cores with the replica's thread.
     */
    public void priceAllWork(int coresOfProcess) {
        cores = coresOfProcess;
    }

    /** Makes the running process's code as quick as it gets, but perhaps not that of reads. */
    public void warmUp(boolean readsToo) {
        Meter running = Objects.requireNonNull(meter);
        running.warm(Price.Code.KEEPING_UP);
        running.warm(Price.Code.LINKING);
        if (readsToo) {
            running.warm(Price.Code.READING);
        }
    }

    /** Makes all of the running process's code cold again. */
    public void chill() {
        Objects.requireNonNull(meter).chill();
    }

    /** What the replica's thread has used, over all starts. */
    public long usedMicros() {
        return usedMicros;
    }

    /** The same while its turns wait for a core. Otherwise -1, since it then runs for as long as it works. */
    long usedMicrosIfStarved() {
        return waitMicros > 0 ? usedMicros : -1;
    }

    /** How many peers its latest process has had a link to, if its work is priced. */
    public int links() {
        return linked.cardinality();
    }

    /** Returns the lanes of a new process that take its clients' reads. With free work it has none. */
    List<SimulatedLane> start(ReplicaProcess process, Timeline timeline) {
        if (cores == 0) {
            return List.of();
        }
        Meter started = new Meter(timeline, process.replica().counters(), cores);
        meter = started;
        linked.clear();
        replicaThread = started.addThread();
        var _ = new SimulatedLane(process, timeline, started, true);
        var _ = new SimulatedLane(process, timeline, started, true);
        return Stream.generate(() -> new SimulatedLane(process, timeline, started, false))
                .limit(cores)
                .toList();
    }

    StepCost costOfStep(Request call) {
        return steps.apply(call);
    }

    /** Notes a batch to or from a peer. */
    void link(int peer) {
        if (meter != null && !linked.get(peer)) {
            linked.set(peer);
            meter.charge(Price.LINK, 1);
        }
    }

    void received(int peer, int bytes) {
        link(peer);
        if (meter != null) {
            meter.charge(Price.BATCH_RECEIVED, 1);
            meter.charge(Price.BYTE_RECEIVED, bytes);
        }
    }

    /** Charges a turn, and returns how long it takes whatever happens in it. */
    long takeTurn() {
        if (meter != null) {
            meter.charge(Price.TURN, 1);
        }
        usedMicros += workMicros;
        return workMicros + waitMicros;
    }

    /** How far into its work the replica's thread is. */
    long owedMicros() {
        return meter == null ? 0 : meter.owedMicros();
    }

    /** Charges the replica's thread for what it has just done, and returns how long that takes. */
    long takeWork() {
        StepCost cost = meter == null ? StepCost.FREE : meter.bill(replicaThread);
        usedMicros += cost.cpuMicros();
        return cost.elapsedMicros();
    }
}
