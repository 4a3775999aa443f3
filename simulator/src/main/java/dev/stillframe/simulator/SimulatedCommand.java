package dev.stillframe.simulator;

import dev.stillframe.core.across.change.Change;
import dev.stillframe.core.across.change.Enrolment;
import dev.stillframe.core.across.change.Goal;
import dev.stillframe.core.across.change.Progress;
import dev.stillframe.core.across.change.Wait;
import dev.stillframe.core.across.change.Wish;
import dev.stillframe.core.base.cluster.Epoch;
import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Transition;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.updates.submit.Command;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A command that changes the cluster's nodes. It states a wish through any node, watches, and brings machines when the controller
 * asks for them. It starts none: an {@link Observer} hears of them.
 */
public final class SimulatedCommand {
    private static final long POLL_MICROS = 100_000;

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final Goal goal;
    private final String name;
    private Wish wish;
    private boolean taken;
    private boolean over;
    private @Nullable String refusal;
    private Wait waiting = Wait.NEXT_STEP;

    /** Begins at once. Groups on new nodes start with what {@link SimulatedCluster#foundGroupsFrom} has noted. */
    public SimulatedCommand(SimulatedCluster cluster, String name, Goal goal, RandomGenerator random) {
        this.cluster = cluster;
        this.name = name;
        this.goal = goal;
        this.random = random;
        this.wish = wishFrom(cluster.topology());
        state();
    }

    /** Whether the cluster has said that it has the wish. */
    public boolean isTaken() {
        return taken;
    }

    public boolean isOver() {
        return over;
    }

    /** Null unless it has failed. */
    public @Nullable String refusal() {
        return refusal;
    }

    /** What the controller last said. */
    public Wait waiting() {
        return waiting;
    }

    /** Ends it, as a signal would. */
    public void kill() {
        over = true;
    }

    private Wish wishFrom(Topology now) {
        Topology next = goal.next(now);
        List<byte[]> keys = next == null
                ? List.of()
                : new Transition(now, next)
                        .newProcesses().stream().map(SimulatedDirectory::keyOf).toList();
        Signers known = cluster.machines().stream().map(Machine::signers).reduce(Signers.NONE, Signers::and);
        return new Wish(random.nextLong(), name, goal, now, known, new Enrolment(now.epoch() + 1, keys, new byte[0]));
    }

    private void state() {
        List<Machine> machines = cluster.machines();
        int through = machines.get(random.nextInt(machines.size())).node();
        cluster.administer(through, Change.groupOf(wish.from()), new Command.MakeWish(wish), response -> {
            if (response instanceof Answer) {
                taken = true;
                later(this::watch);
            } else if (response instanceof Failure failure
                    && (failure.code() == Code.CONFLICT || failure.code() == Code.BAD_REQUEST)) {
                end(failure.message());
            } else {
                later(this::state);
            }
        });
    }

    private void watch() {
        Progress progress = cluster.leader(Change.groupOf(cluster.topology()))
                .map(leader -> leader.replica().progress(true))
                .orElse(null);
        if (progress == null) {
            later(this::watch);
            return;
        }
        waiting = progress.waiting();
        Epoch ahead = progress.awaitingNodes();
        if (ahead != null
                && !new Transition(progress.now(), ahead.topology())
                        .awaitedProcesses()
                        .isEmpty()) {
            cluster.reach(ahead.topology());
        }
        switch (progress.fateOf(wish)) {
            case Progress.Fate.Fulfilled _ -> end(null);
            case Progress.Fate.Failed(String reason) -> end(reason);
            case Progress.Fate.UnderWay _
            when waiting.equals(Wait.NEW_MACHINES) -> {
                wish = wishFrom(progress.now());
                state();
            }
            case Progress.Fate.UnderWay _ -> later(this::watch);
            case Progress.Fate.Unknown _ -> later(this::state);
        }
    }

    private void end(@Nullable String failure) {
        if (!over) {
            refusal = failure;
            over = true;
        }
    }

    private void later(Runnable action) {
        cluster.timeline().after(POLL_MICROS, () -> {
            if (!over) {
                action.run();
            }
        });
    }
}
