package dev.stillframe.simulator.scenario;

import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.log.Log;
import dev.stillframe.core.group.log.LogWriter;
import dev.stillframe.core.group.log.Vote;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.host.Worker;
import dev.stillframe.core.updates.block.Commands;
import dev.stillframe.core.updates.block.Fingerprint;
import dev.stillframe.core.updates.block.Identity;
import dev.stillframe.core.updates.block.Inputs;
import dev.stillframe.core.updates.block.Item;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;

/** Writes the logs of commands that release 0.1.0 would have left. A cluster replays and converts them when it starts. */
final class FirstRelease {
    private static final long AGE_MICROS = 5_000_000;
    private static final long BLOCK_MICROS = 1_000;
    private static final Worker AT_ONCE = new Worker() {
        @Override
        public <T> void submit(Job<T> job, Consumer<T> done) {
            try {
                done.accept(job.run());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    };

    private final SimulatedCluster cluster;
    private final Placement code;
    private final Map<Integer, List<Item>> gathered = new TreeMap<>();
    private final Map<Integer, List<byte[]>> logs = new TreeMap<>();
    private long stamp;
    private long attempts;

    FirstRelease(byte[] jar, int groups) {
        this(jar, new Topology(groups, 3), Limits.DEFAULTS, 256 << 20, 1);
    }

    FirstRelease(byte[] jar, Topology topology, Limits limits, long heapBytes, long seed) {
        cluster = new SimulatedCluster(topology, limits, heapBytes, seed);
        stamp = cluster.machine(0).clocks().trueWallMicros() - AGE_MICROS;
        try {
            Program program = Program.loadAccepted(jar, 1);
            code = new Placement(
                    new Release(program.name(), Release.versionOf(jar), 1), program, topology.foundingGroups());
        } catch (InvalidApplication e) {
            throw new AssertionError(e);
        }
        // Release 0.2.0 began the list of past versions, by which this jar is known to be the first.
        for (Item item : List.of(
                new Item.Install(code.release(), jar),
                new Item.Retire(code.release()),
                new Item.Activate(code.release()))) {
            topology.groupNumbers().forEach(group -> add(group, item));
            endBlocks();
        }
    }

    /** As {@link Stage#startUpdate}, for an update that calls no read. */
    FirstRelease update(String call, Object argument, String idempotencyKey) {
        String[] name = call.split("\\.", 2);
        byte[] json = argument.toString().replace('\'', '"').getBytes(StandardCharsets.UTF_8);
        Request request = Request.update(name[0], name[1], json, idempotencyKey);
        List<Shard> named = code.shards()
                .filter(shard ->
                        shard.name().equals(name[0]) || shard.service().name().equals(name[0]))
                .toList();
        ServiceMethod method = named.getFirst().service().method(name[1]);
        Object value = method.argument().fromJson(json);
        Shard shard = named.get(named.size() == 1 ? 0 : method.shardOf(value, named.size()));
        byte[] stored = method.argument().toBytes(value);
        Identity identity = idempotencyKey == null
                ? new Identity.Attempt(stamp + 2 * AGE_MICROS, ++attempts)
                : new Identity.Key(
                        idempotencyKey,
                        Fingerprint.UNSALTED,
                        Fingerprint.hash(Fingerprint.UNSALTED, request, json),
                        Fingerprint.hash(Fingerprint.UNSALTED, request, stored));
        add(
                shard.group(),
                new Item.Call(
                        shard.name(),
                        name[1],
                        stored,
                        request.caller(),
                        identity,
                        new Inputs(stamp, null, List.of(), null)));
        return this;
    }

    /** Stores one of the platform's rows as a later release had it. */
    FirstRelease put(int group, byte[] key, byte[] value) {
        add(group, new Item.Write(key, value));
        return this;
    }

    /** What comes after this is in each group's next block. */
    void endBlocks() {
        long keyLifeMicros = cluster.limits().micros(Limit.IDEMPOTENCY_MS);
        gathered.forEach((group, items) -> logs.computeIfAbsent(group, _ -> new ArrayList<>())
                .add(new Commands(1, stamp, stamp, keyLifeMicros, 0, items)
                        .write(new Encoder())
                        .toBytes()));
        gathered.clear();
        stamp += BLOCK_MICROS;
    }

    /** Puts the logs on the disks, as each group's leader of some term left them. Every machine is still down. */
    SimulatedCluster stopped(IntToLongFunction termOfGroup) {
        endBlocks();
        for (Machine machine : cluster.machines()) {
            long term = termOfGroup.applyAsLong(machine.group());
            try {
                Log log = Log.open(
                        machine.drive(), LogWriter.single(AT_ONCE), 0, 0, Long.MAX_VALUE, machine.node(), false);
                log.setVote(new Vote(term, Vote.NOBODY, false));
                logs.get(machine.group()).forEach(payload -> log.append(term, payload));
                while (log.durableIndex() < log.entries().lastIndex()) {
                    log.flush(false, () -> {});
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return cluster;
    }

    Stage start() {
        stopped(_ -> 1).machines().forEach(Machine::start);
        cluster.awaitReady();
        return new Stage(cluster);
    }

    private void add(int group, Item item) {
        gathered.computeIfAbsent(group, _ -> new ArrayList<>()).add(item);
    }
}
