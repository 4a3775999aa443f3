package dev.stillframe.simulator;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Software;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.replica.HostedReplica;
import dev.stillframe.core.replica.NodeReplicas;
import dev.stillframe.core.replica.Replica;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.host.MemoryDisk;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What outlives a seat's process: its disk, its clocks, and the switches that stop and start it. A held replica has a folder of
 * its own. All else is its node's, so whatever strikes it strikes the whole node.
 */
public final class Machine {
    /** A client that cannot connect knows that its update has changed nothing. */
    public static final Failure REFUSED = new Failure(Code.UNAVAILABLE, "the connection was refused");

    /** What a client gets whose node stopped before it answered. */
    public static final Failure LOST = new Failure(Code.OUTCOME_UNKNOWN, "the connection was lost");

    private static final long MOST_UPTIME_MICROS = 1L << 42;

    /** The only failure that a replica has an excuse for. */
    static final class BrokenInvariant extends IllegalStateException {
        BrokenInvariant() {
            super("a simulated invariant is broken");
        }
    }

    private final SimulatedCluster cluster;
    /** The machine that has the process: this one, unless it is held. */
    private final Machine holder;

    private final Map<Integer, Machine> seats = new TreeMap<>();
    private final Topology given;
    private Settings settings;
    private Limits limits;
    private long heapBytes;

    /** What its disk says, which a running process has too, unless it has left. */
    private Topology known;

    private Signers signers = Signers.NONE;
    private int version = Version.NEWEST;
    private Software installed = Software.THIS;
    private Software running = Software.THIS;

    /** By group, the first state that it was given for its replica of a new one. */
    private final Map<Integer, byte[]> foundings = new HashMap<>();

    private final SplittableRandom random;
    private final Drive drive;
    private final Processor processor;
    private final Clocks clocks;
    private @Nullable ReplicaProcess process;
    private @Nullable HostedReplica life;
    private String tracedView = "";
    private Runnable onResume = () -> {};
    private Traffic traffic = Traffic.NONE;

    Machine(SimulatedCluster cluster, Settings settings, SplittableRandom random) {
        this.cluster = cluster;
        this.settings = settings;
        this.limits = settings.limits();
        this.heapBytes = settings.heapBytes();
        this.given = settings.topology();
        this.known = given;
        this.random = random;
        boolean held = given.isHeld(settings.self());
        holder = held ? cluster.machine(given.holderOf(settings.self())) : this;
        holder.seats.put(settings.self(), this);
        drive = held ? new Drive(holder.drive) : new Drive();
        processor = held ? holder.processor : new Processor();
        clocks = held ? holder.clocks : new Clocks(cluster.timeline());
    }

    /** The machine of the process that it is in. */
    public Machine holder() {
        return holder;
    }

    /** Every seat that is or was in its process, itself included. */
    public List<Machine> housemates() {
        return List.copyOf(holder.seats.values());
    }

    boolean hasHousemate(int seat) {
        return holder.seats.containsKey(seat);
    }

    /** A seat that has left this process may have another machine by now. */
    Machine housemate(int seat) {
        return Objects.requireNonNull(holder.seats.get(seat));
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
        return holder.known.epoch();
    }

    /** Who could sign which frames, as far as its disk says. */
    public Signers signers() {
        return holder.signers;
    }

    /** The cluster's version, as its disk says. */
    public int version() {
        return holder.version;
    }

    /** The release that its process runs, or last ran. */
    public Software software() {
        return holder.running;
    }

    /** For its next start. Every release has the same code here. */
    public void install(Software release) {
        holder.installed = release;
    }

    /** Before its first start: its folder was made under this cluster version. */
    public void beginAt(int clusterVersion) {
        version = clusterVersion;
    }

    /** Returns false, and has the process end, if its release does not know that version. */
    boolean learnVersion(int heard) {
        if (heard > running.newestVersion()) {
            note("hears of version " + heard + ", which it does not know");
            Objects.requireNonNull(process).after(0, this::kill);
            return false;
        }
        version = Math.max(version, heard);
        return true;
    }

    Map<Integer, byte[]> foundings() {
        return foundings;
    }

    /** What its cluster file says, which is never brought up to date. */
    public Topology given() {
        return given;
    }

    /** Its disk has lost the later topologies, so that it starts again from its cluster file's. */
    public void forgetEpochs() {
        known = given;
        signers = Signers.NONE;
        version = Version.NEWEST;
    }

    /** Tells a running process of a topology. If that leaves it out, it stops for good. */
    public void hear(Topology heard) {
        if (holder.process != null) {
            holder.process.post(replica -> holder.learn(heard, Signers.NONE, replica));
        }
    }

    void learn(Topology heard, Signers dates, Replica replica) {
        if (!dates.equals(signers)) {
            signers = signers.and(dates);
        }
        if (heard.epoch() <= known.epoch() || !isProcessIn(known)) {
            return;
        }
        note("hears of " + heard);
        boolean outgrown = settings.hasGroup()
                && heard.hasOutgrown(known.replicas())
                && !replica.membership().empty();
        known = heard;
        if (isProcessIn(heard) && outgrown) {
            cluster.timeline().after(0, this::startBlank);
        } else if (isProcessIn(heard)) {
            Objects.requireNonNull(process).replicas().adopt(heard);
        } else {
            drain();
        }
    }

    private boolean isProcessIn(Topology topology) {
        return topology.hasNode(node()) && !topology.isHeld(node());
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
        return life != null;
    }

    public boolean runsWrongCode() {
        return holder.process != null && holder.process.runsWrongCode();
    }

    public boolean isPaused() {
        return holder.process != null && holder.process.isPaused();
    }

    /** Whether it is up, and neither paused nor on its way down. */
    public boolean isRunning() {
        return isUp() && holder.process != null && !isPaused() && !holder.process.isDraining();
    }

    /** Whether its process would leave the cores to others. */
    public boolean standsBack() {
        return holder.process != null && holder.process.standsBack();
    }

    /** What its node would tell a load balancer. */
    public boolean isNodeReady() {
        return holder.process != null && holder.process.replicas().isReady();
    }

    /** The running replica, for looking at. A call that changes it would not be followed by a turn. */
    public Replica replica() {
        if (life == null) {
            throw new IllegalStateException(name() + " is down");
        }
        return life.replica();
    }

    /** For its next start, or if it is held, its next epoch. */
    public void setHeap(long bytes) {
        heapBytes = bytes;
    }

    /** Starts a process on whatever the drive holds, unless one is up. */
    public void start() {
        startWith(null);
    }

    /** Starts a process that loads {@code wrongJar}, if one is given, in the place of every application. */
    public void startWith(byte @Nullable [] wrongJar) {
        if (!holder.equals(this)) {
            holder.startWith(wrongJar);
        } else if (process == null
                && isProcessIn(known)
                && cluster.holdsSeat(this)
                && version <= installed.newestVersion()) {
            running = installed;
            note(wrongJar == null ? "starts" : "starts with the wrong code");
            clocks.restartAt(random.nextLong(1, MOST_UPTIME_MICROS));
            try {
                settings = settingsUnder(known);
                process = new ReplicaProcess(cluster, this, settings, random.split(), wrongJar);
                life = process.replicas().own();
            } catch (IOException e) {
                housemates().forEach(each -> each.life = null);
                diskFailed(e);
            }
        }
    }

    Settings settingsUnder(Topology topology) {
        return new Settings(
                topology,
                node(),
                limits,
                settings.foundingSecret(),
                settings.signingKey(),
                heapBytes,
                settings.storeBytes());
    }

    /** From its next start on, as when an operator has changed the cluster file. */
    public void setLimits(Limits changed) {
        limits = changed;
    }

    /** Ends the process at once. What it wrote stays in the machine's memory, synced or not. */
    public void kill() {
        if (holder.stop("is killed")) {
            cluster.network().closeLinks(holder.node());
        }
    }

    /** Ends the process without a word to its peers, and loses or tears what it had not synced. */
    public void cutPower() {
        holder.stop("loses power");
        crashDisks();
    }

    private void crashDisks() {
        housemates().forEach(each -> each.drive.disk().crash(random));
    }

    /** Has the replica find one of its invariants broken, which ends its process unless it is held. */
    public void breakInvariant() {
        HostedReplica failing = life;
        if (holder.equals(this)) {
            kill();
        } else if (failing != null && holder.process != null) {
            holder.process.post(_ -> failing.run(_ -> {
                throw new BrokenInvariant();
            }));
        }
    }

    /** Begins a planned stop. The machine is down once that is done. */
    public void drain() {
        if (holder.process != null) {
            holder.note("drains");
            holder.process.drain();
        }
    }

    /** Until its process ends, holds back what these replicas send to seats of other groups. That makes one group late on shared nodes. */
    public void hearLate(Set<Integer> senders, long micros) {
        Map<Integer, Long> delays = senders.stream().collect(Collectors.toMap(sender -> sender, _ -> micros));
        Objects.requireNonNull(process).replicas().lateReplicas().delay(delays, Long.MAX_VALUE);
    }

    /** Freezes the process and its workers. Its clocks go on, and whatever arrives waits for it. */
    public void pause() {
        if (holder.process != null) {
            holder.note("is paused");
            holder.process.pause();
        }
    }

    /**
     * Freezes the process and stops its monotonic clock, until it resumes.
     *
     * @param wallToo whether the wall clock stops as well, so that nothing on the machine shows what happened
     */
    public void suspend(boolean wallToo, Runnable woken) {
        if (!holder.equals(this)) {
            holder.suspend(wallToo, woken);
        } else if (process != null && !process.isPaused()) {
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
        if (!holder.equals(this)) {
            holder.resume();
        } else if (process != null && process.isPaused()) {
            note("resumes");
            onResume.run();
            onResume = () -> {};
            process.resume();
        }
    }

    /** As on a real link, the sender's topology comes first, and a node that nobody has announced is turned away. */
    void receive(int from, Topology theirs, Signers dates, int theirVersion, byte[] batch) {
        if (process != null) {
            traffic = traffic.received(batch.length);
            NodeReplicas replicas = process.replicas();
            process.postBatch(replica -> {
                processor.received(from, batch.length);
                if (known.admits(from, theirs.epoch()) && learnVersion(theirVersion)) {
                    learn(theirs, dates, replica);
                    if (theirs.epoch() <= settings.topology().epoch()) {
                        replicas.receive(from, batch, batch.length);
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
            NodeReplicas replicas = process.replicas();
            process.post(_ -> replicas.linkDown(peer));
        }
    }

    /** For a call to this very seat. */
    void connect(BiConsumer<Replica, Consumer<Response>> call, Consumer<Response> client) {
        if (life == null || holder.process == null) {
            client.accept(REFUSED);
        } else {
            holder.process.accept(life, call, client);
        }
    }

    /** Hands it a request at this instant, with no network between. A held replica's address is its node's. */
    public void submit(Request request, Consumer<Response> client) {
        if (holder.process == null) {
            client.accept(REFUSED);
        } else {
            holder.process.accept(request, client);
        }
    }

    /** {@code client} hears why the stream has ended. */
    void watch(SimulatedWatch watch, Consumer<Response> client) {
        if (holder.process == null) {
            client.accept(REFUSED);
        } else {
            holder.process.accept(watch, client);
        }
    }

    /** After a failed write or sync, the kernel may drop any page that was waiting to be written. */
    void diskFailed(IOException cause) {
        if (!(cause instanceof Drive.Fault)) {
            throw new IllegalStateException(name() + " met an I/O error that no fault caused", cause);
        }
        note("meets a disk failure");
        kill();
        crashDisks();
    }

    void note(String event) {
        cluster.trace().note(() -> name() + " " + event);
    }

    void lives(HostedReplica started) {
        life = started;
        settings = started.settings();
    }

    void turned() {
        for (Observer observer : cluster.observers()) {
            observer.turned(this);
        }
        if (cluster.trace().isFollowed() && !replica().toString().equals(tracedView)) {
            tracedView = replica().toString();
            note("is " + tracedView);
        }
    }

    void ends(String how) {
        if (life != null) {
            note(how);
            cluster.observers().forEach(observer -> observer.stopping(this));
            life = null;
            tracedView = "";
        }
    }

    private boolean stop(String how) {
        if (process == null) {
            return false;
        }
        housemates().forEach(each -> each.ends(how));
        onResume = () -> {};
        process.end();
        process = null;
        return true;
    }
}
