package dev.stillframe.simulator;

import dev.stillframe.core.across.backup.ChannelAudit;
import dev.stillframe.core.across.backup.Restoration;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.checkpoint.Checkpoint;
import dev.stillframe.core.group.checkpoint.CheckpointFile;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.state.Draft;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.replica.Replica;
import dev.stillframe.core.replica.Status;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.host.DiskFile;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.history.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Every group's state at one frame, copied as {@code stillframe backup} does. A fault may leave it unfinished for good. */
public final class SimulatedBackup {
    private static final long LEAD_MICROS = 200_000;
    private static final long HEAP_BYTES = 256 << 20;

    private final SimulatedCluster cluster;
    private final Topology topology;
    private final long frame;
    private final Map<Integer, AppliedBlock> states = new TreeMap<>();
    private final List<Failure> refusals = new ArrayList<>();

    /** Begins to copy from running replicas, one of each group. */
    public SimulatedBackup(SimulatedCluster cluster, List<Machine> sources) {
        this.cluster = cluster;
        this.topology = cluster.topology();
        this.frame = sources.stream().mapToLong(SimulatedBackup::clockOf).max().orElseThrow() + LEAD_MICROS;
        sources.forEach(source ->
                source.connect((replica, reply) -> replica.pins().pin(frame, reply), response -> {
                    if (response instanceof Failure refusal) {
                        refusals.add(refusal);
                    } else if (response instanceof Answer pinned && namesNoOtherGroup(pinned)) {
                        copy(
                                source,
                                new Encoder(),
                                0,
                                Json.parse(pinned.json()).path("parts").asInt());
                    }
                }));
    }

    /** One that was worked out from an archive. */
    SimulatedBackup(SimulatedCluster cluster, Topology topology, long frame, Map<Integer, AppliedBlock> states) {
        this.cluster = cluster;
        this.topology = topology;
        this.frame = frame;
        this.states.putAll(states);
    }

    Map<Integer, AppliedBlock> states() {
        return states;
    }

    public long frame() {
        return frame;
    }

    public boolean isFinished() {
        return states.keySet().containsAll(topology.groupNumbers());
    }

    /** What the replicas have said that would not pin its frame. */
    public List<Failure> refusals() {
        return List.copyOf(refusals);
    }

    /** Changes each group's state, to stand for what an older release may have stored. */
    public void alter(Consumer<WritableRows> change) {
        states.replaceAll((_, saved) -> {
            Draft draft = saved.state().edit();
            change.accept(draft);
            return AppliedBlock.base(saved.header(), draft.commit());
        });
    }

    /** Checks it, as {@code stillframe restore} does, and starts a new cluster from it. */
    public SimulatedCluster restore(int replicas, long seed) {
        var audit = new ChannelAudit();
        states.values().forEach(block -> audit.add(block.state()));
        if (!audit.disagreeing().isEmpty()) {
            throw new IllegalStateException("the backup's states are not of one frame: " + audit.disagreeing());
        }
        return restoreAfterLoss(replicas, seed);
    }

    /** The same without the check of its messages, on which groups may differ once one has lost updates. */
    public SimulatedCluster restoreAfterLoss(int replicas, long seed) {
        var random = new SplittableRandom(seed);
        var restoration = new Restoration(
                frame, states.values().stream().map(AppliedBlock::header).toList(), random);
        var restored = new SimulatedCluster(
                Restoration.topologyOf(topology, replicas), cluster.limits(), HEAP_BYTES, random.nextLong());
        states.forEach((group, saved) -> {
            Checkpoint first = restoration.firstCheckpoint(saved);
            restored.group(group).forEach(machine -> seed(machine, first));
        });
        restored.machines().forEach(Machine::start);
        restored.awaitReady();
        return restored;
    }

    private boolean namesNoOtherGroup(Answer pinned) {
        return Json.parse(pinned.json())
                .path("groups")
                .valueStream()
                .allMatch(group -> topology.hasGroup(group.asInt()));
    }

    private void copy(Machine source, Encoder file, int index, int parts) {
        if (index == parts) {
            states.put(source.group(), read(file));
            return;
        }
        cluster.timeline()
                .after(
                        cluster.network().latencyMicros(),
                        () -> source.connect(
                                (replica, reply) -> replica.pins()
                                        .part(frame, index, part -> reply.accept(new Answer(part)), reply::accept),
                                response -> {
                                    if (response instanceof Answer part) {
                                        copy(source, file.raw(part.json()), index + 1, parts);
                                    }
                                }));
    }

    private static long clockOf(Machine machine) {
        Status status = machine.replica().status();
        return status.stamp() + 1000 * status.lagMs();
    }

    static AppliedBlock read(Encoder bytes) {
        try (DiskFile file = new MemoryDisk().open("backup")) {
            file.write(0, bytes.buffer(), 0, bytes.size());
            return AppliedBlock.of(CheckpointFile.read(file));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void seed(Machine machine, Checkpoint first) {
        try {
            machine.drive().insert(new MemoryDisk());
            Replica.format(machine.drive(), first);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
