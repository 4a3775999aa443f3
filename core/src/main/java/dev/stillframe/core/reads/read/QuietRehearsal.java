package dev.stillframe.core.reads.read;

import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.reads.reuse.Reuse;
import dev.stillframe.core.reads.store.ResultRings;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.host.ServiceLog;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.metrics.Counters;
import dev.stillframe.core.runtime.node.Node;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A light load leaves most of a reader's code uncompiled, and never runs the code for crowds, so a surge would find it many times too
 * slow. A reader in steady, light use therefore plays its own sample as a crowd, once for each set of releases. Its lanes have a
 * {@link LaneContext} of their own, and ask no other node to run or fetch anything. For the replica's thread.
 */
public final class QuietRehearsal {
    /** The host's part, since only it has sockets and threads, and knows whether it has cores to spare. */
    @FunctionalInterface
    public interface Player {
        /**
         * Sends reads to lanes that it has {@linkplain #openLane opened}, until the compilers rest or the sample is empty. It may use
         * both arguments on any thread.
         */
        void play(Supplier<List<Request>> sample, Runnable done);
    }

    /** Fewer would leave out too many of an application's branches. */
    private static final int LEAST_SAMPLE = 128;

    /** So many reads have the JVM compile their code within a second or two. */
    private static final long WARMING_PER_SECOND = 5_000;

    /** On a machine that has no cores to spare, it may never be warm. */
    private static final long LONGEST_MICROS = 120_000_000;

    /** A surge's first refusal would otherwise discard the code that admits and answers reads. This lets a queue pass through all its states. */
    private static final long OVERLOAD_GAP_MICROS = 5 * QueueDelay.OVERLOAD_MICROS / 2;

    private static final long REVIEW_MICROS = 250_000;
    private static final long RESULT_BYTES = 2 << 20;

    private final Reads reads;
    private final Node node;
    private final ResultRings results = new ResultRings(4 * RESULT_BYTES);
    private final LaneContext context;
    private final Assignments lanes;
    private final Rarities rarities;
    private @Nullable Player player;

    /** Those whose code is warm, or is being warmed. */
    private List<Release> releases = List.of();

    private List<Inquiry> inquiries = List.of();
    private long reviewAt;
    private long overloadAt;
    private long endsAt;
    private long readsAtMark;
    private volatile List<Request> sample = List.of();
    private volatile boolean playing;

    QuietRehearsal(Reads reads) {
        this.reads = reads;
        this.node = reads.node;
        this.context = new LaneContext(
                reads.catalogs.forLanes(),
                reads.catalogs.forLanes(),
                new AtomicInteger(),
                new Reuse(reads.store, results),
                new Watchdog(node),
                new RecentReads(node),
                new Counters(),
                ServiceLog.SILENT);
        this.lanes = new Assignments(node);
        this.rarities = new Rarities(reads, lanes);
    }

    /** Without this, as in most simulations, there is nothing to warm. */
    public void playWith(Player given) {
        player = given;
    }

    public Intake openLane(Function<Lane, LaneThread> threads) {
        Intake opened = new Intake(reads, context, false, threads);
        lanes.intakes().add(opened);
        opened.startLane(null);
        return opened;
    }

    /** Any thread: how many reads its lanes have answered. */
    public long answered() {
        return context.counters().get(Counter.READS);
    }

    /** Any thread: whether it should pause, since the node is out of touch, its feed trails, or a group is late. */
    public boolean isUntimely() {
        return !reads.frames.isPrompt()
                || node.topology().groupNumbers().stream().anyMatch(reads.frames::isLate);
    }

    void turn(List<Release> running) {
        if (player == null) {
            return;
        }
        context.watchdog().turn();
        if (node.now() >= reviewAt) {
            reviewAt = node.now() + REVIEW_MICROS;
            review(player, running);
        }
        if (!sample.isEmpty()) {
            rarities.turn(inquiries);
        }
    }

    private void review(Player with, List<Release> running) {
        RecentReads recent = reads.context.recent();
        boolean warmsItself = recent.busyRate() >= WARMING_PER_SECOND;
        if (!sample.isEmpty()) {
            // A burst may be over long before its code is warm.
            releases = warmsItself ? List.of() : releases;
            boolean goesOn = playing
                    && running.equals(releases)
                    && node.now() < endsAt
                    // More reads like one that has stalled would cost whole threads.
                    && context.watchdog().relievedLanes() == 0;
            renew(goesOn ? recent.list() : List.of());
        } else if (!playing && !warmsItself && !running.equals(releases) && mayBegin(recent)) {
            releases = running;
            playing = true;
            endsAt = node.now() + LONGEST_MICROS;
            renew(recent.list());
            with.play(() -> sample, () -> playing = false);
        }
        context.recent().expire();
    }

    private boolean mayBegin(RecentReads recent) {
        return node.settings().isReader()
                && !reads.rehearsal.wantsTurns()
                && recent.isSteady()
                && recent.size() >= LEAST_SAMPLE;
    }

    /** With no more reads, it keeps nothing of the release, or of the callers' arguments. */
    private void renew(List<Request> next) {
        sample = next;
        inquiries = next.isEmpty() ? List.of() : reads.context.recent().inquiries();
        results.limit(next.isEmpty() ? 0 : 2 * RESULT_BYTES);
        context.recent().forget();
        if (node.now() >= overloadAt) {
            overloadAt = node.now() + OVERLOAD_GAP_MICROS;
            lanes.intakes().forEach(Intake::feignOverload);
        }
        long answered = answered();
        if (next.isEmpty() || answered - readsAtMark >= Rehearsal.READS_PER_PASS) {
            readsAtMark = answered;
            context.reuse().forget();
            lanes.forgetCode();
        }
    }
}
