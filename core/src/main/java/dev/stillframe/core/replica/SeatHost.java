package dev.stillframe.core.replica;

import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.base.cluster.MemoryLedger;
import dev.stillframe.core.base.cluster.Software;
import dev.stillframe.core.group.ledger.DiskLedger;
import dev.stillframe.core.group.log.LogWriter;
import dev.stillframe.core.group.state.DamagedPage;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.health.Health;
import dev.stillframe.core.runtime.host.Directory;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.DiskLease;
import dev.stillframe.core.runtime.host.Host;
import dev.stillframe.core.runtime.host.Jit;
import dev.stillframe.core.runtime.host.KeyRights;
import dev.stillframe.core.runtime.host.OutsideReply;
import dev.stillframe.core.runtime.host.OutsideRequest;
import dev.stillframe.core.runtime.host.OutsideWorld;
import dev.stillframe.core.runtime.host.ScratchFile;
import dev.stillframe.core.runtime.host.ServiceLog;
import dev.stillframe.core.runtime.host.StepCost;
import dev.stillframe.core.runtime.host.Worker;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.runtime.node.Precedence;
import dev.stillframe.core.runtime.time.ClusterClock;
import dev.stillframe.core.updates.lead.Job;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The host that one life of a node's seat sees. Its batches and its code go through the node, and the end or failure of
 * each of its jobs is an event of that life alone.
 */
final class SeatHost implements Host, Node.Sharing, LogWriter.Sharing, DiskLedger.Sharing {
    private final HostedReplica life;
    private final Host host;
    private final NodeReplicas node;
    private final DiskLease lease = new DiskLease();
    private int jobs;
    private boolean hasServiceJob;
    private long serviceJobAt;

    SeatHost(HostedReplica life, Host host, NodeReplicas node) {
        this.life = life;
        this.host = host;
        this.node = node;
    }

    /** Whether no job or write is under way, so that nothing of this life will touch the disk again once it has ended. */
    boolean isQuiet() {
        return jobs == 0 && !lease.isInUse();
    }

    NodeHost nodeHost() {
        return node.nodeHost;
    }

    boolean isNodeBrokenDown() {
        return node.isBrokenDown();
    }

    boolean isNodeUnproven() {
        return node.isUnproven();
    }

    boolean hasServiceJobSince(long micros) {
        return hasServiceJob && serviceJobAt >= micros;
    }

    @Override
    public ClusterClock.Offset clockOffset() {
        return node.clock;
    }

    @Override
    public MemoryLedger memoryLedger() {
        return node.memory;
    }

    @Override
    public Precedence precedence() {
        return node.precedence;
    }

    @Override
    public Health health() {
        return node.health;
    }

    @Override
    public DiskLedger diskLedger() {
        return node.disk;
    }

    @Override
    public LogWriter logWriter() {
        return node.logs;
    }

    @Override
    public Runnable watchWrite(Runnable done) {
        jobs++;
        return () -> {
            jobs--;
            life.written(done);
        };
    }

    @Override
    public void send(int to, byte[] batch, int length) {
        node.bundles.send(life.seat(), to, batch, length);
    }

    @Override
    public Program load(byte[] jar, int spread) throws InvalidApplication {
        return node.programs.load(host, jar, spread);
    }

    @Override
    public Program loadWithin(byte[] jar, int spread, long roomBytes) throws InvalidApplication {
        return Program.anyFits(roomBytes) ? load(jar, spread) : host.loadWithin(jar, spread, roomBytes);
    }

    @Override
    public long monotonicMicros() {
        return node.host.monotonicMicros();
    }

    @Override
    public long wallMicros() {
        return node.host.wallMicros();
    }

    @Override
    public KeyRights keyRights() {
        return node.host.keyRights();
    }

    @Override
    public OutsideWorld outside() {
        OutsideWorld world = host.outside();
        return new OutsideWorld() {
            @Override
            public void send(OutsideRequest request, Consumer<OutsideReply> done) {
                world.send(request, reply -> life.run(_ -> done.accept(reply)));
            }

            @Override
            public @Nullable String troubleWithSecret(String name, boolean signs) {
                return world.troubleWithSecret(name, signs);
            }
        };
    }

    @Override
    public String machineOf(int peer) {
        return node.host.machineOf(peer);
    }

    @Override
    public @Nullable Directory directory() {
        return node.host.directory();
    }

    @Override
    public Software software() {
        return node.host.software();
    }

    @Override
    public StepCost costOfStep(Request call) {
        return host.costOfStep(call);
    }

    @Override
    public int leastBusyReadsPerSecond() {
        return host.leastBusyReadsPerSecond();
    }

    @Override
    public Jit jit() {
        return host.jit();
    }

    @Override
    public RandomGenerator random() {
        return host.random();
    }

    @Override
    public Disk disk() {
        return host.disk();
    }

    @Override
    public DiskLease diskLease() {
        return lease;
    }

    @Override
    public ScratchFile newScratchFile() {
        return host.newScratchFile();
    }

    @Override
    public Worker logWorker() {
        return new Watched(host.logWorker(), false);
    }

    @Override
    public Worker bulkWorker() {
        return new Watched(host.bulkWorker(), false);
    }

    @Override
    public Worker keepWorker() {
        return new Watched(host.keepWorker(), false);
    }

    @Override
    public Worker proofWorker() {
        return new Watched(host.proofWorker(), false);
    }

    @Override
    public Worker fillWorker() {
        return new Watched(host.fillWorker(), false);
    }

    @Override
    public Worker pageWorker() {
        return new Watched(host.pageWorker(), false);
    }

    @Override
    public Worker hashWorker() {
        return new Watched(host.hashWorker(), false);
    }

    @Override
    public int leastUpdatesHashedApart() {
        return host.leastUpdatesHashedApart();
    }

    @Override
    public Worker serviceWorker() {
        return new Watched(host.serviceWorker(), true);
    }

    @Override
    public void expectDiskWaits(boolean expected) {
        host.expectDiskWaits(expected);
    }

    @Override
    public long ownCpuMicros() {
        return host.ownCpuMicros();
    }

    @Override
    public long serviceCpuMicros() {
        return host.serviceCpuMicros();
    }

    @Override
    public long serviceAllocatedBytes() {
        return host.serviceAllocatedBytes();
    }

    @Override
    public void abandonServiceWorker() {
        if (hasServiceJob) {
            hasServiceJob = false;
            jobs--;
            host.abandonServiceWorker();
        }
    }

    @Override
    public ServiceLog serviceLog() {
        return host.serviceLog();
    }

    private final class Watched implements Worker {
        private final Worker worker;
        private final boolean service;

        Watched(Worker worker, boolean service) {
            this.worker = worker;
            this.service = service;
        }

        @Override
        public <T> void submit(Job<T> job, Consumer<T> done) {
            jobs++;
            hasServiceJob |= service;
            serviceJobAt = service ? node.now() : serviceJobAt;
            worker.submit(() -> sequelOf(job, done), sequel -> {
                jobs--;
                hasServiceJob &= !service;
                if (service) {
                    life.served(sequel);
                } else {
                    life.run(_ -> sequel.run());
                }
            });
        }

        /** On the worker. */
        private <T> Runnable sequelOf(Job<T> job, Consumer<T> done) throws IOException {
            try {
                T result = job.run();
                return () -> done.accept(result);
            } catch (RuntimeException | AssertionError | StackOverflowError failure) {
                return () -> {
                    throw failure;
                };
            } catch (IOException | DamagedPage failure) {
                if (life.equals(node.own())) {
                    throw failure;
                }

                return () -> node.failed(life, failure);
            }
        }
    }
}
