package dev.stillframe.core.frame;

import dev.stillframe.core.node.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Picks and judges the frames of one node's reads. Each method says which threads may call it. */
public final class Frames {
    /** Has this node's group commit a block, and gives its stamp, or -1. */
    public interface Barrier {
        void pass(long deadlineAt, LongConsumer done);
    }

    private record View(long frame, long atMicros, boolean prompt) {}

    private record Waiting(Choice choice, long untilMicros, Consumer<Verdict> done) {}

    private final Node node;
    private final Horizon horizon;
    private final Barrier barrier;
    private final List<Waiting> waiting = new ArrayList<>();
    private volatile View view = new View(-1, 0, false);

    public Frames(Node node, Horizon horizon, Barrier barrier) {
        this.node = node;
        this.horizon = horizon;
        this.barrier = barrier;
    }

    /** Any thread: begins the choice for a read that has just arrived, with its token's frame or 0. */
    public Choice choose(long token, boolean fresh) {
        return new Choice(this, token, fresh);
    }

    /** Any thread: whether a read is likely to get a frame here without a long wait. If not, relay it. */
    public boolean isPrompt() {
        return view.prompt() && recent(0) >= 0;
    }

    /** Any thread: the frame that a read with no token would get now. Versions for older ones serve only slow reads. */
    public long stable() {
        return view.frame();
    }

    /** The replica's thread: takes a choice that must {@link Verdict#WAIT}, and gives it back with another verdict. */
    public void await(Choice choice, long untilMicros, Consumer<Verdict> done) {
        node.clock().hearToken(choice.token);
        if (!choice.fresh) {
            waiting.add(new Waiting(choice, untilMicros, done));
            return;
        }
        barrier.pass(untilMicros, stamp -> {
            choice.frame = Math.max(stamp, choice.token);
            done.accept(stamp < 0 ? Verdict.REFUSE : Verdict.RUN);
        });
    }

    /** The replica's thread: this node's store has a group's changes through a stamp. Frames will not outrun that. */
    public void followed(int group, long stamp) {}

    /** The replica's thread: this node no longer follows a group. */
    public void unfollowed(int group) {}

    public void turn() {
        view = new View(horizon.frame(0), node.now(), horizon.isInTouch());
        List<Waiting> due = new ArrayList<>(waiting);
        waiting.clear();
        for (Waiting read : due) {
            if (read.choice().begin() == Verdict.RUN) {
                read.done().accept(Verdict.RUN);
            } else if (node.timers().isDue(read.untilMicros())) {
                read.done().accept(Verdict.REFUSE);
            } else {
                waiting.add(read);
            }
        }
    }

    long recent(long token) {
        View seen = view;
        boolean recent = seen.frame() >= 0 && node.host().monotonicMicros() - seen.atMicros() < 200_000;
        return recent ? Math.max(token, seen.frame()) : -1;
    }
}
