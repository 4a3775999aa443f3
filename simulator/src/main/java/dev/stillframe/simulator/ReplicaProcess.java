package dev.stillframe.simulator;

import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.thread.Owner;
import dev.stillframe.core.replica.Replica;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.Host;
import dev.stillframe.core.runtime.host.ServiceLog;
import dev.stillframe.core.runtime.host.StepCost;
import dev.stillframe.core.runtime.host.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One life of a replica, from its start to its end: the host that it sees, and the loop that gives it turns. */
final class ReplicaProcess implements Host {
    private static final long LOG_JOB_MICROS = 2_000;
    private static final long BULK_JOB_MICROS = 10_000;
    private static final long PROOF_JOB_MICROS = 500;
    private static final long SERVICE_JOB_MICROS = 200;
    private static final long LONGEST_SLEEP_MICROS = 60_000_000;

    /** A turn takes time, so a replica that always asks for another cannot stop the clock. */
    private static final long TURN_MICROS = 20;

    private final SimulatedCluster cluster;
    private final Machine machine;
    private final byte @Nullable [] wrongJar;
    private final RandomGenerator replicaRandom;
    private final Worker logWorker;
    private final Worker bulkWorker;
    private final Worker proofWorker;
    private final Worker serviceWorker;
    private final Replica replica;
    private final Queue<Consumer<Replica>> inbox = new ArrayDeque<>();
    private final List<Runnable> frozen = new ArrayList<>();
    private final Map<Long, Consumer<Response>> clients = new LinkedHashMap<>();
    private final List<SimulatedLane> lanes;
    private long calls;
    private long busyUntilMicros;
    private long earliestTurnMicros;
    private long nextTurnMicros = Long.MAX_VALUE;
    private boolean inTurn;
    private boolean paused;
    private boolean draining;
    private boolean ended;
    private boolean tasked = true;
    private String tracedView = "";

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
        replicaRandom = random.split();
        logWorker = new SimulatedWorker(this, machine, random.split(), LOG_JOB_MICROS);
        bulkWorker = new SimulatedWorker(this, machine, random.split(), BULK_JOB_MICROS);
        proofWorker = SimulatedWorker.withoutDisk(this, machine, random.split(), PROOF_JOB_MICROS);
        serviceWorker = SimulatedWorker.withoutDisk(this, machine, random.split(), SERVICE_JOB_MICROS);
        ended = true; // Stays so if the start fails, which cancels any job that it has submitted.
        replica = Replica.start(settings, this);
        ended = false;
        lanes = machine.processor().start(this, cluster.timeline());
        turnBy(0);
    }

    @Override
    public long monotonicMicros() {
        return machine.clocks().monotonicMicros();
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
    public Worker logWorker() {
        return logWorker;
    }

    @Override
    public Worker bulkWorker() {
        return bulkWorker;
    }

    @Override
    public Worker proofWorker() {
        return proofWorker;
    }

    @Override
    public Worker serviceWorker() {
        return serviceWorker;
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
        postBatch(own -> {
            tasked = true;
            event.accept(own);
        });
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

    void accept(BiConsumer<Replica, Consumer<Response>> call, Consumer<Response> client) {
        Consumer<Response> reply = replyTo(client);
        post(_ -> call.accept(replica, reply));
    }

    /** A read goes straight to a lane, if there are threads for them. */
    void accept(Request request, Consumer<Response> client) {
        if (request.update() || lanes.isEmpty()) {
            accept((_, reply) -> replica.submit(request, reply), client);
        } else {
            lanes.get((int) (calls % lanes.size())).submit(request, replyTo(client));
        }
    }

    /** Runs a lane's code, which must keep away from what the replica's thread owns. */
    void onAnotherThread(Runnable work) {
        blamed(() -> Owner.asAnother(() -> {
            work.run();
            return work;
        }));
    }

    private Consumer<Response> replyTo(Consumer<Response> client) {
        long id = calls++;
        clients.put(id, client);
        return response -> {
            if (clients.remove(id) == null) {
                throw new IllegalStateException(machine.name() + " answered a call twice, lastly with " + response);
            }
            client.accept(response);
        };
    }

    void drain() {
        if (!draining) {
            draining = true;
            post(_ -> replica.drain(() -> after(0, machine::kill)));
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
        clients.values().forEach(client -> client.accept(Machine.LOST));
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
        if (eventsMicros == 0) {
            endTurn(startMicros);
        } else {
            after(eventsMicros, () -> endTurn(startMicros));
        }
    }

    private void blamed(Runnable work) {
        try {
            work.run();
        } catch (RuntimeException | AssertionError e) {
            throw new IllegalStateException(machine.name() + " threw " + e, e);
        }
    }

    private void endTurn(long startMicros) {
        long nowMicros = cluster.timeline().nowMicros();
        blamed(() -> {
            long sleepMicros = Math.min(tasked ? replica.turn() : replica.turnAfterBatches(), LONGEST_SLEEP_MICROS);
            tasked = false;
            long restMicros = machine.processor().takeWork();
            // The replica's clock stood still for that part of its turn.
            replica.workedUnseen(restMicros);
            busyUntilMicros = nowMicros + restMicros;
            inTurn = false;
            earliestTurnMicros = startMicros + TURN_MICROS;
            nextTurnMicros = Long.MAX_VALUE;
            turnBy(nowMicros + Math.max(machine.clocks().trueMicros(sleepMicros), TURN_MICROS));
        });
        if (!inbox.isEmpty()) {
            turnBy(earliestTurnMicros);
        }
        for (Observer observer : cluster.observers()) {
            observer.turned(machine);
        }
        if (cluster.trace().isFollowed() && !replica.toString().equals(tracedView)) {
            tracedView = replica.toString();
            machine.note("is " + tracedView);
        }
    }
}
