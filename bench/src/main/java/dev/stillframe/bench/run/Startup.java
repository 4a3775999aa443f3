package dev.stillframe.bench.run;

import dev.stillframe.bench.load.Share;
import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.NodeStatus;
import dev.stillframe.core.base.cluster.Topology;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/** Waits for a cluster that is still starting, for as long as it makes headway. */
record Startup(AdminClient admin, ClusterConfig config, PrintWriter progress) {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final Duration INTERVAL = Duration.ofMillis(500);
    private static final int SIDE_BY_SIDE = 32;

    /**
     * Each of a generator's groups must get a ready replica. A reader that is up is waited for too, but a run may be
     * meant to do without one.
     */
    void await(Share generator) {
        Topology topology = config.topology();
        List<Integer> unready = awaitAll(
                "groups",
                topology.groupNumbers().stream().filter(generator::owns).toList(),
                this::hasReadyReplica);
        if (!unready.isEmpty()) {
            throw new ClusterException(
                    "no replica of %s has become ready in %d s. Is the cluster running? `stillframe status` says what is wrong"
                            .formatted(Topology.groupName(unready.getFirst()), PATIENCE.toSeconds()));
        }
        awaitAll("readers", topology.readers(), reader -> {
            NodeStatus status = admin.status(reader);
            return status.isReady() || status.isDown();
        });
    }

    private boolean hasReadyReplica(int group) {
        return config.membersOf(group).stream().map(Member::node).anyMatch(admin::isReady);
    }

    /** Returns those that it gave up on. */
    private List<Integer> awaitAll(String what, List<Integer> all, Predicate<Integer> isReady) {
        List<Integer> left = without(all, isReady);
        int told = 0;
        for (long movedAt = System.nanoTime(); !left.isEmpty() && System.nanoTime() - movedAt < PATIENCE.toNanos(); ) {
            if (left.size() != told) {
                told = left.size();
                movedAt = System.nanoTime();
                progress.printf("waiting for %d of %d %s to be ready%n", told, all.size(), what);
            }
            LockSupport.parkNanos(INTERVAL.toNanos());
            left = without(left, isReady);
        }
        return left;
    }

    private static List<Integer> without(List<Integer> all, Predicate<Integer> isReady) {
        return all.stream()
                .gather(Gatherers.mapConcurrent(
                        SIDE_BY_SIDE, (Integer number) -> isReady.test(number) ? List.<Integer>of() : List.of(number)))
                .flatMap(List::stream)
                .toList();
    }
}
