package dev.stillframe.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.core.across.backup.Founding;
import dev.stillframe.core.across.message.Triage;
import dev.stillframe.core.across.outside.EndpointChange;
import dev.stillframe.core.across.outside.Endpoints;
import dev.stillframe.core.base.cluster.Endpoint;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.NodeSets;
import dev.stillframe.core.base.cluster.Place;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Spread;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Transition;
import dev.stillframe.core.group.catalog.Consent;
import dev.stillframe.core.group.checkpoint.Checkpoint;
import dev.stillframe.core.reads.export.Exports;
import dev.stillframe.core.replica.Replica;
import dev.stillframe.core.replica.Status;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.host.KeyRights;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.runtime.host.OutsideReply;
import dev.stillframe.core.runtime.host.OutsideRequest;
import dev.stillframe.core.runtime.host.ServiceLog;
import dev.stillframe.core.updates.submit.Command;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Machines, the network between them, and a client's way in. Time passes only inside the calls that wait.
 *
 * {@snippet :
 * var cluster = SimulatedCluster.start(new Topology(3, 3), Limits.DEFAULTS, 42);
 * cluster.deploy(jar, 1);
 * cluster.awaitLeader(0).cutPower();
 * Response response = cluster.call(4, Request.update("cell-0", "put", argument, null));
 * }
 */
public final class SimulatedCluster {
    private static final long DEFAULT_HEAP_BYTES = 256 << 20;
    private static final long PATIENCE_MICROS = 30_000_000;
    private static final long POLL_MICROS = 20_000;
    /** Small stores lie on the heap, and those of a seed's tiny heaps fill up. */
    private static final int HEAP_TO_STORE = 64;

    private static final int KEY_BYTES = 32;

    private KeyRights keyRights = KeyRights.ALL;
    private final long heapBytes;
    private final SplittableRandom random;
    private final byte[] tokenSecret;
    private final Limits limits;
    private final Timeline timeline = new Timeline();
    private final Trace trace = new Trace(timeline);
    private final Network network;

    /** By node. A restored cluster has none for a group that was removed before its backup. */
    private final Map<Integer, Machine> machines = new HashMap<>();

    private final Map<Integer, Machine> ousted = new HashMap<>();
    private final List<Observer> observers = new ArrayList<>();
    private final Map<Long, Topology> reached = new HashMap<>();
    private Topology topology;
    private List<Machine> present = List.of();
    private @Nullable Checkpoint founding;
    private ServiceLog serviceLog = ServiceLog.STANDARD;
    private Function<OutsideRequest, OutsideReply> outside = _ -> new OutsideReply.Unsent("nothing stands in for it");
    private ScratchQuirks scratchQuirks = ScratchQuirks.SOUND;
    private IntFunction<String> hosts = _ -> "";
    private BiFunction<Topology, Integer, Place> placeOf = (_, _) -> new Place("here", null);
    private Map<Integer, Place> places = Map.of();

    /** A new cluster whose disks are formatted and whose machines are all down. */
    public SimulatedCluster(Topology topology, Limits limits, long heapBytes, long seed) {
        this.topology = topology;
        this.limits = limits;
        this.heapBytes = heapBytes;
        random = new SplittableRandom(seed);
        network = new Network(this, random.split());
        tokenSecret = newKey(random);
        seat(topology.nodeNumbers(), _ -> true);
    }

    /** The size of a block counts from each reader's next start. The rest counts at once. */
    public void setScratchQuirks(ScratchQuirks quirks) {
        scratchQuirks = quirks;
    }

    ScratchQuirks scratchQuirks() {
        return scratchQuirks;
    }

    /** The groups that are added from now on start with the applications that this running replica has. */
    public void foundGroupsFrom(Machine source) {
        founding = Founding.checkpointOf(source.replica().founding());
    }

    /** Goes on to the next epoch, as the cluster file does. Returns the new machines, which are down. No old one knows yet. */
    public List<Machine> begin(Topology next) {
        Topology before = topology;
        topology = next;
        trace.note(() -> "the cluster file says " + next);
        List<Integer> moved = NodeSets.moved(before, next);
        return seat(
                next.nodeNumbers().stream()
                        .filter(node -> !before.hasNode(node) || moved.contains(node))
                        .toList(),
                group -> !before.hasGroup(group));
    }

    /**
     * The same for an epoch that the controller has agreed on, unless the cluster has come so far. A running node's replica of a new
     * group has only what the controller has had that node write.
     */
    void reach(Topology next) {
        Topology before = topology;
        Topology earlier = reached.putIfAbsent(next.epoch(), next);
        if (earlier != null && !new Transition(earlier, next).keepsSeats()) {
            throw new IllegalStateException("two epochs have one number: " + earlier + ", and " + next);
        }
        if (next.epoch() <= before.epoch()) {
            return;
        }
        var transition = new Transition(before, next);
        // An epoch that takes another back leaves every seat as it was, and the nodes skip that other.
        Topology unskipped =
                new Topology(before.epoch() + 1, next.foundingGroups(), next.replicas(), next.voting(), next.seats());
        String danger = (transition.keepsSeats() ? new Transition(before, unskipped) : transition).whyUnsafe();
        if (danger != null) {
            throw new IllegalStateException("the cluster went from " + before + " to " + next + ", but " + danger);
        }
        List<Machine> added = begin(next);
        for (Machine machine : added) {
            if (before.hasNode(next.holderOf(machine.node())) && !before.hasGroup(machine.group())) {
                machine.drive().insert(new MemoryDisk());
                byte[] written = machine.holder().foundings().get(machine.group());
                if (written != null) {
                    format(machine, Founding.checkpointOf(written));
                }
            }
        }
        List.copyOf(observers).forEach(observer -> observer.reached(before, added));
    }

    private List<Machine> seat(List<Integer> nodes, IntPredicate isNewGroup) {
        network.makeRoomFor(topology.nodes());
        places = placesUnder(topology);
        for (int node :
                nodes.stream().sorted(Comparator.comparing(topology::isHeld)).toList()) {
            Machine holder = topology.isHeld(node) ? machine(topology.holderOf(node)) : null;
            boolean toSpare = holder != null && machines.containsKey(node) && !nodes.contains(holder.node());
            Machine machine = holder != null && toSpare && holder.hasHousemate(node)
                    ? holder.housemate(node)
                    : newMachine(topology, node);
            Machine former = machines.put(node, machine);
            if (former != null && !toSpare) {
                former.kill();
            } else if (former != null && former.holder().equals(former)) {
                ousted.put(node, former);
            }
            if (machine.settings().hasGroup() && isNewGroup.test(machine.group())) {
                format(machine, founding);
            }
        }
        present = topology.nodeNumbers().stream().map(this::machine).toList();
        return nodes.stream().map(this::machine).toList();
    }

    private Machine newMachine(Topology under, int node) {
        return new Machine(
                this,
                new Settings(under, node, limits, tokenSecret, newKey(random), heapBytes, heapBytes / HEAP_TO_STORE),
                random.split());
    }

    /** Gives a spare the folder for a seat that it may come to hold. */
    void prepareSeat(Machine spare, int seat, Topology later) {
        if (!spare.hasHousemate(seat)) {
            var _ = newMachine(later, seat);
        }
    }

    /** The machine that has a process's address. One whose replica has gone to a spare may still run there. */
    Machine processAt(int node) {
        return topology.isHeld(node) ? ousted.getOrDefault(node, machine(node)) : machine(node);
    }

    /** The operator makes a new folder elsewhere, so it meets no fault of a shared node's drive. */
    private static void format(Machine machine, @Nullable Checkpoint first) {
        try {
            if (first == null) {
                Replica.format(machine.drive().disk());
            } else {
                Replica.format(machine.drive().disk(), first);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** False once a later machine has its number. */
    boolean holdsSeat(Machine machine) {
        return machine.equals(processAt(machine.node()));
    }

    /** A new cluster in which every node is ready. */
    public static SimulatedCluster start(Topology topology, Limits limits, long seed) {
        SimulatedCluster cluster = new SimulatedCluster(topology, limits, DEFAULT_HEAP_BYTES, seed);
        cluster.present.forEach(Machine::start);
        cluster.awaitReady();
        return cluster;
    }

    public Topology topology() {
        return topology;
    }

    public Limits limits() {
        return limits;
    }

    public Timeline timeline() {
        return timeline;
    }

    public Trace trace() {
        return trace;
    }

    public Network network() {
        return network;
    }

    public Machine machine(int node) {
        return Objects.requireNonNull(machines.get(node));
    }

    /** Says which nodes count as sharing a host. Each keeps its own clocks. */
    public void nameHosts(IntFunction<String> byNode) {
        hosts = byNode;
    }

    /** Says where each process runs, also one that joins later. Until then, all are on one host and in no zone. */
    public void placeNodes(BiFunction<Topology, Integer, Place> byProcess) {
        placeOf = byProcess;
        places = placesUnder(topology);
    }

    public Spread spread() {
        return new Spread(topology, places);
    }

    Map<Integer, Place> placesUnder(Topology some) {
        return IntStream.range(0, some.nodes())
                .boxed()
                .collect(Collectors.toMap(node -> node, node -> placeOf.apply(some, node)));
    }

    String hostOf(int node) {
        return hosts.apply(node);
    }

    /** Those of the present epoch. */
    public List<Machine> machines() {
        return present;
    }

    public List<Machine> group(int group) {
        return topology.nodesOf(group).stream().map(this::machine).toList();
    }

    /** The nodes that pass a test, as a {@link LinkFault} takes them. */
    public Set<Integer> nodes(IntPredicate test) {
        return IntStream.range(0, topology.nodes()).filter(test).boxed().collect(Collectors.toCollection(TreeSet::new));
    }

    /** Cuts some nodes off from all the others, until the returned fault is removed or the network heals. */
    public LinkFault isolate(IntPredicate side) {
        LinkFault cut = LinkFault.cut(nodes(side), nodes(side.negate()));
        network.add(cut);
        return cut;
    }

    /** Where replicas that start from now on put their services' lines. */
    public void logServicesTo(ServiceLog log) {
        serviceLog = log;
    }

    public void observe(Observer observer) {
        observers.add(observer);
    }

    /** The running machine that claims to lead a group in the highest term. */
    public Optional<Machine> leader(int group) {
        return group(group).stream()
                .filter(machine ->
                        machine.isRunning() && machine.replica().status().role().equals("leader"))
                .max(Comparator.comparingLong(
                        machine -> machine.replica().status().term()));
    }

    /**
     * Sends a request without waiting. If the node is down or goes down, the response is {@link Machine#REFUSED} or
     * {@link Machine#LOST}.
     */
    public void submit(int node, Request request, Consumer<Response> done) {
        reach(node, (machine, reply) -> machine.submit(request, reply), done);
    }

    /** Begins a deployment without waiting. */
    public void submitDeployment(int node, byte[] jar, int spread, Consumer<Response> done) {
        submitDeployment(node, jar, spread, Consent.NONE, done);
    }

    /** The same, which may destroy what the operator has named. */
    public void submitDeployment(int node, byte[] jar, int spread, Consent consent, Consumer<Response> done) {
        connect(node, (replica, reply) -> replica.deploy(jar, spread, consent, reply), done);
    }

    /** Sends a request, and runs until its response is back. */
    public Response call(int node, Request request) {
        return awaitResponse(done -> submit(node, request, done));
    }

    /** Deploys through the first running node, and runs until all running nodes agree on what is deployed. */
    public void deploy(byte[] jar, int spread, String... erased) {
        deploy(jar, spread, Consent.toErase(erased));
    }

    public void deploy(byte[] jar, int spread, Consent consent) {
        if (tryDeploy(running().getFirst().node(), jar, spread, consent) instanceof Failure failure) {
            throw new IllegalStateException("the deployment failed: " + failure);
        }
        await("every node to know the application", () -> {
            List<Status> statuses = running().stream()
                    .map(machine -> machine.replica().status())
                    .toList();
            return statuses.stream()
                            .allMatch(status ->
                                    status.ready() && !status.services().isEmpty())
                    && statuses.stream().map(Status::applications).distinct().count() == 1;
        });
    }

    /** Runs until a deployment's response is back. Some nodes may not have the application yet. */
    public Response tryDeploy(int node, byte[] jar, int spread, String... erased) {
        return tryDeploy(node, jar, spread, Consent.toErase(erased));
    }

    public Response tryDeploy(int node, byte[] jar, int spread, Consent consent) {
        return awaitResponse(done -> submitDeployment(node, jar, spread, consent, done));
    }

    /** Begins to give a new group the applications of a node's own, without waiting. */
    public void submitEquipment(int node, int group, Consumer<Response> done) {
        connect(node, (replica, reply) -> replica.equip(group, reply), done);
    }

    /** Begins to drop a removed table or service, without waiting. */
    public void submitDrop(int node, String name, Consumer<Response> done) {
        connect(node, (replica, reply) -> replica.drop(name, reply), done);
    }

    /** Runs until a request for a table's rows or changes has its response. */
    public Response export(int node, BiConsumer<Exports, Consumer<Response>> request) {
        return awaitResponse(done -> submitExport(node, request, done));
    }

    public void submitExport(int node, BiConsumer<Exports, Consumer<Response>> request, Consumer<Response> done) {
        connect(node, (replica, reply) -> request.accept(replica.exports(), reply), done);
    }

    public void administer(int node, int group, Command command, Consumer<Response> done) {
        connect(node, (replica, reply) -> replica.administer(group, command, reply), done);
    }

    /** Tells every group of an endpoint, and runs until they have it. */
    public void setEndpoint(Endpoint endpoint) {
        changeEndpoint(new EndpointChange(EndpointChange.Verb.SET, endpoint));
    }

    public void changeEndpoint(EndpointChange change) {
        var command = new Triage(Triage.Verb.CHANGE_ENDPOINT, change.toText());
        long revision = 0;
        for (int group : topology.groupNumbers()) {
            if (revision == 0 && triage(group, command) instanceof Failure failure) {
                throw new IllegalStateException("the endpoint was not changed: " + failure.message());
            }
            long numbered = revision;
            await("the endpoints' revision", () -> revisionOfEndpoints(group) >= numbered);
            revision = revisionOfEndpoints(group);
        }
    }

    private long revisionOfEndpoints(int group) {
        return Endpoints.of(awaitLeader(group).replica().tip().state()).revision();
    }

    /** Runs until a group's leader has answered an operator. */
    public Response triage(int group, Triage triage) {
        int leader = awaitLeader(group).node();
        return awaitResponse(done -> administer(leader, group, new Command.Messages(triage), done));
    }

    /** Has a function play every endpoint. */
    public void answerOutsideCallsWith(Function<OutsideRequest, OutsideReply> standIn) {
        outside = standIn;
    }

    OutsideReply answerOutsideCall(OutsideRequest request) {
        return outside.apply(request);
    }

    /** Every node judges client keys so from now on. */
    public void setKeyRights(KeyRights rights) {
        keyRights = rights;
    }

    KeyRights keyRights() {
        return keyRights;
    }

    /** Runs until every running node can serve calls by itself. */
    public void awaitReady() {
        await(
                "every node to be ready",
                () -> running().stream().allMatch(machine -> machine.replica().isReady()));
    }

    public Machine awaitLeader(int group) {
        await("a leader of " + Topology.groupName(group), () -> leader(group).isPresent());
        return leader(group).orElseThrow();
    }

    /** Runs until the condition holds, testing it now and then. Throws after half a simulated minute. */
    public void await(String what, BooleanSupplier condition) {
        for (long waitedMicros = 0; !condition.getAsBoolean(); waitedMicros += POLL_MICROS) {
            if (waitedMicros >= PATIENCE_MICROS) {
                throw gaveUp(what);
            }
            timeline.runFor(POLL_MICROS);
        }
    }

    ServiceLog serviceLog() {
        return serviceLog;
    }

    List<Observer> observers() {
        return observers;
    }

    private void connect(int node, BiConsumer<Replica, Consumer<Response>> call, Consumer<Response> done) {
        reach(node, (machine, reply) -> machine.connect(call, reply), done);
    }

    void reach(int node, BiConsumer<Machine, Consumer<Response>> call, Consumer<Response> done) {
        Consumer<Response> client = response -> {
            trace.absorb(
                    node,
                    switch (response) {
                        case Answer answer -> answer.json();
                        case Failure failure -> failure.message().getBytes(UTF_8);
                    });
            timeline.after(network.latencyMicros(), () -> done.accept(response));
        };
        timeline.after(network.latencyMicros(), () -> call.accept(machine(node), client));
    }

    private Response awaitResponse(Consumer<Consumer<Response>> send) {
        List<Response> responses = new ArrayList<>(1);
        send.accept(responses::add);
        if (!timeline.runUntil(() -> !responses.isEmpty(), PATIENCE_MICROS)) {
            throw gaveUp("a response");
        }
        return responses.getFirst();
    }

    private GaveUpException gaveUp(String what) {
        StringBuilder message = new StringBuilder("waited in vain for " + what);
        for (Machine machine : running()) {
            Status status = machine.replica().status();
            message.append("\n  %s: %s, term %d, height %d, %d ms behind, %s %s"
                    .formatted(
                            machine.name(),
                            status.role(),
                            status.term(),
                            status.height(),
                            status.lagMs(),
                            status.ready() ? "ready" : "not ready",
                            status.warnings()));
        }
        return new GaveUpException(message.toString());
    }

    private List<Machine> running() {
        return present.stream().filter(Machine::isRunning).toList();
    }

    private static byte[] newKey(SplittableRandom random) {
        byte[] key = new byte[KEY_BYTES];
        random.nextBytes(key);
        return key;
    }
}
