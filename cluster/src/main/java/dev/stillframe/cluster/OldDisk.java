package dev.stillframe.cluster;

import dev.stillframe.core.across.change.Eviction;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.runtime.metrics.Gauge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/**
 * Makes sure that a machine which is to be replaced holds no copy that an acknowledged update needs. It may only be out of the
 * operator's reach, and go on committing with one sibling. So each of its groups first certifies an {@link Eviction}.
 *
 * @param running the topology that the nodes have
 */
record OldDisk(AdminClient admin, ClusterConfig config, Topology running, Member old) {
    /** For the election that follows a leader's loss, and a follower that is a little behind. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** @param consent whether to go on without the groups that cannot */
    void evict(boolean consent) {
        // Where every voter has every update, or there is no such record yet, there is nothing to do.
        if (running.majority() == running.voting() || config.changes().version() < Version.SEVEN) {
            return;
        }
        List<Integer> seats = new ArrayList<>(running.replicasOn(old.node()));
        seats.removeIf(seat -> running.replicaOf(seat) >= running.voting());
        // A record outlives a command that is refused, so none is stored while any group could not do without the disk.
        awaitEach(new ArrayList<>(seats), seat -> isSpared(seat, false), consent);
        awaitEach(seats, seat -> isSpared(seat, true), consent);
    }

    private void awaitEach(List<Integer> seats, Predicate<Integer> done, boolean consent) {
        seats.removeIf(done);
        long endNanos = System.nanoTime() + PATIENCE.toNanos();
        while (!seats.isEmpty() && !consent) {
            if (System.nanoTime() - endNanos > 0 || Thread.currentThread().isInterrupted()) {
                throw new ClusterException("without the disk of " + old.id()
                        + ", too few replicas are known to have the latest updates of "
                        + Watch.some(seats.stream()
                                .map(seat -> Topology.groupName(running.groupOf(seat)))
                                .toList())
                        + ". Let the other replicas catch up, starting " + old.id() + " if they need it, and try again."
                        + " If its disk is gone for good, use --force");
            }
            LockSupport.parkNanos(Watch.POLL_NANOS);
            seats.removeIf(done);
        }
    }

    /** One try. A group that stands still acknowledges nothing more, so it is enough that a majority has all its updates. */
    private boolean isSpared(int seat, boolean recording) {
        int group = running.groupOf(seat);
        List<NodeStatus> others = admin
                .survey(running.votersOf(group).stream()
                        .filter(voter -> voter != seat)
                        .map(config.everyMember()::get)
                        .toList())
                .stream()
                .filter(voter -> !voter.isDown())
                .toList();
        List<NodeStatus> serving = others.stream()
                .filter(voter -> voter.isLeader() || voter.isReady())
                .toList();
        if (serving.isEmpty()) {
            long lastUpdate = others.stream()
                    .mapToLong(voter -> voter.gauge(Gauge.LAST_UPDATE_HEIGHT, Long.MAX_VALUE))
                    .max()
                    .orElse(Long.MAX_VALUE);
            return others.stream()
                            .filter(voter -> voter.gauge(Gauge.LAST_LOGGED_HEIGHT, -1) >= lastUpdate)
                            .count()
                    >= running.majority();
        }
        // With fewer, the record would stop a group that needs the old machine.
        var eviction = new Eviction(
                running.replicaOf(seat),
                running.epoch(),
                config.everyMember().get(seat).generation());
        return serving.size() >= running.majority()
                && (!recording
                        || AdminClient.succeeds(
                                () -> admin.evict(serving.getFirst().member().node(), group, eviction)));
    }
}
