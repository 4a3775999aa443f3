package dev.stillframe.core.reads.read;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Code that the JIT has not compiled is tens of times slower. So a reader that joins a busy cluster first runs a sample of reads, its
 * peers' or its own from before, and throws the answers away. While another reader serves, it takes its time: it rehearses until it is
 * warm, then takes a rising share of real calls, and only then says that it is ready. Otherwise clients are waiting, and it stops as soon as
 * it could carry the load. In a quiet cluster there is no sample, and it is ready at once. For the replica's thread.
 */
public final class Rehearsal {
    /** The host's part, since only it has the sockets through which clients' reads will come. */
    @FunctionalInterface
    public interface Player {
        /**
         * Sends these to the node again and again, until the compilers rest or it gets {@code enough} answers a second. It may call
         * {@code done}, with the last rate, on any thread, and must then ask for a turn.
         */
        void play(List<Request> reads, LongSupplier enough, LongConsumer done);
    }

    private static final long ASK_MICROS = 300_000;
    private static final int READERS_ASKED = 2;

    /** With every reader down, clients turn to so many of the first other nodes. A load balancer may turn to any. */
    private static final int STAND_INS = 3;

    private static final long LONGEST_MICROS = 40_000_000;
    private static final long LONGEST_IF_NEEDED_MICROS = 10_000_000;

    /** After so many it forgets its results. Otherwise it would find every answer kept, and run none of the application's code. */
    static final int READS_PER_PASS = 2 * Samples.MOST;

    /** A node that answers this many times its load has no need of warmer code. */
    private static final int AMPLE = 4;

    /** Clients take 6 s to give a returning reader its whole share, and may take a second to find it. */
    private static final long LEAST_SETTLING_MICROS = 8_000_000;

    private static final long LONGEST_SETTLING_MICROS = 20_000_000;

    /** A load balancer sends nothing until the node is ready. */
    private static final long UNCALLED_MICROS = 2_000_000;

    private enum Stage {
        ASKING,
        /** It has its reads, and waits for its rows. */
        WAITING,
        RUNNING,
        /** It takes calls. Those reach code that no rehearsal does, such as that of updates. */
        SETTLING,
        OVER
    }

    private final Reads reads;
    private final Node node;
    private final RecentReads recent;

    /** Leaders send theirs to one reader, and might turn to this one only as that stops. */
    private final Rarities rarities;

    private Stage stage = Stage.ASKING;
    private Samples samples = Samples.NONE;
    private List<Inquiry> inquiries = List.of();
    private long perSecond;
    private int asks;
    private long askAt;
    private long beganAt;
    private long readsAtMark;
    private BooleanSupplier compilersRest = () -> true;

    /** A reader that serves meanwhile. */
    private int cover = Topology.NO_NODE;

    private @Nullable Player player;
    private @Nullable SampleFile file;
    private volatile long enough;
    private volatile long reached = -1;

    Rehearsal(Reads reads) {
        this.reads = reads;
        this.node = reads.node;
        this.recent = reads.context.recent();
        this.rarities = new Rarities(reads, reads.assignments);
    }

    /** Without this, as in most simulations, there is nothing to warm. */
    public void playWith(Player given) {
        player = given;
        file = new SampleFile(node, recent);
    }

    /** Whether it must not be given clients' reads yet. */
    public boolean isUnderWay() {
        return stage == Stage.WAITING || stage == Stage.RUNNING || (stage == Stage.ASKING && isLoading());
    }

    /** Whether it is under way, while another reader serves. */
    public boolean isCovered() {
        return isUnderWay() && cover != Topology.NO_NODE;
    }

    /** Whether it takes calls, but could not yet stand in for another reader. */
    public boolean isSettling() {
        return stage == Stage.SETTLING;
    }

    public void receive(int from, Samples given) {
        if (given.isEmpty()) {
            Samples own = recent.ifBusy();
            if (!own.isEmpty()) {
                node.send(from, own);
            }
        } else if (node.settings().isReader() && (stage == Stage.ASKING || stage == Stage.WAITING)) {
            cover = node.topology().isReader(from) ? from : cover;
            consider(given);
        }
    }

    /** {@code hasRows} says whether the node is ready in every other way. */
    public void turn(boolean hasRows) {
        switch (stage) {
            case ASKING, WAITING -> prepare(hasRows);
            case RUNNING -> run();
            case SETTLING -> stage = isSettled() ? Stage.OVER : stage;
            case OVER -> {}
        }
    }

    /** Whether {@link #turn} has anything to do. */
    public boolean wantsTurns() {
        return stage == Stage.ASKING ? node.settings().isReader() : stage != Stage.OVER;
    }

    /** In every turn: keeps the sample, in memory and on disk, no longer than it may be kept. */
    void keep(List<Release> running) {
        recent.expire();
        if (file != null && !running.isEmpty()) {
            file.turn(running);
        }
    }

    void linkDown(int peer) {
        cover = peer == cover ? Topology.NO_NODE : cover;
    }

    void sample(RecentReads into, Request read, int standsFor) {
        if (!isUnderWay()) {
            into.offer(read, standsFor);
        }
    }

    private boolean isLoading() {
        return node.settings().isReader() && file != null && (!file.isLoaded() || file.hasSamples());
    }

    private void consider(Samples given) {
        if (!given.isEmpty()) {
            samples = given.reads().size() > samples.reads().size() ? given : samples;
            perSecond = Math.max(perSecond, given.perSecond());
            stage = Stage.WAITING;
        }
    }

    /** The first question leaves with the node's first words, so an answer comes before its rows have. */
    private void prepare(boolean hasRows) {
        boolean askIsDue = stage == Stage.ASKING && node.timers().isDue(askAt);
        // An answer to its last life's question may come before it has asked.
        boolean hasHeard = stage == Stage.WAITING || (askIsDue && asks > 0);
        if (hasRows && hasHeard && (file == null || file.isLoaded())) {
            consider(
                    file == null
                            ? Samples.NONE
                            : file.take(reads.catalogs.latest().releases()));
            if (player != null && stage == Stage.WAITING) {
                begin(player);
            } else {
                stage = Stage.OVER;
            }
            samples = Samples.NONE;
        } else if (askIsDue) {
            ask();
        }
    }

    private void ask() {
        askAt = node.now() + ASK_MICROS;
        asks++;
        Topology topology = node.topology();
        for (int i = 0; i < READERS_ASKED; i++) {
            ask(topology.readers(), asks * READERS_ASKED + i);
        }
        ask(topology.processes(), asks);
        topology.processes().stream()
                .filter(peer -> !topology.isReader(peer))
                .limit(STAND_INS)
                .forEach(peer -> node.send(peer, Samples.NONE));
    }

    private void ask(List<Integer> nodes, int turn) {
        int peer = nodes.get(Math.floorMod(node.self() + turn, nodes.size()));
        if (peer != node.self()) {
            node.send(peer, Samples.NONE);
        }
    }

    private void begin(Player with) {
        stage = Stage.RUNNING;
        beganAt = node.now();
        inquiries = samples.inquiries();
        enough = AMPLE * perSecond;
        with.play(samples.reads(), () -> enough, rate -> reached = rate);
    }

    private void run() {
        boolean needed = cover == Topology.NO_NODE;
        boolean late = node.timers().isDue(beganAt + (needed ? LONGEST_IF_NEEDED_MICROS : LONGEST_MICROS));
        enough = late ? 0 : needed ? perSecond : AMPLE * perSecond;
        long answered = node.counters().get(Counter.READS);
        if (late || reached >= 0) {
            stage = needed || reached >= AMPLE * perSecond ? Stage.OVER : Stage.SETTLING;
            beganAt = node.now();
            inquiries = List.of();
            readsAtMark = answered;
            compilersRest = node.host().jit().watch();
            if (stage == Stage.SETTLING) {
                node.host()
                        .jit()
                        .yieldToClients(node.topology().replicasOn(node.self()).isEmpty());
            }
        } else if (answered - readsAtMark >= READS_PER_PASS) {
            readsAtMark = answered;
            reads.forgetResults();
        }
        rarities.turn(inquiries);
    }

    private boolean isSettled() {
        boolean rest = compilersRest.getAsBoolean();
        // The rehearsal's last answers may be counted late.
        boolean called = node.counters().get(Counter.READS) - readsAtMark > perSecond / 32;
        return cover == Topology.NO_NODE
                || (!called && node.timers().isDue(beganAt + UNCALLED_MICROS))
                || (node.timers().isDue(beganAt + LEAST_SETTLING_MICROS) && rest)
                || node.timers().isDue(beganAt + LONGEST_SETTLING_MICROS);
    }
}
