package dev.stillframe.simulator;

import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.base.cluster.Software;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.host.Directory;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.Host;
import dev.stillframe.core.runtime.host.KeyRights;
import dev.stillframe.core.runtime.host.OutsideWorld;
import dev.stillframe.core.runtime.host.ScratchFile;
import dev.stillframe.core.runtime.host.ServiceLog;
import dev.stillframe.core.runtime.host.StepCost;
import dev.stillframe.core.runtime.host.Worker;
import dev.stillframe.core.updates.lead.Job;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What one seat of a simulated process sees of its machine. */
final class SimulatedHost implements Host {
    static final long LOG_JOB_MICROS = 2_000;
    private static final long BULK_JOB_MICROS = 10_000;
    private static final long PROOF_JOB_MICROS = 500;
    private static final long SERVICE_JOB_MICROS = 200;

    /** It often outlasts a tick, so that the next block runs meanwhile. */
    private static final long SLOW_HASH_JOB_MICROS = 8_000;

    private static final long PAGE_JOB_MICROS = 1_000;

    private final SimulatedCluster cluster;
    private final ReplicaProcess process;
    private final Machine machine;
    private final byte @Nullable [] wrongJar;
    private final RandomGenerator replicaRandom;
    private final Worker logWorker;
    private final Worker bulkWorker;
    private final Worker keepWorker;
    private final Worker proofWorker;
    private final Worker serviceWorker;
    private final Worker hashWorker;
    private final Worker pageWorker;
    private int abandonments;

    SimulatedHost(
            SimulatedCluster cluster,
            ReplicaProcess process,
            Machine machine,
            SplittableRandom random,
            byte @Nullable [] wrongJar) {
        this.cluster = cluster;
        this.process = process;
        this.machine = machine;
        this.wrongJar = wrongJar;
        replicaRandom = random.split();
        logWorker = new SimulatedWorker(process, machine, random.split(), LOG_JOB_MICROS);
        bulkWorker = SimulatedWorker.withPages(process, machine, random.split(), BULK_JOB_MICROS);
        keepWorker = SimulatedWorker.withPages(
                process, machine, new SplittableRandom(machine.clocks().monotonicMicros()), LOG_JOB_MICROS);
        proofWorker = SimulatedWorker.withoutDisk(process, machine, random.split(), PROOF_JOB_MICROS);
        SplittableRandom ofBlocks = random.split();
        serviceWorker = SimulatedWorker.withoutDisk(process, machine, ofBlocks, SERVICE_JOB_MICROS);
        hashWorker = SimulatedWorker.withoutDisk(
                process,
                machine,
                ofBlocks,
                machine.processor().hashesApart() ? SLOW_HASH_JOB_MICROS : SERVICE_JOB_MICROS);
        RandomGenerator pageRandom = random.split();
        // Each job has a worker of its own, so they end in any order.
        pageWorker = new Worker() {
            @Override
            public <T> void submit(Job<T> job, Consumer<T> done) {
                SimulatedWorker.withPages(process, machine, pageRandom, PAGE_JOB_MICROS)
                        .submit(job, done);
            }
        };
    }

    @Override
    public long monotonicMicros() {
        return machine.clocks().monotonicMicros();
    }

    @Override
    public KeyRights keyRights() {
        return cluster.keyRights();
    }

    @Override
    public OutsideWorld outside() {
        return new SimulatedOutside(cluster, process);
    }

    @Override
    public String machineOf(int node) {
        return cluster.hostOf(node);
    }

    @Override
    public Directory directory() {
        return new SimulatedDirectory(cluster, process, machine.holder());
    }

    @Override
    public Software software() {
        return machine.software();
    }

    @Override
    public long wallMicros() {
        return machine.clocks().wallMicros();
    }

    @Override
    public StepCost costOfStep(Request call) {
        return machine.processor().costOfStep(call);
    }

    @Override
    public int leastBusyReadsPerSecond() {
        return machine.processor().rehearsesAnyLoad() ? 1 : Host.super.leastBusyReadsPerSecond();
    }

    @Override
    public long ownCpuMicros() {
        return machine.processor().usedMicrosIfStarved();
    }

    @Override
    public RandomGenerator random() {
        return replicaRandom;
    }

    @Override
    public void send(int node, byte[] batch, int length) {
        machine.processor().link(node);
        machine.send(node, Arrays.copyOf(batch, length), machine.processor().owedMicros());
    }

    @Override
    public Disk disk() {
        return machine.drive();
    }

    @Override
    public ScratchFile newScratchFile() {
        return new SimulatedScratchFile(cluster, process, machine);
    }

    @Override
    public Worker logWorker() {
        return logWorker;
    }

    @Override
    public Worker bulkWorker() {
        return bulkWorker;
    }

    @Override
    public Worker keepWorker() {
        return keepWorker;
    }

    @Override
    public Worker proofWorker() {
        return proofWorker;
    }

    @Override
    public Worker pageWorker() {
        return pageWorker;
    }

    @Override
    public Worker hashWorker() {
        return hashWorker;
    }

    @Override
    public int leastUpdatesHashedApart() {
        return machine.processor().hashesApart() ? 1 : Host.super.leastUpdatesHashedApart();
    }

    @Override
    public Worker serviceWorker() {
        return this::submitServiceJob;
    }

    private <T> void submitServiceJob(Worker.Job<T> job, Consumer<T> done) {
        int before = abandonments;
        serviceWorker.submit(job, result -> {
            if (abandonments == before) {
                done.accept(result);
            }
        });
    }

    @Override
    public void abandonServiceWorker() {
        abandonments++;
    }

    @Override
    public ServiceLog serviceLog() {
        return cluster.serviceLog();
    }

    @Override
    public Program load(byte[] jar, int spread) throws InvalidApplication {
        Program right = Programs.load(jar, spread);
        Program wrong = wrongJar == null ? right : Programs.load(wrongJar, spread);
        return wrong.name().equals(right.name()) ? wrong : right;
    }

    @Override
    public Program loadWithin(byte[] jar, int spread, long roomBytes) throws InvalidApplication {
        Program shared = load(jar, spread);
        return shared.bytes() <= roomBytes ? shared : Program.loadWithin(jar, spread, roomBytes);
    }
}
