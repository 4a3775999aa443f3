package dev.stillframe.core.replica;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.MemoryLedger;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.ledger.DiskLedger;
import dev.stillframe.core.group.log.LogWriter;
import dev.stillframe.core.group.log.SharedLogs;
import dev.stillframe.core.group.state.DamagedPage;
import dev.stillframe.core.runtime.health.Health;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.FolderHangs;
import dev.stillframe.core.runtime.host.Host;
import dev.stillframe.core.runtime.host.Worker;
import dev.stillframe.core.runtime.link.Bundles;
import dev.stillframe.core.runtime.node.Precedence;
import dev.stillframe.core.runtime.time.ClusterClock;
import dev.stillframe.core.runtime.time.Load;
import dev.stillframe.core.runtime.time.Timers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All that one process runs: its own seat, which takes the clients' calls, and any replicas that it holds. They take their turns
 * in one round, which ends with one bundle for each other process and one sync. They share the cluster clock, so that their
 * ticks coincide. A single thread calls every method.
 *
 * <p>A held replica that fails ends alone, and is recovered from its disk. A seat's next life begins only once every job of
 * the last has ended, so to its group and its disk that is a crash and a restart.
 */
public final class NodeReplicas {
    private static final Logger LOG = LoggerFactory.getLogger(NodeReplicas.class);
    /** Enough for a question and its answer among a node's seats. More would keep the sockets waiting. */
    private static final int MOST_PASSES = 4;

    /** How long one group's block may keep bundles and writes waiting for those that others are making or reproducing. */
    private static final long GATHER_MICROS = 1_000;

    /** How far apart its leaders' estimates of the timekeepers' round trip may be, and still lead to one round. */
    private static final long ROUND_SPREAD_MICROS = 1_500;

    private static final int JOURNAL_SEGMENT_UNITS = 8;
    private static final long BUSY_LINK_MICROS = 100_000;

    /** A folder that hangs at a start may only be slow, so a rolling restart must wait this long for its replica. */
    private static final long SLOW_FOLDER_MICROS = 60_000_000;

    private static final long STARTING_MICROS = 2_000_000;

    private record Draining(List<HostedReplica> left, Runnable done) {}

    final ClusterClock.Offset clock = new ClusterClock.Offset();
    final MemoryLedger memory = new MemoryLedger();
    final Precedence precedence = new Precedence();
    final DiskLedger disk = new DiskLedger();
    final SharedPrograms programs = new SharedPrograms();
    final Host host;
    final Bundles bundles;
    final LogWriter logs;
    final Contacts contacts;
    final Health health;
    private final @Nullable SharedLogs sharedLogs;
    final NodeHost nodeHost;
    private final Settings settings;
    private final Timers timers;
    private final LateReplicas late;
    private final HostedReplica own;
    private final Relaunches relaunches = new Relaunches();
    private final LeadShedding shedding;
    private final Newcomer newcomer;
    private final Understudy understudy;
    private final JointElections elections;
    /** By seat, its latest life. */
    private final @Nullable HostedReplica[] bySeat;
    /** The seats that it has held since its start, and that have yet to be seen ready. */
    private final List<Integer> catchingUp;

    /** By process. */
    private final long[] busyLinkNotedAt;

    /** The held ones among them. It is replaced and never changed, since an event may change it while it is gone through. */
    private List<HostedReplica> held = List.of();
    /** Whether some held seat has yet to be started or released. */
    private boolean unsettled = true;

    private long gatheringUntil = Long.MAX_VALUE;
    private long slowFolderUntil = Long.MIN_VALUE;
    private boolean awake;
    /** Whether a service job has ended since the bundles last left. */
    private boolean jobEnded;

    private @Nullable Draining draining;
    private @Nullable Runnable departed;

    private NodeReplicas(Settings settings, NodeHost nodeHost) throws IOException {
        this.nodeHost = nodeHost;
        this.settings = settings;
        this.host = nodeHost.hostOf(settings.self());
        this.timers = new Timers(host);
        this.shedding = new LeadShedding(host.jit(), host::ownCpuMicros);
        this.understudy = new Understudy(host.random());
        this.elections = new JointElections(settings);
        this.bySeat = new HostedReplica[settings.nodeRoom()];
        this.busyLinkNotedAt = new long[settings.nodeRoom()];
        this.catchingUp = new ArrayList<>(settings.topology().heldBy(settings.self()));
        this.late = new LateReplicas(settings, timers, this::deliver);
        this.bundles = new Bundles(settings, host, late);
        this.contacts = new Contacts(settings, bundles, now());
        this.health = new Health(settings, contacts::tell);
        this.sharedLogs = settings.topology().isShared(settings.self()) ? openLogs(settings, nodeHost) : null;
        this.logs = sharedLogs == null ? LogWriter.single(host.logWorker()) : sharedLogs.writer();
        this.own = new HostedReplica(this, settings, now());
        bySeat[settings.self()] = own;
        this.newcomer =
                new Newcomer(nodeHost, health, now(), () -> own.replica().isSpared(), this::isReady);
    }

    /** Recovers what the disks hold. The settings are those of the process's own seat. */
    public static NodeReplicas start(Settings settings, NodeHost host) throws IOException {
        var replicas = new NodeReplicas(settings, host);
        replicas.own.start(replicas.host, replicas.own::recover);
        replicas.settle();
        return replicas;
    }

    private static SharedLogs openLogs(Settings settings, NodeHost nodeHost) throws IOException {
        Host host = nodeHost.hostOf(settings.self());
        List<Disk> disks = new ArrayList<>();
        List<Integer> seats = settings.topology().heldBy(settings.self());
        for (int seat : seats) {
            try {
                disks.add(nodeHost.hostOf(seat).disk());
            } catch (IOException | RuntimeException _) {
                // Its launch tries again, and reports the failure.
            }
        }
        long segmentBytes = JOURNAL_SEGMENT_UNITS * settings.logUnitBytes();
        return SharedLogs.open(
                host.logWorker(),
                nodeHost.spareWorker(),
                host.disk(),
                disks,
                disks.size() == seats.size(),
                host.random().nextLong(),
                segmentBytes);
    }

    public HostedReplica own() {
        return own;
    }

    public LateReplicas lateReplicas() {
        return late;
    }

    /** Null unless the node has that seat, and its replica runs. */
    public @Nullable HostedReplica running(int seat) {
        HostedReplica life = seat >= 0 && seat < bySeat.length ? bySeat[seat] : null;
        return life != null && life.isRunning() ? life : null;
    }

    /** Has every seat take an event. */
    public void runAll(Consumer<Replica> event) {
        forEach(life -> life.run(event));
    }

    /** Gives every seat that runs. */
    public void forEach(Consumer<HostedReplica> action) {
        action.accept(own);
        for (HostedReplica life : held) {
            if (life.isRunning()) {
                action.accept(life);
            }
        }
    }

    /** Takes what another process has sent, and keeps no reference to the array. */
    public void receive(int process, byte[] bytes, int length) {
        bundles.receive(process, bytes, length);
        elections.heard(process, now());
        if (length >= Bundles.FULL_BYTES
                && settings.topology().hasNode(process)
                && settings.topology().isShared(process)) {
            noteBusyLink(process);
        }
    }

    /** Any number of full bundles may lie between this one and a group's next heartbeat, so it is a sign of life for all. */
    private void noteBusyLink(int process) {
        if (now() - busyLinkNotedAt[process] >= BUSY_LINK_MICROS) {
            busyLinkNotedAt[process] = now();
            arriving(process);
        }
    }

    /** An empty batch says that its sender has failed, as a closed link does of a process. A malformed one is not its receiver's fault. */
    private void deliver(int from, int to, byte[] batch, int offset, int length) {
        HostedReplica life = running(to);
        if (life != null && length == 0) {
            life.run(replica -> replica.linkDown(from));
        } else if (life != null) {
            life.take(replica -> {
                try {
                    replica.receive(from, batch, offset, length);
                } catch (MalformedException e) {
                    dropMalformed(from, e);
                }
            });
        }
    }

    /** A separate node closes the link. On a shared one, that would cost every group an election. */
    private void dropMalformed(int from, MalformedException e) {
        if (!settings.topology().isShared(settings.self())) {
            throw e;
        }
        nodeHost.dropped(from, e);
    }

    /** Hears that a frame from a process is taking long. Every group's heartbeats wait behind it. */
    public void arriving(int process) {
        List<Integer> peers = seatsOf(process);
        forEach(life -> life.take(replica -> peers.forEach(replica::arriving)));
    }

    /** Hears that the link to a process closed or was refused. */
    public void linkDown(int process) {
        health.linkDown(process);
        List<Integer> lost = seatsOf(process);
        understudy.linkDown(process);
        runAll(replica -> lost.forEach(replica::linkDown));
    }

    private List<Integer> seatsOf(int process) {
        List<Integer> seats = new ArrayList<>(settings.topology().heldBy(process));
        seats.add(process);
        return seats;
    }

    /** As {@link Replica#adopt}. The replicas that it removes end at once, and those that it adds start in the next round. The others take their new budgets. */
    public void adopt(Topology later) {
        own.run(replica -> replica.adopt(later));
        for (HostedReplica life : held) {
            if (holds(life.seat())) {
                life.settings().resize(nodeHost.settingsOf(life.seat(), later));
                life.run(replica -> {
                    replica.adopt(later);
                    replica.limitStore(life.settings().storeBytes());
                });
            } else if (life.isRunning()) {
                LOG.info("{} has left this node", later.nodeName(life.seat()));
                end(life, null);
            }
        }
        unsettled = true;
    }

    /** Begins a planned stop of every seat. */
    public void drain(Runnable done) {
        relaunches.stop();
        List<HostedReplica> left = new ArrayList<>();
        forEach(left::add);
        draining = new Draining(left, done);
        forEach(life -> life.run(replica -> replica.drain(() -> left.remove(life))));
    }

    /** Ends a planned stop, once the node has no call left that its groups could serve. Then the process may exit. */
    public void depart(Runnable done) {
        departed = done;
        forEach(life -> life.run(Replica::depart));
    }

    private void finishDeparting() {
        Runnable done = departed;
        if (done != null
                && Stream.concat(Stream.of(own), held.stream())
                        .allMatch(life -> !life.isRunning() || life.replica().mayExit())) {
            departed = null;
            done.run();
        }
    }

    /**
     * Gives a turn to each seat that has had an event, or whose time has come. Call it after any events, and after the returned
     * number of microseconds at the latest.
     */
    public long round() {
        timers.beginTurn();
        if (unsettled) {
            settle();
        }
        late.turn();
        contacts.turn(now());
        shedding.turn(timers.load(), now(), held);
        understudy.turn(now(), held);
        takeSteps();
        beginRoundIfDue();
        long dueAt = pass();
        for (int passes = 1; dueAt == 0 && passes < MOST_PASSES; passes++) {
            dueAt = pass();
        }
        dueAt = Math.min(dueAt, firstRoundAt());
        if (health.turn(host.monotonicMicros())) {
            runAll(_ -> {});
            dueAt = 0;
        }
        dueAt = elections.turn(now(), held) ? 0 : dueAt;
        if (draining != null && draining.left().stream().noneMatch(HostedReplica::isRunning)) {
            Runnable done = draining.done();
            draining = null;
            done.run();
        }
        flushIfDue();
        finishDeparting();
        newcomer.turn(now());
        awake = false;
        long ownMicros = timers.untilNextTurn();
        return Math.max(0, health.nextTurnBy(Math.clamp(dueAt, now(), now() + ownMicros)) - now());
    }

    /** What the blocks wait for comes before any turn, and leaves at once if turns are to follow. */
    private void takeSteps() {
        boolean pressed = false;
        for (HostedReplica life : held) {
            pressed |= life.step();
        }
        if (pressed && held.size() > 1) {
            bundles.flush();
        }
    }

    /** The first leader that needs the timekeepers for its next block takes the others along, so that one round serves all. */
    private void beginRoundIfDue() {
        if (firstRoundAt() > now()) {
            return;
        }
        for (HostedReplica life : held) {
            if (life.roundAt() <= now() + ROUND_SPREAD_MICROS) {
                life.beginRound();
            }
        }
        bundles.deliverLocal();
    }

    private long firstRoundAt() {
        long first = Long.MAX_VALUE;
        for (HostedReplica life : held) {
            first = Math.min(first, life.roundAt());
        }
        return first;
    }

    /**
     * Each seat hears what those before it have just sent. So a leader learns that its block's stamp is stored before it sends the
     * block, whose acknowledgements then confirm its attestation too. Returns 0 if a seat has had an event since its turn.
     */
    private long pass() {
        own.turnIfDue(host);
        if (isInLockStep()) {
            bundles.deliverLocal();
            held.forEach(HostedReplica::startJobIfDue);
        }
        for (HostedReplica life : held) {
            bundles.deliverLocal();
            life.turnIfDue(host);
        }
        bundles.deliverLocal();
        long dueAt = own.dueAt();
        for (HostedReplica life : held) {
            dueAt = Math.min(dueAt, life.dueAt());
        }
        return dueAt;
    }

    /** Sends the bundles, and starts the logs' write. A job that is not quick keeps nobody waiting. */
    private void flushIfDue() {
        boolean awaited = false;
        for (HostedReplica life : held) {
            awaited |= jobEnded && life.hasServiceJobSince(now() - GATHER_MICROS);
        }
        gatheringUntil = Math.min(gatheringUntil, now() + GATHER_MICROS);
        if (!awaited || timers.isDue(gatheringUntil)) {
            gatheringUntil = Long.MAX_VALUE;
            jobEnded = false;
            bundles.flush();
            if (sharedLogs != null) {
                sharedLogs.flush();
            }
        }
        if (sharedLogs != null && sharedLogs.watch(now())) {
            timers.wakeIn(SharedLogs.PATIENCE_MICROS / 2);
        }
    }

    /** Whether the thread has so much time to spare that it may as well run a worker's quick job itself. */
    public boolean isAtEase() {
        return timers.load().isAtEase();
    }

    /** Whether the blocks of several groups go through their rounds together here, so that all would wait while the thread ran a job. */
    public boolean isInLockStep() {
        return held.size() > 1 && own.replica().isCrowded();
    }

    /** Whether it leads several groups, whose blocks would all wait while the thread waited for the disk. */
    public boolean leadsSeveral() {
        int leads = 0;
        for (HostedReplica life : held) {
            leads += life.isRunning() && life.replica().isLeader() ? 1 : 0;
        }
        return leads > 1;
    }

    /** Hears that the thread has spent so long on a job of this seat's. */
    public void ranJob(int seat, long micros) {
        timers.load().workedUnseen(micros);
        HostedReplica life = running(seat);
        if (life != null) {
            life.take(replica -> replica.ranJob(micros));
        }
    }

    /**
     * Whether it can serve calls, and its replicas have caught up since its start. A group that is down does not count, or it
     * would take all of its nodes out of a load balancer, and its neighbours with them.
     */
    public boolean isReady() {
        catchingUp.removeIf(seat -> {
            HostedReplica life = running(seat);
            return !holds(seat) || (life != null && life.replica().isReady());
        });
        return own.replica().isReady()
                && catchingUp.stream()
                        .map(this::running)
                        .allMatch(life -> life == null ? now() >= slowFolderUntil : life.isGroupDown());
    }

    /**
     * Whether one of its replicas does not do its work, since its disk hangs, it has failed, or it has started this moment, as in a
     * process that dies at each start. Only then may a spare take over from a node that answers.
     */
    boolean isBrokenDown() {
        return settings.topology().replicasOn(settings.self()).stream().anyMatch(seat -> {
            HostedReplica life = running(seat);
            if (life == null) {
                return relaunches.hasFailed(seat);
            }
            Replication replication = life.replica().voter().replication;
            return replication.applier.isDiskHung()
                    || (isYoung(life) && now() - life.startedAt() < STARTING_MICROS && !replication.isServing());
        });
    }

    /** Whether a replica has lately failed or started. One that keeps failing must not have its time counted anew in each life. */
    boolean isUnproven() {
        return settings.topology().replicasOn(settings.self()).stream().anyMatch(seat -> {
            HostedReplica life = running(seat);
            return life != null
                    && isYoung(life)
                    && (relaunches.hasFailed(seat)
                            || !life.replica().voter().replication.isServing());
        });
    }

    private boolean isYoung(HostedReplica life) {
        return now() - life.startedAt() < settings.limits().micros(Limit.REPAIR_AFTER_MS) / 4;
    }

    /** The thread's work counts from the first event after a round. */
    void noteEvent() {
        if (!awake) {
            awake = true;
            timers.refresh();
        }
    }

    void noteJobEnded() {
        jobEnded = true;
    }

    Load load() {
        return timers.load();
    }

    long now() {
        return timers.now();
    }

    void failed(HostedReplica life, Throwable failure) {
        if (failure instanceof DamagedPage page) {
            // Its folder may hang. The life is not gone, and so the next does not begin, until the note is written.
            aside(life, page::prepareRepair, _ -> {});
        } else if (failure instanceof FolderHangs hang) {
            aside(life, hang::awaitEnd, _ -> {});
            slowFolderUntil = now() + SLOW_FOLDER_MICROS;
        }
        long pauseMicros = relaunches.failed(life.seat(), failure, life.startedAt(), now());
        LOG.error(
                "{} has failed, and starts again from its disk in {} s",
                settings.topology().nodeName(life.seat()),
                pauseMicros / 1_000_000,
                failure);
        end(life, failure);
        settings.topology()
                .nodesOf(life.settings().group())
                .forEach(sibling -> bundles.send(life.seat(), sibling, new byte[0], 0));
    }

    private void end(HostedReplica life, @Nullable Throwable failure) {
        nodeHost.ending(life, failure);
        life.end();
        unsettled = true;
    }

    private boolean holds(int seat) {
        return settings.topology().heldBy(settings.self()).contains(seat);
    }

    /** Forgets the lives that are gone, and starts the seats that have none. */
    private void settle() {
        List<HostedReplica> lives = new ArrayList<>();
        for (HostedReplica life : held) {
            if (!life.isGone()) {
                lives.add(life);
                continue;
            }
            Disk folder = life.folder();
            if (folder == null || sharedLogs == null) {
                bySeat[life.seat()] = null;
            } else if (holds(life.seat())) {
                sharedLogs.release(folder, () -> bySeat[life.seat()] = null);
            } else {
                bySeat[life.seat()] = null;
                disk.forget(life.seat());
                sharedLogs.forget(folder, () -> nodeHost.release(life.seat()));
            }
        }
        List<Integer> wanted = settings.topology().heldBy(settings.self());
        for (int seat : wanted) {
            if (bySeat[seat] == null && !own.replica().isCopying(seat) && timers.isDue(relaunches.dueAt(seat))) {
                var life = new HostedReplica(this, nodeHost.settingsOf(seat, settings.topology()), now());
                bySeat[seat] = life;
                lives.add(life);
                if (relaunches.hasFailed(seat)) {
                    relaunch(life);
                } else {
                    begin(life, life::recoverUnlessHung);
                }
            }
        }
        held = List.copyOf(lives);
        unsettled = held.size() != wanted.size() || !held.stream().allMatch(HostedReplica::isRunning);
    }

    /** A folder that has failed may well hang next, so a worker does all that touches it. */
    private void relaunch(HostedReplica life) {
        long epoch = settings.topology().epoch();
        aside(life, nodeHost.opening(life.seat()), opened -> {
            life.useHost(opened.get());
            aside(life, life::recover, recovered -> {
                // Otherwise its settings are out of date. It is then gone, and another life begins.
                if (epoch == settings.topology().epoch() && !relaunches.isStopped()) {
                    begin(life, () -> recovered);
                }
            });
        });
    }

    private void begin(HostedReplica life, Worker.Job<Recovered> recovery) {
        life.settings().rotate(settings.secrets());
        try {
            life.start(nodeHost.hostOf(life.seat()), recovery);
            nodeHost.started(life);
        } catch (IOException | RuntimeException | AssertionError | DamagedPage failure) {
            failed(life, failure);
        }
    }

    private <T> void aside(HostedReplica life, Worker.Job<T> job, Consumer<T> next) {
        life.setOpening(true);
        nodeHost.spareWorker()
                .<Runnable>submit(
                        () -> {
                            try {
                                T result = job.run();
                                return () -> next.accept(result);
                            } catch (IOException | RuntimeException | AssertionError | DamagedPage failure) {
                                return () -> failed(life, failure);
                            }
                        },
                        sequel -> {
                            noteEvent();
                            life.setOpening(false);
                            sequel.run();
                        });
    }
}
