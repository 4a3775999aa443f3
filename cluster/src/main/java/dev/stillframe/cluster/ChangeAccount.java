package dev.stillframe.cluster;

import dev.stillframe.core.across.change.Wait;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Transition;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** Tells an operator what the controller does and waits for, and gives up once it has waited too long for one thing. */
final class ChangeAccount {
    /** The controller looks five times a second, so even what is true takes a moment to be seen. */
    private static final Duration LEAST_PATIENCE = Duration.ofSeconds(1);

    /** For what ends by itself. */
    private static final Duration PASSING_PATIENCE = Duration.ofMinutes(1);

    private final Watch watch;
    private final Set<String> toldOf = new HashSet<>();
    private Topology told;
    private Wait waiting = Wait.NEXT_STEP;
    private long sinceNanos = System.nanoTime();
    private long reportedNanos = sinceNanos;

    ChangeAccount(Watch watch, ClusterConfig file) {
        this.watch = watch;
        this.told = file.topology();
    }

    /** Says what is new in the file. */
    void tell(ClusterFolder folder) {
        ClusterConfig file = folder.config();
        Topology now = file.topology();
        if (now.voting() != told.voting()) {
            watch.progress().accept(now.voting() + " replicas of each group vote from now on");
        }
        List<Integer> added = new Transition(told, now).newProcesses();
        if (now.epoch() != told.epoch()) {
            sinceNanos = System.nanoTime();
        }
        told = now;
        List<Member> fresh = Stream.concat(added.stream(), file.changes().moving().stream())
                .filter(node -> !now.isHeld(node))
                .map(file::member)
                .filter(member -> toldOf.add(member.id()))
                .toList();
        if (!fresh.isEmpty()) {
            boolean here =
                    fresh.stream().allMatch(member -> folder.node(member.node()).isAtHand());
            watch.progress()
                    .accept(
                            "new: "
                                    + Wait.some(fresh.stream()
                                            .map(member -> member.id() + " on " + member.host())
                                            .toList())
                                    + (here
                                            ? ". `stillframe dev` starts them itself. Otherwise copy each one's folder to its host, and run `stillframe node` there"
                                            : ". Their folders are where the change was begun. If those are lost, undo it from here"));
        }
    }

    /** @throws ClusterException once it has waited for this for too long */
    void waitFor(Wait wait) {
        long nowNanos = System.nanoTime();
        if (!wait.what().equals(waiting.what())) {
            sinceNanos = nowNanos;
            reportedNanos = nowNanos;
            if (wait.what().equals(Wait.NODES_TO_STOP)) {
                watch.progress().accept("stopping " + Wait.some(wait.on()));
            }
        }
        waiting = wait;
        if (nowNanos - sinceNanos
                        > watch.atLeast(wait.passing() ? PASSING_PATIENCE : LEAST_PATIENCE)
                                .patience()
                                .toNanos()
                || Thread.currentThread().isInterrupted()) {
            throw new ClusterException(
                    "gave up waiting for " + wait + ". The cluster keeps the wish, and `stillframe status` says what is"
                            + " wrong. Run this command again to follow it");
        }
        if (nowNanos - reportedNanos >= Watch.REPORT_NANOS) {
            reportedNanos = nowNanos;
            watch.progress().accept("waiting for " + wait);
        }
    }

    void pause() {
        LockSupport.parkNanos(Watch.POLL_NANOS);
    }
}
