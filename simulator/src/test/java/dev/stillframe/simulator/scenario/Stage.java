package dev.stillframe.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Consent;
import dev.stillframe.core.reads.export.Exports;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.runtime.link.Tag;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Consenter;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A simulated cluster of groups of three, with one little application on it, and short ways to call that. */
final class Stage {
    private static final ObjectMapper JSON = new ObjectMapper();

    /** A response, once it has come. */
    static final class Reply {
        private Response response;
        private long tookMicros;

        boolean hasCome() {
            return response != null;
        }

        long tookMicros() {
            return tookMicros;
        }

        /** {@code ok}, or the failure's code. */
        String code() {
            return response instanceof Failure failure ? failure.code().label() : "ok";
        }

        String message() {
            assertThat(response).isInstanceOf(Failure.class);
            return ((Failure) response).message();
        }

        JsonNode body() {
            assertThat(response).isInstanceOf(Answer.class);
            return parse(((Answer) response).json());
        }

        JsonNode result() {
            return body().get("result");
        }

        /** The result as JSON with single quotes, or the failure's code. */
        String outcome() {
            return response instanceof Answer ? result().toString().replace('"', '\'') : code();
        }
    }

    final SimulatedCluster cluster;

    Stage(SimulatedCluster running) {
        cluster = running;
    }

    Stage(byte[] jar, int groups) {
        this(jar, groups, Limits.DEFAULTS, 256 << 20, 1);
    }

    Stage(byte[] jar, int groups, Limits limits) {
        this(jar, groups, limits, 256 << 20, 1);
    }

    Stage(byte[] jar, int groups, Limits limits, long heapBytes, long seed) {
        this(jar, new Topology(groups, 3), limits, heapBytes, seed);
    }

    Stage(byte[] jar, Topology topology, Limits limits, long heapBytes, long seed) {
        cluster = new SimulatedCluster(topology, limits, heapBytes, seed);
        cluster.machines().forEach(Machine::start);
        cluster.awaitReady();
        cluster.deploy(jar, 1);
    }

    /** One whose groups may hold half as much data as a node has heap. */
    static Stage cramped(byte[] jar, int groups, int heapMebibytes) {
        return new Stage(
                jar, groups, Limits.DEFAULTS.with(Limit.DATA_MIB, heapMebibytes / 2), (long) heapMebibytes << 20, 1);
    }

    /** From now on, an operator gives up the lost updates of any group that asks for that. */
    Stage consentingToLosses() {
        Consenter.watch(cluster, Consenter.Wait.DISKS, _ -> {});
        return this;
    }

    /** From now on no witness is heard, and an operator consents to everything. So a group can serve on old disks. */
    Stage withoutWitnesses() {
        cluster.network().loseEvery(Tag.WITNESS);
        Consenter.watch(cluster, Consenter.Wait.WITNESSES, _ -> {});
        return consentingToLosses();
    }

    /** Kills a reader, which must then copy its rows as a new one would. */
    static void killWithItsRows(Machine reader) {
        reader.kill();
        MemoryDisk disk = reader.drive().disk();
        disk.list().stream().filter(name -> name.startsWith("kept-rows-")).forEach(disk::delete);
    }

    /** Restarts the voters with logs so short that a few seconds outrun them, even of an idle group. */
    void shortenLogs() {
        for (Machine machine : cluster.machines()) {
            if (machine.settings().hasGroup()) {
                machine.setLimits(machine.settings().limits().with(Limit.CHECKPOINT_BYTES, 2 << 10));
                machine.kill();
                machine.start();
            }
        }
        cluster.awaitReady();
    }

    /** Runs for a while, after which an operator lets the groups that still wait for witnesses go on without them. */
    void forgoWitnessesAfter(long millis) {
        runFor(millis);
        Consenter.lookOnce(cluster, Consenter.Wait.WITNESSES);
    }

    /** {@code call} is such as {@code front.page}. The argument is JSON, in which single quotes stand for double. */
    Reply read(int node, String call, Object argument) {
        return await(startRead(node, call, argument));
    }

    Reply readAfter(String token, int node, String call, Object argument) {
        return await(startRead(node, call, argument, token));
    }

    Reply startRead(int node, String call, Object argument) {
        return startRead(node, call, argument, null);
    }

    Reply startRead(int node, String call, Object argument, String token) {
        String[] name = call.split("\\.", 2);
        return start(node, Request.read(name[0], name[1], bytes(argument), token));
    }

    Reply read(int node, String call, Object argument, Consistency consistency, boolean proof) {
        return read(node, call, argument, consistency, proof, false);
    }

    Reply read(int node, String call, Object argument, Consistency consistency, boolean proof, boolean trace) {
        String[] name = call.split("\\.", 2);
        return await(start(
                node,
                new Request(
                        false,
                        name[0],
                        name[1],
                        bytes(argument),
                        null,
                        0,
                        consistency,
                        null,
                        proof,
                        trace,
                        Request.ANONYMOUS,
                        true)));
    }

    /** Returns once a read without a token would see it. */
    Reply update(int node, String call, Object argument) {
        Reply reply = await(startUpdate(node, call, argument, null));
        runFor(20);
        return reply;
    }

    Reply updateAfter(String token, int node, String call, Object argument, String idempotencyKey) {
        String[] name = call.split("\\.", 2);
        return await(start(
                node,
                new Request(
                        true,
                        name[0],
                        name[1],
                        bytes(argument),
                        token,
                        0,
                        Consistency.FRAME,
                        idempotencyKey,
                        false,
                        false,
                        Request.ANONYMOUS,
                        true)));
    }

    Reply startUpdate(int node, String call, Object argument, String idempotencyKey) {
        String[] name = call.split("\\.", 2);
        return start(node, Request.update(name[0], name[1], bytes(argument), idempotencyKey));
    }

    Reply startUpdateWithin(int deadlineMs, int node, String call, Object argument) {
        return startWithin(deadlineMs, true, node, call, argument, null);
    }

    Reply startReadWithin(int deadlineMs, int node, String call, Object argument) {
        return startWithin(deadlineMs, false, node, call, argument, null);
    }

    Reply readWithin(int deadlineMs, int node, String call, Object argument) {
        return await(startWithin(deadlineMs, false, node, call, argument, null));
    }

    Reply startWithin(int deadlineMs, boolean update, int node, String call, Object argument, String token) {
        String[] name = call.split("\\.", 2);
        return start(
                node,
                new Request(
                        update,
                        name[0],
                        name[1],
                        bytes(argument),
                        token,
                        deadlineMs,
                        Consistency.FRAME,
                        null,
                        false,
                        false,
                        Request.ANONYMOUS,
                        true));
    }

    Reply await(Reply reply) {
        assertThat(cluster.timeline().runUntil(reply::hasCome, 30_000_000)).isTrue();
        return reply;
    }

    void runFor(long millis) {
        cluster.timeline().runFor(millis * 1000);
    }

    /** Reads until the outcome is this one. */
    void awaitOutcome(int node, String call, Object argument, String outcome) {
        cluster.await(
                call + " to give " + outcome,
                () -> read(node, call, argument).outcome().equals(outcome));
    }

    /** Repeats a read for 1.5 s, always with this outcome, and returns how many rows were found in a store meanwhile. */
    long repeat(int node, String call, Object argument, String outcome) {
        long before = count(Counter.ROWS_REUSED);
        for (int i = 0; i < 60; i++) {
            runFor(25);
            assertThat(read(node, call, argument).outcome()).isEqualTo(outcome);
        }
        return count(Counter.ROWS_REUSED) - before;
    }

    /** The deploying node is cut off from one group between the two rounds, and then dies. */
    void upgradeAllBut(int group, byte[] jar) {
        upgradeAllBut(group, jar, Consent.NONE);
    }

    void upgradeAllBut(int group, byte[] jar, Consent consent) {
        int home = (group + 1) % cluster.topology().groupBound();
        Machine deployer = cluster.machine(3 * home + (cluster.awaitLeader(home).node() + 1) % 3);
        Set<Integer> laggards = cluster.nodes(node -> node / 3 == group);
        cluster.submitDeployment(deployer.node(), jar, 1, consent, _ -> {});
        long before = cluster.awaitLeader(group).replica().status().gauges().get("state_bytes");
        cluster.timeline()
                .runUntil(
                        () -> cluster.leader(group)
                                        .orElseThrow()
                                        .replica()
                                        .status()
                                        .gauges()
                                        .get("state_bytes")
                                > before,
                        1_000_000);
        cluster.network().add(LinkFault.cutOneWay(Set.of(deployer.node()), laggards));
        runFor(1_000);
        deployer.kill();
        cluster.network().heal();
        deployer.start();
        cluster.awaitReady();
    }

    /** Runs until a resharding is over. Its coordinator is the group of the service's first shard. */
    void reshard(int coordinator, String service, int shards) {
        var command = new Command.ReshardService(service, shards);
        cluster.await(
                "the resharding",
                () -> administer(0, coordinator, command)
                                .body()
                                .get("stage")
                                .asText()
                                .equals("done")
                        && warnings().isEmpty());
    }

    Reply startDrop(String name) {
        Reply reply = new Reply();
        cluster.submitDrop(0, name, response -> reply.response = response);
        return reply;
    }

    /** An operator's command to one group's leader, by way of a node. */
    Reply administer(int node, int group, Command command) {
        Reply reply = new Reply();
        cluster.administer(node, group, command, response -> reply.response = response);
        return await(reply);
    }

    Reply export(int node, BiConsumer<Exports, Consumer<Response>> request) {
        Reply reply = new Reply();
        reply.response = cluster.export(node, request);
        return reply;
    }

    List<String> warnings() {
        return cluster.machines().stream()
                .filter(Machine::isUp)
                .flatMap(machine -> machine.replica().status().warnings().stream())
                .toList();
    }

    /** The sum over the nodes that are up. */
    long count(Counter counter) {
        return cluster.machines().stream()
                .filter(Machine::isUp)
                .mapToLong(machine -> machine.replica().counters().get(counter))
                .sum();
    }

    /** No replica has stopped, or ever computed another digest than its group. */
    void assertUnharmed() {
        runFor(500);
        assertThat(cluster.machines()).allMatch(machine -> machine.replica().isReady());
        assertThat(count(Counter.REBUILDS)).as("rebuilds").isZero();
    }

    static List<JsonNode> log(Machine machine) {
        return new String(machine.replica().log(0, Integer.MAX_VALUE), UTF_8)
                .lines()
                .map(line -> parse(line.getBytes(UTF_8)))
                .toList();
    }

    private Reply start(int node, Request request) {
        Reply reply = new Reply();
        long sentAt = cluster.timeline().nowMicros();
        cluster.submit(node, request, response -> {
            reply.response = response;
            reply.tookMicros = cluster.timeline().nowMicros() - sentAt;
        });
        return reply;
    }

    private static byte[] bytes(Object argument) {
        return argument.toString().replace('\'', '"').getBytes(UTF_8);
    }

    static JsonNode parse(byte[] json) {
        try {
            return JSON.readTree(json);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Its group is down, and the other two have lost their disks. */
    void forceElectionOn(int survivor) {
        List.of(survivor - 2, survivor - 1)
                .forEach(node -> cluster.machine(node).drive().insert(new MemoryDisk()));
        List.of(survivor - 1, survivor).forEach(node -> cluster.machine(node).start());
        runFor(2_000);
        cluster.machine(survivor).replica().forceElection();
        runFor(2_000);
        cluster.machine(survivor - 2).start();
        cluster.awaitReady();
        runFor(3_000);
    }
}
