package dev.stillframe.simulator;

import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.thread.Owner;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.state.DamagedPage;
import dev.stillframe.core.replica.HostedReplica;
import dev.stillframe.core.replica.NodeHost;
import dev.stillframe.core.replica.NodeReplicas;
import dev.stillframe.core.replica.Replica;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.host.Host;
import dev.stillframe.core.runtime.host.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One life of a process, from its start to its end: the hosts that its seats see, and the loop that gives them turns. */
final class ReplicaProcess implements NodeHost {
    private static final long LONGEST_SLEEP_MICROS = 60_000_000;

    /** A turn takes time, so a replica that always asks for another cannot stop the clock. */
    private static final long TURN_MICROS = 20;

    private record Client(int seat, Consumer<Response> reply) {}

    private final SimulatedCluster cluster;
    private final Machine machine;
    private final byte @Nullable [] wrongJar;
    private final SplittableRandom random;
    private final Map<Integer, Host> hosts = new HashMap<>();
    private final Set<Integer> failedFolders = new HashSet<>();
    private final NodeReplicas replicas;
    /** That of its own seat. */
    private final Replica replica;

    private final Queue<Consumer<Replica>> inbox = new ArrayDeque<>();
    private final List<Runnable> frozen = new ArrayList<>();
    private final Map<Long, Client> clients = new LinkedHashMap<>();
    private final List<SimulatedLane> lanes;
    private long calls;
    private long busyUntilMicros;
    private long earliestTurnMicros;
    private long nextTurnMicros = Long.MAX_VALUE;
    private boolean inTurn;
    private boolean standsBack;
    private boolean paused;
    private boolean draining;
    private boolean ended;

    ReplicaProcess(
            SimulatedCluster cluster,
            Machine machine,
            Settings settings,
            SplittableRandom random,
            byte @Nullable [] wrongJar)
            throws IOException {
        this.cluster = cluster;
        this.machine = machine;
        this.wrongJar = wrongJar;
        this.random = random;
        ended = true; // Stays so if the start fails, which cancels any job that it has submitted.
        replicas = NodeReplicas.start(settings, this);
        replica = replicas.own().replica();
        ended = false;
        lanes = machine.processor().start(this, cluster.timeline());
        turnBy(0);
    }

    @Override
    public Host hostOf(int seat) {
        return hosts.computeIfAbsent(
                seat, _ -> new SimulatedHost(cluster, this, machine.housemate(seat), random, wrongJar));
    }

    @Override
    public Host hostOfCopy(int seat, Topology later) {
        return hostOf(seat);
    }

    @Override
    public Settings settingsOf(int seat, Topology topology) {
        cluster.prepareSeat(machine, seat, topology);
        return machine.housemate(seat).settingsUnder(topology);
    }

    @Override
    public void started(HostedReplica life) {
        machine.housemate(life.seat()).lives(life);
    }

    @Override
    public void ending(HostedReplica life, @Nullable Throwable failure) {
        Machine held = machine.housemate(life.seat());
        if (failure instanceof Drive.Fault
                || (failure instanceof UncheckedIOException e && e.getCause() instanceof Drive.Fault)) {
            failedFolders.add(life.seat());
        } else if (failure != null
                && !(failure instanceof Machine.BrokenInvariant
                        || (failure instanceof DamagedPage
                                && held.drive().wasDamaged()
                                && held.settings().topology().voting() > 1))) {
            throw new IllegalStateException(held.name() + " threw " + failure, failure);
        }
        held.ends(failure == null ? "leaves its node" : "fails");
        List.copyOf(clients.values()).stream()
                .filter(client -> client.seat() == life.seat())
                .forEach(client -> client.reply().accept(Machine.LOST));
    }

    @Override
    public void dropped(int sender, MalformedException cause) {
        throw cause;
    }

    /** After a failed write or sync, the kernel may drop any page that was waiting to be written. */
    @Override
    public Worker.Job<Supplier<Host>> opening(int seat) {
        if (failedFolders.remove(seat)) {
            machine.housemate(seat).drive().disk().crash(random);
        }
        return () -> () -> hostOf(seat);
    }

    @Override
    public Worker spareWorker() {
        return new Worker() {
            @Override
            public <T> void submit(Job<T> job, Consumer<T> done) {
                new SimulatedWorker(ReplicaProcess.this, machine, random, SimulatedHost.LOG_JOB_MICROS)
                        .submit(job, done);
            }
        };
    }

    @Override
    public void standBack(boolean back) {
        standsBack = back;
    }

    boolean standsBack() {
        return standsBack;
    }

    @Override
    public void release(int seat) {
        hosts.remove(seat);
    }

    NodeReplicas replicas() {
        return replicas;
    }

    Replica replica() {
        return replica;
    }

    boolean runsWrongCode() {
        return wrongJar != null;
    }

    boolean isPaused() {
        return paused;
    }

    boolean isDraining() {
        return draining;
    }

    /** Queues an event for the replica's thread. */
    void post(Consumer<Replica> event) {
        postBatch(_ -> replicas.own().run(event));
    }

    /** A batch, which need not lead to a whole turn. */
    void postBatch(Consumer<Replica> arrival) {
        inbox.add(arrival);
        turnBy(earliestTurnMicros);
    }

    /** Runs something later inside this process, so not while it is paused, and never once it has ended. */
    void after(long micros, Runnable action) {
        cluster.timeline().after(micros, () -> runInside(action));
    }

    void accept(HostedReplica life, BiConsumer<Replica, Consumer<Response>> call, Consumer<Response> client) {
        Consumer<Response> reply = replyTo(life.seat(), client);
        postBatch(_ -> life.run(called -> call.accept(called, reply)));
    }

    /** A read goes straight to a lane, if there are threads for them. */
    void accept(Request request, Consumer<Response> client) {
        if (request.update() || lanes.isEmpty()) {
            accept(replicas.own(), (_, reply) -> replica.submit(request, reply), client);
        } else {
            lanes.get((int) (calls % lanes.size())).submit(request, replyTo(machine.node(), client));
        }
    }

    void accept(SimulatedWatch watch, Consumer<Response> client) {
        if (lanes.isEmpty()) {
            accept(
                    replicas.own(),
                    (_, reply) -> watch.enter(replica::watch, later -> post(_ -> later.run()), reply),
                    client);
        } else {
            lanes.get((int) (calls % lanes.size())).watch(watch, replyTo(machine.node(), client));
        }
    }

    /** Runs a lane's code, which must keep away from what the replica's thread owns. */
    void onAnotherThread(Runnable work) {
        blamed(() -> Owner.asAnother(() -> {
            work.run();
            return work;
        }));
    }

    private Consumer<Response> replyTo(int seat, Consumer<Response> client) {
        long id = calls++;
        Consumer<Response> reply = response -> {
            if (clients.remove(id) == null) {
                throw new IllegalStateException(machine.name() + " answered a call twice, lastly with " + response);
            }
            client.accept(response);
        };
        clients.put(id, new Client(seat, reply));
        return reply;
    }

    void drain() {
        if (!draining) {
            draining = true;
            post(_ -> replicas.drain(() -> post(_ -> replicas.depart(() -> after(0, machine::kill)))));
        }
    }

    void pause() {
        paused = true;
    }

    void resume() {
        paused = false;
        frozen.forEach(action -> after(0, action));
        frozen.clear();
    }

    void end() {
        ended = true;
        List.copyOf(clients.values()).forEach(client -> client.reply().accept(Machine.LOST));
    }

    private void runInside(Runnable action) {
        if (ended) {
            return;
        }
        if (paused) {
            frozen.add(action);
        } else {
            action.run();
        }
    }

    private void turnBy(long micros) {
        long nowMicros = cluster.timeline().nowMicros();
        long dueMicros = Math.max(Math.max(micros, busyUntilMicros), nowMicros);
        if (dueMicros < nextTurnMicros) {
            nextTurnMicros = dueMicros;
            after(dueMicros - nowMicros, this::turnIfDue);
        }
    }

    /** A turn that costs time takes its events at its start, and sends its batches at its end. */
    private void turnIfDue() {
        long startMicros = cluster.timeline().nowMicros();
        if (inTurn || startMicros < nextTurnMicros) {
            return;
        }
        long costMicros = machine.processor().takeTurn();
        if (inbox.isEmpty()) {
            // With no event to mark its start, the replica sees only that it woke late.
            replica.workedUnseen(costMicros);
        }
        inTurn = true;
        blamed(() -> {
            while (!inbox.isEmpty()) {
                inbox.remove().accept(replica);
            }
        });
        long eventsMicros = costMicros + machine.processor().takeWork();
        if (eventsMicros == 0 && !ended) {
            endTurn(startMicros);
        } else {
            after(eventsMicros, () -> endTurn(startMicros));
        }
    }

    private void blamed(Runnable work) {
        try {
            work.run();
        } catch (RuntimeException | AssertionError e) {
            if (e instanceof UncheckedIOException && e.getCause() instanceof Drive.Fault fault) {
                machine.diskFailed(fault);
                return;
            }
            throw new IllegalStateException(machine.name() + " threw " + e, e);
        }
    }

    private void endTurn(long startMicros) {
        long nowMicros = cluster.timeline().nowMicros();
        blamed(() -> {
            long sleepMicros = Math.min(replicas.round(), LONGEST_SLEEP_MICROS);
            long restMicros = machine.processor().takeWork();
            // The replica's clock stood still for that part of its turn.
            replica.workedUnseen(restMicros);
            busyUntilMicros = nowMicros + restMicros;
            inTurn = false;
            earliestTurnMicros = startMicros + TURN_MICROS;
            nextTurnMicros = Long.MAX_VALUE;
            turnBy(nowMicros + Math.max(machine.clocks().trueMicros(sleepMicros), TURN_MICROS));
        });
        if (ended) {
            return;
        }
        if (!inbox.isEmpty()) {
            turnBy(earliestTurnMicros);
        }
        replicas.forEach(life -> machine.housemate(life.seat()).turned());
    }
}
