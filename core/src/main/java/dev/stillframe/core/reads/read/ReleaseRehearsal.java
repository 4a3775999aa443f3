package dev.stillframe.core.reads.read;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.LoadedCatalogs;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.reads.reuse.Reuse;
import dev.stillframe.core.reads.store.ResultRings;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.host.ServiceLog;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.metrics.Counters;
import dev.stillframe.core.runtime.node.Node;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A node's part before a deployment's switch. Any node loads the release. A busy reader also runs its sample of reads on it, on real
 * rows, and throws the answers away. That happens on a lane with a {@link LaneContext} of its own, so it changes nothing but the state of
 * the JVM's compilers. It lasts only while the deployer repeats its {@link Cue}. For the replica's thread.
 */
public final class ReleaseRehearsal {
    private static final long LEASE_MICROS = 5 * Cue.REPEAT_MICROS;
    private static final long READ_MICROS = 2_000_000;

    /** Just after another deployment its sample is empty, but not for longer than the staleness limit and this. */
    private static final long SAMPLING_MICROS = 1_000_000;

    private static final long RESULT_BYTES = 2 << 20;

    /** Clients' reads are waiting once the lanes' queues hold what arrives in this time, and more than a few. */
    private static final long BACKLOG_MICROS = 15_000;

    private static final int FEW_QUEUED = 16;
    private static final int MIXED_READS = 48;

    /** Updates' reads take other branches in every method, so one follows so many of the clients'. */
    private static final int READS_PER_INQUIRY = 32;

    /** One release's rehearsal. */
    private static final class Run {
        final Release release;
        final long perSecond;
        final long beganAt;
        final RehearsalPace pace;

        /** Groups that agree on where shards lie must have one placement, or no read would run as compiled code. */
        final Map<Homes, Placement> placements = new HashMap<>();

        List<Request> reads = List.of();
        List<Inquiry> inquiries = List.of();
        int inquired;
        /** For one of the groups, in a pass that is {@link #mixed}. */
        final Map<Homes, Placement> oddPlacements = new HashMap<>();

        boolean mixed;
        int deployer;
        long lapsesAt;
        int next;
        boolean done;

        Run(Release release, long perSecond, long beganAt, BooleanSupplier compilersRest) {
            this.beganAt = beganAt;
            this.release = release;
            this.perSecond = perSecond;
            this.pace = new RehearsalPace(perSecond, compilersRest);
        }
    }

    private final Reads reads;
    private final Node node;
    private final ResultRings results = new ResultRings(4 * RESULT_BYTES);
    private final LaneContext context;
    private final FreshRelease fresh;
    private volatile long switchesBy;
    private @Nullable Intake intake;
    private @Nullable Run run;

    // Of the batch that is under way.
    private int unanswered;
    private long beganAt;
    private long beganCpuMicros;

    ReleaseRehearsal(Reads reads) {
        this.reads = reads;
        this.node = reads.node;
        this.context = new LaneContext(
                new LoadedCatalogs(),
                new LoadedCatalogs(),
                new AtomicInteger(),
                new Reuse(reads.store, results),
                new Watchdog(node),
                new RecentReads(node),
                new Counters(),
                ServiceLog.SILENT);
        this.fresh = new FreshRelease(node, reads.store.cursor());
        reads.frames.easeInto(fresh::runsAt);
    }

    /** Without a lane it only loads. */
    public Intake openLane(Function<Lane, LaneThread> threads) {
        Intake opened = new Intake(reads, context, false, threads);
        intake = opened;
        opened.startLane(null);
        return opened;
    }

    /** Any thread: whether it has rehearsed so lately that the groups may be switching. */
    boolean expectsSwitch(long now) {
        return now < switchesBy;
    }

    public void receive(int deployer, Cue cue) {
        Release release = cue.release();
        if (run == null && mayBegin(release)) {
            long perSecond = reads.context.recent().busyRate();
            run = perSecond == 0
                    ? null
                    : new Run(release, perSecond, node.now(), node.host().jit().watch());
        }
        boolean done;
        if (run != null && run.release.equals(release)) {
            run.deployer = deployer;
            run.lapsesAt = node.now() + LEASE_MICROS;
            switchesBy = node.now() + Cue.LONGEST_MICROS;
            fresh.expect(release, switchesBy);
            node.host()
                    .jit()
                    .yieldToClients(node.topology().replicasOn(node.self()).isEmpty());
            done = run.done;
        } else if (run != null) {
            run.lapsesAt = node.now();
            done = false;
        } else {
            done = cue.kind() == Cue.Kind.REHEARSE
                    || reads.catalogs.placement(release) != null
                    || isUnloadable(release);
        }
        node.send(deployer, new Cue(release, done ? Cue.Kind.DONE : Cue.Kind.UNDER_WAY));
    }

    void turn() {
        if (intake != null) {
            context.watchdog().turn();
            if (run != null) {
                advance(run, intake);
            }
        }
    }

    private boolean mayBegin(Release release) {
        Placement running = reads.catalogs.latest().placementOf(release.application());
        return intake != null
                && node.settings().isReader()
                && running != null
                && !running.release().equals(release);
    }

    private void advance(Run current, Intake lane) {
        if (node.timers().isDue(current.lapsesAt)) {
            if (unanswered == 0) {
                end(lane);
            }
            return;
        }
        Placement loaded = current.done ? null : reads.catalogs.placement(current.release);
        if (loaded == null) {
            if (isUnloadable(current.release)) {
                finish(current);
            }
            return;
        }
        if (unanswered == 0 && current.next >= current.reads.size() && node.now() >= current.pace.nextAt()) {
            beginPass(current, lane);
        }
        context.code().copy(reads.context.code(), catalog -> with(catalog, loaded, current.placements));
        Map<Homes, Placement> odd = current.mixed ? current.oddPlacements : current.placements;
        context.oddCode().copy(reads.context.code(), catalog -> with(catalog, loaded, odd));
        if (reads.queuedCount() > Math.max(FEW_QUEUED, current.perSecond * BACKLOG_MICROS / 1_000_000)) {
            current.pace.giveWay(node.now());
        }
        if (unanswered == 0 && node.timers().isDue(current.pace.nextAt())) {
            if (current.pace.isWarm()
                    || (current.reads.isEmpty() && node.timers().isDue(sampledBy(current)))
                    || current.placements.values().stream().anyMatch(this::liesInRemovedGroup)) {
                finish(current);
            } else if (current.reads.isEmpty()) {
                // Otherwise each turn would begin a pass, which calls for another turn.
                current.pace.giveWay(node.now());
                node.timers().wakeAt(current.pace.nextAt());
            } else {
                play(current, lane);
            }
        }
    }

    private long sampledBy(Run current) {
        return current.beganAt + node.limits().micros(Limit.STALENESS_MS) + SAMPLING_MICROS;
    }

    /**
     * Each pass through the sample begins as the switch will: with new placements, for which nothing has been learnt or kept. Every other
     * pass is short, and has the groups disagree, as they will for a moment. Otherwise the first read that then leaves compiled code for the
     * general engine would make the JVM discard all that it has compiled.
     */
    private void beginPass(Run current, Intake lane) {
        reads.catalogs.expect(current.release);
        List<Request> sample = reads.context.recent().list();
        current.mixed = !current.mixed;
        current.reads =
                current.mixed ? sample.subList(Math.max(0, sample.size() - MIXED_READS), sample.size()) : sample;
        current.inquiries = reads.context.recent().inquiries();
        // The JVM discards a method at the first read that stops inside it, so they stop at another group each time.
        List<Integer> groups = node.topology().groupNumbers();
        context.oddGroup().set(groups.get(node.host().random().nextInt(groups.size())));
        current.oddPlacements.clear();
        current.next = 0;
        current.placements.clear();
        forgetCode(lane);
    }

    private void forgetCode(Intake lane) {
        context.code().clear();
        context.oddCode().clear();
        lane.post(() -> lane.lane().forgetCode());
    }

    /** Its shards count their own calls. */
    private Catalog with(Catalog live, Placement loaded, Map<Homes, Placement> placements) {
        return live.with(placements.computeIfAbsent(
                live.homes(),
                homes -> new Placement(
                                loaded.release(),
                                loaded.program(),
                                node.topology().foundingGroups())
                        .with(homes)));
    }

    /** Only its activation gives a new service's shards their homes. */
    private boolean liesInRemovedGroup(Placement placement) {
        return placement.shards().anyMatch(shard -> node.topology().hasRemoved(shard.group()));
    }

    /** As a peer's, its reads are given up where a client's would be offered to another node. */
    private void play(Run current, Intake lane) {
        results.limit(2 * RESULT_BYTES);
        unanswered = current.pace.batch();
        beganAt = node.now();
        beganCpuMicros = lane.lane().thread().cpuMicros();
        for (int i = unanswered; i > 0; i--) {
            lane.post(new OpenRead(
                    nextWork(current),
                    Task.Sender.PEER,
                    beganAt,
                    beganAt + READ_MICROS,
                    outcome -> lane.toReplica(() -> answered(current, lane, outcome))));
        }
    }

    private Work nextWork(Run current) {
        int place = current.next++;
        return place % READS_PER_INQUIRY == READS_PER_INQUIRY - 1 && !current.inquiries.isEmpty()
                ? current.inquiries
                        .get(current.inquired++ % current.inquiries.size())
                        .at(reads.frames.stable())
                : new Work.Read(current.reads.get(place % current.reads.size()));
    }

    private void answered(Run current, Intake lane, Outcome outcome) {
        node.counters().increment(Counter.READS_REHEARSED);
        if (outcome instanceof Outcome.Replied(Failure failure, int _) && failure.code() == Code.OVER_BUDGET) {
            // More of its like would cost whole threads.
            finish(current);
        }
        if (--unanswered == 0) {
            long elapsedMicros = node.now() - beganAt;
            long cpuMicros = lane.lane().thread().cpuMicros() - beganCpuMicros;
            // A lane that has taken a stalled one's place counts from 0.
            current.pace.ran(cpuMicros < 0 ? elapsedMicros : cpuMicros, elapsedMicros, node.now());
        }
    }

    private void finish(Run current) {
        if (!current.done) {
            current.done = true;
            node.send(current.deployer, new Cue(current.release, Cue.Kind.DONE));
        }
    }

    /** It keeps nothing of the release, or of the callers' arguments. */
    private void end(Intake lane) {
        run = null;
        forgetCode(lane);
        context.recent().forget();
        results.limit(0);
    }

    private boolean isUnloadable(Release release) {
        return reads.catalogs.problemsOf(List.of(release)).findAny().isPresent();
    }
}
