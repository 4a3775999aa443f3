package dev.stillframe.server;

import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.DataFolder;
import dev.stillframe.cluster.EndpointSecrets;
import dev.stillframe.cluster.Faults;
import dev.stillframe.cluster.Identity;
import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.NodeFolder;
import dev.stillframe.cluster.Roster;
import dev.stillframe.cluster.UnknownVersionException;
import dev.stillframe.core.across.change.Change;
import dev.stillframe.core.base.cluster.Kinship;
import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.base.thread.Owner;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.replica.HostedReplica;
import dev.stillframe.core.replica.NodeReplicas;
import dev.stillframe.core.replica.Replica;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.metrics.Gauge;
import dev.stillframe.core.runtime.survey.Vitals;
import dev.stillframe.core.sandbox.LargeRuns;
import dev.stillframe.server.conversion.Adoption;
import dev.stillframe.server.conversion.Conversion;
import dev.stillframe.server.http.HttpBudget;
import dev.stillframe.server.lane.CallStats;
import dev.stillframe.server.lane.Lanes;
import dev.stillframe.server.lane.SideLane;
import dev.stillframe.server.link.FaultyInbox;
import dev.stillframe.server.link.Inbox;
import dev.stillframe.server.link.Links;
import dev.stillframe.server.link.Membership;
import dev.stillframe.server.net.PolledLoop;
import dev.stillframe.server.net.Tls;
import dev.stillframe.server.net.Transport;
import dev.stillframe.server.outside.HttpWorld;
import dev.stillframe.server.routes.Access;
import dev.stillframe.server.routes.AdminRoutes;
import dev.stillframe.server.routes.Health;
import dev.stillframe.server.routes.KnownKeys;
import dev.stillframe.server.routes.NodeControls;
import dev.stillframe.server.routes.ReplicaGuard;
import dev.stillframe.server.routes.ReplicaRoutes;
import dev.stillframe.server.routes.Reports;
import dev.stillframe.server.routes.Shared;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins a node's replicas to its sockets and disk, and gives them turns. The thread that makes a node owns it, until its {@link Standby} takes over. */
final class NodeLoop {
    /** Service code runs on the node's stack, and must meet its counted depth limit before it meets the real one. */
    static final long STACK_BYTES = 64 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(NodeLoop.class);
    private static final long MAX_WAIT_MICROS = 250_000;
    private static final long STOPPING_WAIT_MICROS = 25_000;
    private static final long SWEEP_NANOS = 1_000_000_000;
    private static final long ADOPTION_WAIT_NANOS = 100_000;
    private static final long LEAVING_SECONDS = 3;

    /** To wake the thread costs more than an update does. But it must take these in before their batch can leave. */
    private static final int MOST_UNSEEN_UPDATES = 16;

    private final Transport transport = new Transport();
    private final PolledLoop loop = transport.loop();
    private final Owner owner = Owner.current();
    private final Standby standby = new Standby(this::takeTurns);
    private final InlineWorker log =
            new InlineWorker(new ThreadWorker("log", loop::executeQuietly), loop, standby, this::mayKeepLogJob);
    private final ServiceCrew crew = new ServiceCrew(loop::leave, loop::rouse, System::nanoTime);
    private final CountDownLatch stopped = new CountDownLatch(1);
    private final KnownKeys knownKeys = new KnownKeys();
    private final LargeRuns largeRuns;
    private final RealSeats seats;
    private final HttpWorld outside;
    private final RosterFile rosterFile;
    private final Settings settings;
    private final FaultyInbox inbox;
    private final Membership membership;
    private final Links links;
    private final RealDirectory directory;
    private final NodeReplicas replicas;
    /** That of its own seat. */
    private final Replica replica;
    /** The held replicas that run, by name. Lanes read this. */
    private final Map<String, HostedReplica> held = new ConcurrentHashMap<>();

    private final Lanes lanes;
    private final Stalls stalls = new Stalls(this::restart);
    private final Health health = new Health(System::nanoTime);
    private final Headroom headroom = new Headroom(Runtime.getRuntime().availableProcessors(), System.nanoTime());
    private final HeapTarget heap;
    private final boolean storeBorrows;
    private final Runnable chores;
    private final Tls.Latest tls;
    private NodeKeys nodeKeys;
    private long sweptNanos = System.nanoTime();
    private long borrowedBytes = -1;
    private final String greeting;
    private final long startedNanos;
    private boolean alone;
    private boolean listening;
    private @Nullable Stop stopping;
    private boolean departing;
    private boolean departed;
    private boolean restarting;
    private boolean leaving;
    private boolean removed;
    private long turnNanos;
    /** With the roster that is being taken. */
    private ClusterConfig newest;

    /** Whether there has been any event but batches and the log's writes since the last turn. */
    private boolean tasked;

    NodeLoop(NodeFolder folder, NodeOptions options) throws IOException {
        outside = new HttpWorld(
                EndpointSecrets.of(
                        folder.path().toAbsolutePath().resolveSibling(".").normalize()),
                this::runOnLoop);

        long heapBytes = Runtime.getRuntime().maxMemory();
        RosterFile.requireOwnGeneration(folder);
        DataFolder data = DataFolder.lock(folder.data());
        rosterFile = new RosterFile(folder, data);
        NodeFolder addressed = rosterFile.withOwnAddress();
        nodeKeys = NodeKeys.read(addressed);
        tls = new Tls.Latest(nodeKeys.tls());
        Identity.check(folder, data);
        folder.sync();
        var conversion = new Conversion(folder, data);
        if (conversion.isDue()) {
            new UpgradePause(conversion, rosterFile, nodeKeys, options).run();
        }
        conversion.finish();
        ClusterConfig config = rosterFile.load();
        newest = config;
        Member self = config.member(folder.member().node());
        Settings whole = NodeSettings.of(folder, config, options);
        largeRuns = NodeSettings.largeRunsOf(whole);
        storeBorrows = NodeSettings.storeBorrows(config, folder.member(), options);
        seats = new RealSeats(
                whole,
                storeBorrows ? Runtime.getRuntime().maxMemory() : 0,
                data,
                new RealSeats.Parts(
                        seat -> folder.replica(newest, seat),
                        () -> new ServiceRunner(
                                crew, loop::executeQuietly, stalls, standby, this::mayKeepServiceJob, largeRuns),
                        (disk, service) -> newHost(folder.data(), disk, service),
                        ThreadWorker.unqueued("folder", loop),
                        this::started,
                        life -> held.values().remove(life)));
        settings = seats.settingsOf(self.node(), config.topology());
        settings.rotate(nodeKeys.secrets());
        membership = new Membership(config, this::take);
        if (options.trustOwnKeys()) {
            membership.vouch();
        }
        inbox = new FaultyInbox(membership, options.linkDelayMicros(), loop, new ReplicaInbox());
        links = new Links(
                membership, self.node(), settings::secrets, heapBytes, transport, tls, threads("resolver", 4), inbox);
        Executor aside = threads("reports", 1);
        directory = new RealDirectory(folder, membership, links, loop, aside, this::turnClientsAway, this::stop);
        // Recover before listening: a peer or client that is refused goes elsewhere at once.
        replicas = NodeReplicas.start(settings, seats);
        replica = replicas.own().replica();
        if (Identity.versionOf(data) == 0) {
            Adoption.adopt(folder, data, replica, () -> loop.run(ADOPTION_WAIT_NANOS));
        }
        links.listen(address(self, self.linkPort()));
        knockIfNew(config.changes().from());

        var access = new Access(
                config,
                Identity.fingerprintOf(folder),
                replica.counters()::failed,
                membership::isVouchedFor,
                settings::secrets);
        var keys = new KeyWatcher(folder, membership::isVouchedFor, (accepted, needed, known) -> {
            knownKeys.replace(accepted, needed); // First, since the node confirms a change once its access has it.
            knownKeys.hear(known);
            access.replaceKeys(accepted, needed);
            loop.execute(() -> membership.learnKeys(known));
        });
        membership.enforceKeysWith(keys::hear);
        keys.run(); // A disk that was just set aside took the record along.
        access.confirmRevocationsWhen(keys::hasRecorded);
        var controls = new NodeControls(
                () -> folder.replica(membership.config(), self.node()),
                links::announce,
                told -> {
                    var known = keys.hear(told);
                    if (!keys.hasRecorded()) {
                        aside.execute(keys);
                    }
                    return known;
                },
                options.allowFaults() ? this::inject : null,
                this::stop,
                membership::vouch);
        Function<HostedReplica, Shared> routesOf = life -> {
            ReplicaGuard guard = use -> Halt.onFailure(() -> life.run(use));
            boolean isOwn = life.seat() == self.node();
            Predicate<Replica> isReady = isOwn ? _ -> replicas.isReady() && !headroom.isLacking() : Replica::isReady;
            Path path = folder.replica(membership.config(), life.seat()).data();
            var reports = new Reports(
                    membership::config,
                    life.name(),
                    path,
                    guard,
                    isReady,
                    isOwn ? held.values() : List.of(),
                    isOwn ? this::gauges : Map::of,
                    this::calls,
                    aside,
                    loop);
            var admin = new AdminRoutes(guard, life.settings().hasGroup(), reports, controls);
            return new Shared(config.limits(), replica::likelyCatalog, access, loop, guard, reports, admin, health);
        };
        health.beat();
        Shared shared = routesOf.apply(replicas.own());
        var httpBudget = new HttpBudget(
                HttpBudget.connectionsWithin(heapBytes, Machine.descriptorsForClients()),
                replica.memory().pool(Memory.Holder.HTTP));
        int laneCount = Machine.lanes(config, self);
        stalls.allowFor(laneCount);
        Opening.requireFree(address(self, self.httpPort()));
        lanes = new Lanes(
                laneCount,
                address(self, self.httpPort()),
                httpBudget,
                new Lanes.Setup(
                        config.url(self),
                        tls,
                        replica,
                        loop::wake,
                        lane -> new ReplicaRoutes(
                                shared,
                                name -> Optional.ofNullable(held.get(name))
                                        .map(routesOf)
                                        .orElse(null),
                                lane),
                        replica::tryToParse,
                        thread -> stalls.add(thread, turnNanos)));
        replica.survey().reportWith(lanes::briefReport);
        lanes.rehearseAs(self, access.ownKey());
        if (settings.isReader()) {
            lanes.rehearseReleases();
        }
        var ownKeys = new NodeKeys.Watcher(addressed, nodeKeys, later -> loop.execute(() -> rotate(later)));
        heap = new HeapTarget(laneCount + held.size() / 2);
        lendToStore();
        var urgency = new Urgency();
        chores = () -> {
            long snapshotBytes = storeBorrows
                    ? 0
                    : replica.snapshotBytes()
                            + held.values().stream()
                                    .mapToLong(life -> life.replica().snapshotBytes())
                                    .sum();
            aside.execute(() -> {
                keys.run();
                ownKeys.run();
                access.noteProblems(keys.problem(), ownKeys.problem());
                heap.adjust(snapshotBytes);
                urgency.renew();
            });
        };
        alone |= settings.hasGroup() && settings.topology().replicas() == 1;
        startedNanos = System.nanoTime();
        greeting = "%s serves %s (Stillframe %s, pid %s, heap %s MiB, store %s MiB, %s lanes, %s, TLS %s)"
                .formatted(
                        self.id(),
                        config.url(self),
                        Version.release(),
                        ProcessHandle.current().pid(),
                        heapBytes >> 20,
                        settings.storeBytes() >> 20,
                        laneCount,
                        transport.name(),
                        tls.name());
    }

    /** The controller waits to hear from a new reader or group before it begins their epoch. */
    private void knockIfNew(@Nullable Topology before) {
        if (before != null && !before.hasNode(settings.self())) {
            links.knockAt(
                    before.votersOf(Change.groupOf(before)).stream()
                            .map(before::holderOf)
                            .toList(),
                    () -> replica.isReady()
                            && held.size()
                                    == settings.topology()
                                            .heldBy(settings.self())
                                            .size()
                            && held.values().stream()
                                    .allMatch(life -> life.replica().isReady()));
        }
    }

    private void runOnLoop(Runnable task) {
        loop.execute(() -> Halt.onFailure(task));
    }

    private RealHost newHost(Path scratchFolder, Disk disk, ServiceRunner service) {
        return new RealHost(links, directory, inbox, knownKeys, outside, disk, scratchFolder, loop, log, service);
    }

    private void started(HostedReplica life) {
        SideLane.openAll(
                life,
                largeRuns,
                task -> loop.execute(() -> Halt.onFailure(task)),
                thread -> stalls.add(thread, turnNanos));
        held.put(life.name(), life);
    }

    /** For the thread that made it. */
    void run() {
        standby.serve();
    }

    /** Opens after a planned stop. */
    CountDownLatch stopped() {
        return stopped;
    }

    /** Returns true after a planned stop, and false once another thread has taken over. */
    private boolean takeTurns() {
        owner.take();
        loop.handTo(Thread.currentThread());
        tasked = true;
        while (!advanceStop()) {
            if (!step()) {
                return false;
            }
        }
        stopped.countDown();
        return true;
    }

    /** Returns whether a planned stop is over. */
    private boolean advanceStop() {
        if (stopping == null) {
            return false;
        }
        long nowNanos = System.nanoTime();
        if (!departing && stopping.mayDepart(lanes.haveClients(), nowNanos)) {
            departing = true;
            lanes.stop();
            if (removed) {
                departed = true;
            } else {
                loop.execute(() -> Halt.onFailure(() -> replicas.depart(() -> departed = true)));
            }
        }
        boolean over = departed && stopping.mayExit(lanes.haveClients(), nowNanos);
        if (over && removed) {
            Halt.removed();
        }
        return over;
    }

    /** A round, and then jobs or a wait. It is a method of its own, since the loop would stay interpreted for minutes. */
    private boolean step() {
        turnNanos = System.nanoTime();
        if (links.isGreeting()) {
            replicas.forEach(life -> life.replica().expectCaller());
        }
        if (tasked) {
            replicas.own().run(_ -> {});
        }
        long idleMicros = replicas.round();
        vouchIfServing();
        listenIfDue();
        sweepIfDue();
        if (!crew.isIdle()) {
            seats.all().forEach(seat -> seat.service().worker.passOn());
        }
        idleMicros = Math.min(idleMicros, Math.ceilDiv(crew.turn(), 1000));
        if (log.hasKept()) {
            if (!runJob(log, settings.self())) {
                return false;
            }
            tasked = loop.run(0);
        } else if (hasServiceJob()) {
            if (!runServiceJobs()) {
                return false;
            }
            tasked = loop.run(0);
        } else {
            tasked = awaitEvents(stopping != null ? Math.min(idleMicros, STOPPING_WAIT_MICROS) : idleMicros);
        }
        return true;
    }

    private boolean hasServiceJob() {
        for (RealSeats.Seat seat : seats.all()) {
            if (seat.service().worker.hasKept()) {
                return true;
            }
        }
        return false;
    }

    /** Each is quick, or else loses this thread the node. */
    private boolean runServiceJobs() {
        for (RealSeats.Seat seat : seats.all()) {
            if (seat.service().worker.hasKept() && !runJob(seat.service().worker, seat.number())) {
                return false;
            }
        }
        return true;
    }

    /** Returns false if another thread has taken over meanwhile. */
    private boolean runJob(InlineWorker worker, int seat) {
        long beganNanos = System.nanoTime();
        if (!worker.runKept()) {
            return false;
        }
        replicas.ranJob(seat, (System.nanoTime() - beganNanos) / 1000);
        return true;
    }

    /** Only a lone job is kept. Where all of a shared node's groups have one at the same tick, the crew runs them. */
    private boolean mayKeepServiceJob() {
        return isAtEase() && crew.isIdle() && !hasServiceJob() && !replicas.isInLockStep();
    }

    private boolean mayKeepLogJob() {
        return isAtEase() && !replicas.leadsSeveral();
    }

    private boolean isAtEase() {
        return replicas.isAtEase();
    }

    /** Whether it stopped only to be started again. */
    boolean wantsRestart() {
        return restarting;
    }

    /** Returns whether there were any events but batches. */
    private boolean awaitEvents(long idleMicros) {
        return loop.run(
                Math.clamp(idleMicros, 0, MAX_WAIT_MICROS) * 1000, replica.isGathering() ? MOST_UNSEEN_UPDATES : 0);
    }

    /** Begins a planned stop. Any thread may call this. */
    void stop() {
        long askedNanos = System.nanoTime();
        loop.execute(() -> Halt.onFailure(() -> {
            restarting = false;
            drain(askedNanos);
        }));
    }

    /** A node that has been removed keeps its old topology for its last calls. */
    private boolean take(Roster roster) {
        Topology next = roster.topology();
        if (next.isVoter(settings.self())
                && next.hasOutgrown(settings.topology().replicas())
                && !replica.membership().empty()) {
            LOG.warn("restarting: its group has grown since this disk was in use");
            rosterFile.keepForNextStart(roster);
            Restart.now();
        }
        rosterFile.keep(roster);
        if (!next.hasNode(settings.self())) {
            leave();
            return false;
        }
        if (settings.topology().isSpare(settings.self()) && next.isReader(settings.self())) {
            LOG.info("restarting: this spare has become a reader, and needs a reader's threads and memory");
            Restart.now();
        }
        if (!settings.hasRoomFor(next)) {
            LOG.info("restarting: the cluster has more than doubled since this node started");
            Restart.now();
        }
        if (!roster.everyMember()
                .get(settings.self())
                .hasAddressOf(membership.config().member(settings.self()))) {
            LOG.info("restarting: the cluster has given this node another address");
            Restart.now();
        }
        if (next.epoch() > settings.topology().epoch()) {
            newest = newest.with(roster);
            Halt.onFailure(() -> replicas.adopt(next));
        }
        return true;
    }

    /** It turns clients away at once, but seals on until the other groups have heard that they need not wait for it. */
    private void leave() {
        if (!removed) {
            removed = true;
            turnClientsAway();
            var _ = loop.schedule(() -> Halt.onFailure(this::drain), LEAVING_SECONDS, TimeUnit.SECONDS);
        }
    }

    /** A replica with no vote sends nothing unasked. So it keeps dialling some that stay, one of which will tell it that it has left. */
    private void askWhetherRemoved() {
        Topology topology = settings.topology();
        topology.groupNumbers().stream()
                .limit(2)
                .flatMap(group -> topology.votersOf(group).stream())
                .map(topology::holderOf)
                .filter(node -> node != settings.self())
                .forEach(links::open);
    }

    private void turnClientsAway() {
        leaving = true;
        loop.execute(() -> Halt.onFailure(() -> lanes.drain(System.nanoTime())));
    }

    /** It is asked for again each second, for as long as there is a reason. No group's reason may cost another its majority. */
    private void restart(String reason) {
        if (stopping == null
                && !restarting
                && ((stalls.areTooManyToWait() && held.size() <= 1) || isItsTurnToRestart())) {
            LOG.error("restarting: {}", reason);
            restarting = true;
            loop.execute(() -> Halt.onFailure(this::drain));
        }
    }

    private boolean isItsTurnToRestart() {
        replica.survey().poll();
        Map<Integer, Vitals> answers = replica.survey().answers();
        return RestartTurns.mayGo(
                settings.topology(),
                settings.self(),
                replica.clockMicros(),
                node -> Stream.ofNullable(answers.get(node)).anyMatch(Vitals::ready));
    }

    private void drain() {
        drain(System.nanoTime());
    }

    private void drain(long sinceNanos) {
        if (stopping == null) {
            var stop = new Stop(sinceNanos);
            stopping = stop;
            LOG.info("stopping: handing over, and finishing the calls under way");
            lanes.drain(sinceNanos);
            replicas.drain(() -> {
                stop.drained();
                lanes.stop();
            });
        }
    }

    /** The only voter of a cluster needs no witness, but gives its readers a moment to tell it of revocations. */
    private void vouchIfServing() {
        if (!membership.isVouchedFor()
                && (membership.hasMetAPeer() || turnNanos - startedNanos >= Opening.ALONE_NANOS)
                && Stream.concat(Stream.of(replicas.own()), held.values().stream())
                        .anyMatch(life ->
                                life.settings().hasGroup() && life.replica().isReady())) {
            membership.noteServing(settings.self());
        }
    }

    private void listenIfDue() {
        if (!listening
                && Opening.isDue(
                        replicas.isReady() || replica.rehearsal().isSettling(),
                        !membership.isVouchedFor(),
                        replica.clockMicros() > 0,
                        alone,
                        replica.rehearsal().isUnderWay(),
                        turnNanos - startedNanos)) {
            listening = true;
            var _ = lanes.listen().whenComplete((_, failure) -> {
                if (failure != null) {
                    LOG.error("stopping: {}", ClusterException.reason(failure));
                    Halt.with(1);
                }
                LOG.info("{}", greeting);
            });
        }
    }

    /** It rides on a turn, of which even an idle node has several a second. */
    private void sweepIfDue() {
        if (System.nanoTime() - sweptNanos >= SWEEP_NANOS) {
            sweptNanos = System.nanoTime();
            health.beat();
            links.sweep();
            if (leaving && !removed) {
                askWhetherRemoved();
            }
            stalls.check(sweptNanos);
            if (headroom.isWatching() && !settings.isReader()) {
                headroom.sample(Machine.processCpuNanos(), meanHeight(), replicas.isReady(), sweptNanos);
            }

            lendToStore();
            chores.run();
        }
    }

    private long meanHeight() {
        return (long) Stream.concat(Stream.of(replicas.own()), held.values().stream())
                .filter(life -> life.settings().hasGroup())
                .mapToLong(life -> life.replica().tip().height())
                .average()
                .orElse(0);
    }

    private void rotate(NodeKeys later) {
        replicas.forEach(life -> life.settings().rotate(later.secrets()));
        tls.replace(later.tls());
        if (later.trustsLessThan(nodeKeys)) {
            links.renew();
        }
        nodeKeys = later;
    }

    private void lendToStore() {
        long spareBytes = storeBorrows ? heap.spareBytes() : borrowedBytes;
        if (spareBytes != borrowedBytes) {
            borrowedBytes = spareBytes;
            replica.limitStore(settings.storeBytes() - Runtime.getRuntime().maxMemory() + spareBytes);
        }
    }

    private void inject(Faults faults) {
        inbox.inject(faults);
        replicas.lateReplicas().delay(inbox.delaysOfHeldReplicas(), FaultyInbox.MAX_DELAYED_BYTES);
        seats.inject(faults);
        LOG.warn("injected {}", faults);
    }

    private CallStats.Totals calls() {
        return lanes.calls();
    }

    private Map<Gauge, Long> gauges() {
        var gauges = new HashMap<>(links.gauges());
        gauges.putAll(lanes.gauges());
        gauges.put(Gauge.STUCK_THREADS, stalls.threads());
        gauges.put(Gauge.KEYS_FINGERPRINT, nodeKeys.fingerprint());
        gauges.put(Gauge.CERTIFIED_GENERATION, (long) nodeKeys.tls().certifiedGeneration());
        gauges.put(Gauge.ROTATION_STEP, nodeKeys.rotationStep());
        gauges.put(Gauge.AMID_ROTATION, nodeKeys.amidRotation() ? 1L : 0L);
        gauges.put(Gauge.STALLS, stalls.total());
        return gauges;
    }

    /** Off loopback it takes every address: behind NAT, or by its own hosts file, a machine's name may not be one. */
    static InetSocketAddress address(Member self, int port) {
        return Member.isLoopback(self.host()) ? new InetSocketAddress(self.host(), port) : new InetSocketAddress(port);
    }

    /** Threads that exist only while they have work. Their callers bound it. */
    private static Executor threads(String name, int count) {
        var pool = new ThreadPoolExecutor(
                count,
                count,
                5,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name(name).daemon().factory());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    private final class ReplicaInbox implements Inbox {
        @Override
        public void receive(int node, byte[] batch, int length) {
            try {
                replicas.receive(node, batch, length);
            } catch (MalformedException e) {
                throw e;
            } catch (Throwable failure) {
                Halt.because(failure);
            }
        }

        @Override
        public void outdated(UnknownVersionException why) {
            Halt.outdated(why);
        }

        @Override
        public void arriving(int node) {
            Halt.onFailure(() -> replicas.arriving(node));
        }

        @Override
        public void linkDown(int node) {
            alone |= settings.topology().nodes() > node
                    && Kinship.shareAGroup(settings.topology(), node, settings.self());
            Halt.onFailure(() -> replicas.linkDown(node));
        }
    }
}
