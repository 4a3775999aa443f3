package dev.stillframe.simulator;

import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.replica.Replica;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.host.MemoryDisk;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What outlives a replica's process: its disk, its clocks, and the switches that stop and start it. */
public final class Machine {
    /** A client that cannot connect knows that its update has changed nothing. */
    public static final Failure REFUSED = new Failure(Code.UNAVAILABLE, "the connection was refused");

    /** What a client gets whose node stopped before it answered. */
    public static final Failure LOST = new Failure(Code.OUTCOME_UNKNOWN, "the connection was lost");

    private static final long MOST_UPTIME_MICROS = 1L << 42;

    private final SimulatedCluster cluster;
    private final Topology given;
    private Settings settings;
    private long heapBytes;

    /** What its disk says, which a running process has too, unless it has left. */
    private Topology known;

    private final SplittableRandom random;
    private final Drive drive = new Drive();
    private final Processor processor = new Processor();
    private final Clocks clocks;
    private @Nullable ReplicaProcess process;
    private Runnable onResume = () -> {};
    private Traffic traffic = Traffic.NONE;

    Machine(SimulatedCluster cluster, Settings settings, SplittableRandom random) {
        this.cluster = cluster;
        this.settings = settings;
        this.heapBytes = settings.heapBytes();
        this.given = settings.topology();
        this.known = given;
        this.random = random;
        clocks = new Clocks(cluster.timeline());
    }

    public int node() {
        return settings.self();
    }

    public int group() {
        return settings.group();
    }

    public String name() {
        return settings.topology().nodeName(node());
    }

    public Settings settings() {
        return settings;
    }

    public long epoch() {
        return known.epoch();
    }

    /** What its cluster file says, which is never brought up to date. */
    public Topology given() {
        return given;
    }

    /** Its disk has lost the later topologies, so that it starts again from its cluster file's. */
    public void forgetEpochs() {
        known = given;
    }

    /** Tells a running process of a topology. If that leaves it out, it stops for good. */
    public void hear(Topology heard) {
        if (process != null) {
            process.post(replica -> learn(heard, replica));
        }
    }

    private void learn(Topology heard, Replica replica) {
        if (heard.epoch() <= known.epoch() || !known.hasNode(node())) {
            return;
        }
        note("hears of " + heard);
        boolean outgrown = settings.hasGroup()
                && heard.hasOutgrown(known.replicas())
                && !replica.footing().empty();
        known = heard;
        if (heard.hasNode(node()) && outgrown) {
            cluster.timeline().after(0, this::startBlank);
        } else if (heard.hasNode(node())) {
            replica.adopt(heard);
        } else {
            drain();
        }
    }

    private void startBlank() {
        kill();
        drive.insert(new MemoryDisk());
        start();
    }

    public Drive drive() {
        return drive;
    }

    public Processor processor() {
        return processor;
    }

    public Clocks clocks() {
        return clocks;
    }

    public Traffic traffic() {
        return traffic;
    }

    public boolean isUp() {
        return process != null;
    }

    public boolean runsWrongCode() {
        return process != null && process.runsWrongCode();
    }

    public boolean isPaused() {
        return process != null && process.isPaused();
    }

    /** Whether it is up, and neither paused nor on its way down. */
    public boolean isRunning() {
        return process != null && !process.isPaused() && !process.isDraining();
    }

    /** The running replica, for looking at. A call that changes it would not be followed by a turn. */
    public Replica replica() {
        if (process == null) {
            throw new IllegalStateException(name() + " is down");
        }
        return process.replica();
    }

    /** For its next start. */
    public void setHeap(long bytes) {
        heapBytes = bytes;
    }

    /** Starts a process on whatever the drive holds, unless one is up. */
    public void start() {
        startWith(null);
    }

    /** Starts a process that loads {@code wrongJar}, if one is given, in the place of every application. */
    public void startWith(byte @Nullable [] wrongJar) {
        if (process == null && known.hasNode(node()) && cluster.holdsSeat(this)) {
            settings = new Settings(
                    known,
                    node(),
                    settings.limits(),
                    settings.foundingSecret(),
                    settings.signingKey(),
                    heapBytes,
                    settings.storeBytes());
            note(wrongJar == null ? "starts" : "starts with the wrong code");
            clocks.restartAt(random.nextLong(1, MOST_UPTIME_MICROS));
            try {
                process = new ReplicaProcess(cluster, this, settings, random.split(), wrongJar);
            } catch (IOException e) {
                diskFailed(e);
            }
        }
    }

    /** Ends the process at once. What it wrote stays in the machine's memory, synced or not. */
    public void kill() {
        if (stop("is killed")) {
            cluster.network().closeLinks(node());
        }
    }

    /** Ends the process without a word to its peers, and loses or tears what it had not synced. */
    public void cutPower() {
        stop("loses power");
        drive.disk().crash(random);
    }

    /** Begins a planned stop. The machine is down once that is done. */
    public void drain() {
        if (process != null) {
            note("drains");
            process.drain();
        }
    }

    /** Freezes the process and its workers. Its clocks go on, and whatever arrives waits for it. */
    public void pause() {
        if (process != null) {
            note("is paused");
            process.pause();
        }
    }

    /**
     * Freezes the process and stops its monotonic clock, until it resumes.
     *
     * @param wallToo whether the wall clock stops as well, so that nothing on the machine shows what happened
     */
    public void suspend(boolean wallToo, Runnable woken) {
        if (process != null && !process.isPaused()) {
            note(wallToo ? "is suspended with all of its clocks" : "is suspended");
            process.pause();
            long sinceMicros = cluster.timeline().nowMicros();
            onResume = () -> {
                clocks.lose(cluster.timeline().nowMicros() - sinceMicros, wallToo);
                woken.run();
            };
        }
    }

    public void resume() {
        if (process != null && process.isPaused()) {
            note("resumes");
            onResume.run();
            onResume = () -> {};
            process.resume();
        }
    }

    /** As on a real link, the sender's topology comes first, and a node that nobody has announced is turned away. */
    void receive(int from, Topology theirs, byte[] batch) {
        if (process != null) {
            traffic = traffic.received(batch.length);
            process.postBatch(replica -> {
                processor.received(from, batch.length);
                if (known.admits(from, theirs.epoch())) {
                    learn(theirs, replica);
                    if (theirs.epoch() <= settings.topology().epoch()) {
                        replica.receive(from, batch, 0, batch.length);
                    }
                }
            });
        }
    }

    /** It leaves once the work before it is done. */
    void send(int to, byte[] batch, long afterMicros) {
        traffic = traffic.sent(batch.length);
        cluster.trace().absorb(to, batch);
        cluster.observers().forEach(observer -> observer.sent(this, to, batch));
        cluster.network().send(this, to, batch, afterMicros);
    }

    void linkDown(int peer) {
        if (process != null) {
            process.post(replica -> replica.linkDown(peer));
        }
    }

    void connect(BiConsumer<Replica, Consumer<Response>> call, Consumer<Response> client) {
        reach((running, reply) -> running.accept(call, reply), client);
    }

    void reach(BiConsumer<ReplicaProcess, Consumer<Response>> call, Consumer<Response> client) {
        if (process == null) {
            client.accept(REFUSED);
        } else {
            call.accept(process, client);
        }
    }

    /** After a failed write or sync, the kernel may drop any page that was waiting to be written. */
    void diskFailed(IOException cause) {
        if (!(cause instanceof Drive.Fault)) {
            throw new IllegalStateException(name() + " met an I/O error that no fault caused", cause);
        }
        note("meets a disk failure");
        kill();
        drive.disk().crash(random);
    }

    void note(String event) {
        cluster.trace().note(() -> name() + " " + event);
    }

    private boolean stop(String how) {
        if (process == null) {
            return false;
        }
        note(how);
        cluster.observers().forEach(observer -> observer.stopping(this));
        onResume = () -> {};
        process.end();
        process = null;
        return true;
    }
}
