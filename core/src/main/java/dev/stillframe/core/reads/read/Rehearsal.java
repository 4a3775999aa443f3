package dev.stillframe.core.reads.read;

import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import java.util.List;

/**
 * Code that the JIT has not compiled is tens of times slower. So a reader that joins a busy cluster first runs reads that
 * its peers have answered, and throws the answers away, before it says that it is ready. In a quiet cluster no peer has
 * any, and it is ready at once. For the replica's thread.
 */
public final class Rehearsal {
    /** Several times what makes the JVM give a method to its optimising compiler. */
    static final int READS = 50_000;

    static final long LONGEST_MICROS = 10_000_000;

    /** Few, so that the compiler gets a core. */
    private static final int AT_ONCE = 8;

    private static final long ASK_MICROS = 300_000;
    private static final int READERS_ASKED = 2;

    private enum Stage {
        ASKING,
        /** It has its reads, and waits for its rows. */
        WAITING,
        RUNNING,
        OVER
    }

    private final Node node;
    private final Assignments assignments;
    private final RecentReads recent = new RecentReads();
    private Stage stage = Stage.ASKING;
    private List<Request> reads = List.of();
    private int asks;
    private int begun;
    private int open;

    /** Of the next question, and later of the end. */
    private long dueAt;

    Rehearsal(Node node, Assignments assignments) {
        this.node = node;
        this.assignments = assignments;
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
        } else if (stage == Stage.ASKING) {
            reads = samples.reads();
            stage = Stage.WAITING;
        }
    }

    /** {@code hasRows} says whether the node is ready in every other way. */
    public void turn(boolean hasRows) {
        switch (stage) {
            case ASKING -> ask(hasRows);
            case WAITING -> {
                if (hasRows) {
                    stage = Stage.RUNNING;
                    dueAt = node.now() + LONGEST_MICROS;
                    run();
                }
            }
            case RUNNING -> run();
            case OVER -> {}
        }
    }

    /** Whether {@link #turn} has anything to do. */
    public boolean wantsTurns() {
        return stage != Stage.OVER && node.settings().isReader();
    }

    void answered(Request read) {
        recent.offer(read, node.now());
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
        for (int i = 0; i < READERS_ASKED; i++) {
            ask(node.topology().readers(), asks * READERS_ASKED + i);
        }
        ask(node.topology().nodeNumbers(), asks); // With every reader down, any node serves reads.
    }

    private void ask(List<Integer> nodes, int turn) {
        int peer = nodes.get(Math.floorMod(node.self() + turn, nodes.size()));
        if (peer != node.self()) {
            node.send(peer, new Samples(List.of()));
        }
    }

    private void run() {
        if (begun >= READS || node.timers().isDue(dueAt)) {
            stage = Stage.OVER;
            reads = List.of();
            return;
        }
        for (int room = AT_ONCE - open; room > 0; room--) {
            Request read = reads.get(begun++ % reads.size());
            open++;
            node.counters().increment(Counter.READS_REHEARSED);
            long deadlineAt = node.now() + read.allowedMicros(node.limits());
            var _ = assignments.assign(new Work.Read(read), Task.Sender.PEER, deadlineAt, _ -> open--);
        }
    }
}
