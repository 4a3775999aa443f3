package dev.stillframe.core.reads.read;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.node.Node;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Code that the JIT has not compiled is tens of times slower. So a reader that joins a busy cluster first runs reads that
 * its peers have been sent, and throws the answers away, before it says that it is ready. In a quiet cluster no peer has
 * any, and it is ready at once. For the replica's thread.
 */
public final class Rehearsal {
    public static final long LONGEST_MICROS = 10_000_000;

    /** The host's part, since only it has the sockets through which clients' reads will come. */
    @FunctionalInterface
    public interface Player {
        /** Sends these to the node again and again. It may call {@code done} on any thread, and must then ask for a turn. */
        void play(List<Request> reads, Runnable done);
    }

    private static final long ASK_MICROS = 300_000;
    private static final int READERS_ASKED = 2;

    /** With every reader down, clients turn to so many of the first other nodes. A load balancer may turn to any. */
    private static final int STAND_INS = 3;

    private enum Stage {
        ASKING,
        /** It has its reads, and waits for its rows. */
        WAITING,
        RUNNING,
        OVER
    }

    private final Node node;
    private final RecentReads recent = new RecentReads();
    private Stage stage = Stage.ASKING;
    private List<Request> reads = List.of();
    private int asks;
    private @Nullable Player player;
    private volatile boolean played;

    /** Of the next question, and later of the end. */
    private long dueAt;

    Rehearsal(Node node) {
        this.node = node;
    }

    /** Without this, as in a simulation, there is nothing to warm. */
    public void playWith(Player given) {
        player = given;
    }

    /** Whether it must not be given clients' reads yet. */
    public boolean isUnderWay() {
        return stage == Stage.WAITING || stage == Stage.RUNNING;
    }

    public void receive(int from, Samples samples) {
        if (samples.reads().isEmpty()) {
            List<Request> own = recent.list(node.now());
            if (!own.isEmpty()) {
                node.send(from, new Samples(own));
            }
        } else if ((stage == Stage.ASKING || stage == Stage.WAITING)
                && samples.reads().size() > reads.size()) {
            reads = samples.reads();
            stage = Stage.WAITING;
        }
    }

    /** {@code hasRows} says whether the node is ready in every other way. */
    public void turn(boolean hasRows) {
        switch (stage) {
            case ASKING -> ask(hasRows);
            case WAITING -> {
                if (player == null) {
                    stage = Stage.OVER;
                } else if (hasRows) {
                    begin(player);
                }
            }
            case RUNNING -> stage = played || node.timers().isDue(dueAt) ? Stage.OVER : stage;
            case OVER -> {}
        }
    }

    /** Whether {@link #turn} has anything to do. */
    public boolean wantsTurns() {
        return stage != Stage.OVER && node.settings().isReader();
    }

    void sample(Request read) {
        if (!isUnderWay()) {
            recent.offer(read, node.now());
        }
    }

    /** The first question leaves with the node's first words, so an answer comes before its rows have. */
    private void ask(boolean hasRows) {
        if (!node.timers().isDue(dueAt)) {
            return;
        }
        if (hasRows && asks > 0) {
            stage = Stage.OVER;
            return;
        }
        dueAt = node.now() + ASK_MICROS;
        asks++;
        Topology topology = node.topology();
        for (int i = 0; i < READERS_ASKED; i++) {
            ask(topology.readers(), asks * READERS_ASKED + i);
        }
        ask(topology.processes(), asks);
        topology.processes().stream()
                .filter(peer -> !topology.isReader(peer))
                .limit(STAND_INS)
                .forEach(peer -> node.send(peer, new Samples(List.of())));
    }

    private void ask(List<Integer> nodes, int turn) {
        int peer = nodes.get(Math.floorMod(node.self() + turn, nodes.size()));
        if (peer != node.self()) {
            node.send(peer, new Samples(List.of()));
        }
    }

    private void begin(Player with) {
        stage = Stage.RUNNING;
        dueAt = node.now() + LONGEST_MICROS;
        with.play(reads, () -> played = true);
        reads = List.of();
    }
}
