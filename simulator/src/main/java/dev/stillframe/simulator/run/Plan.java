package dev.stillframe.simulator.run;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.ReaderChoice;
import dev.stillframe.core.base.cluster.Seat;
import dev.stillframe.core.base.cluster.Topology;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a seed decides before its run starts. Each seed has only some of the faults, because a few at a high rate reach
 * corners that all of them together would mask.
 *
 * @param victims faults aim at the groups below this number, which leaves the others to show their independence
 * @param faultGapMicros the mean time between faults
 * @param callGapMicros the mean time between calls
 * @param rush the crowd that comes as well, if one does
 * @param habit the regulars that come as well, if any do
 */
public record Plan(
        Topology topology,
        Limits limits,
        long heapBytes,
        List<Fault> faults,
        int victims,
        long stormMicros,
        long faultGapMicros,
        long callGapMicros,
        @Nullable Rush rush,
        @Nullable Habit habit) {

    static Plan draw(Dice dice) {
        int replicas = dice.oneOf(1, 2, 3, 3, 3, 3, 3, 3, 3, 3, 3, 4, 5, 5, 5, 7);
        Topology topology = new Topology(dice.between(1, replicas == 7 ? 2 : 4), replicas);
        Limits limits = Limits.DEFAULTS
                .with(Limit.CALL_DEPTH, dice.oneOf(3, 5, 16))
                .with(Limit.SUB_READS, dice.oneOf(12, 10_000))
                .with(Limit.STEPS, 3_000_000)
                .with(Limit.CROWDED_UPDATES, dice.oneOf(1, 120))
                .with(Limit.REPRODUCE_ALL_MS, dice.oneOf(0, 500, 60_000))
                .with(Limit.STALENESS_MS, dice.oneOf(1_000, 2_000))
                .with(Limit.SNAPSHOT_WINDOW_MS, dice.oneOf(400, 2_000, 10_000))
                .with(Limit.QUEUED_MESSAGES, dice.oneOf(3, 10_000, 10_000))
                .with(Limit.BLOCK_INTERVAL_MS, dice.oneOf(1, 5, 5, 5))
                .with(Limit.CHECKPOINT_BYTES, dice.oneOf(1 << 10, 8 << 10, 64 << 10, 32 << 20));
        // Only pages that a checkpoint has written can be evicted. Drawing no more keeps the other choices of each
        // seed.
        limits = limits.get(Limit.CHECKPOINT_BYTES) > 8 << 10
                ? limits
                : limits.with(Limit.PAGE_CACHE_KIB, limits.get(Limit.CHECKPOINT_BYTES) >> 10);
        if (replicas <= 3 && dice.chance(0.25)) {
            // More than 16 groups have several hubs.
            topology = dice.chance(0.1)
                    ? new Topology(dice.between(17, 20), 1)
                    : new Topology(dice.between(3, 7), replicas);
        }
        return new Plan(
                withReaders(topology, dice.split()),
                limits,
                dice.oneOf(4 << 20, 16 << 20),
                dice.some(Fault.GENERAL, dice.oneOf(1, 2, 3, 4, 6, 10, Fault.GENERAL.size())),
                dice.chance(0.4) ? 1 : topology.groupBound(),
                dice.duration(2_000, 7_000),
                dice.duration(100, 1_500),
                dice.duration(10, 80),
                dice.chance(0.3) ? Rush.draw(dice) : null,
                dice.chance(0.4) ? Habit.draw(dice) : null);
    }

    /** Few faults, most of them partial partitions, so that groups have time to settle under each. */
    static Plan drawPartitioned(Dice dice) {
        Topology voters = new Topology(dice.between(1, 2), dice.oneOf(3, 3, 3, 4, 5, 5, 7));
        Plan usual = draw(dice);
        return new Plan(
                withReaders(voters, dice.split()),
                usual.limits,
                usual.heapBytes,
                List.of(Fault.PARTIAL_PARTITION, Fault.PARTIAL_PARTITION, dice.pick(Fault.GENERAL)),
                1,
                dice.duration(7_000, 10_000),
                dice.duration(1_500, 2_500),
                dice.duration(15, 50),
                null,
                null);
    }

    /** Several groups whose era changes often, amid a few of the faults that bear on order. */
    static Plan drawChangingEras(Dice dice) {
        Topology voters = new Topology(dice.between(2, 4), dice.oneOf(1, 3, 3));
        Plan usual = draw(dice);
        List<Fault> others = List.of(
                Fault.MOVE,
                Fault.SUSPENSION,
                Fault.GROUP_PAIR_CUT,
                Fault.GROUP_ISOLATION,
                Fault.GROUP_CHANGE,
                Fault.CLOCKS_APART,
                Fault.RETURN_FROM_THE_PAST,
                Fault.BLACKOUT);
        // Any other fault would mask this one, and so would a crowd.
        boolean coarse = dice.chance(0.25);
        return new Plan(
                withReaders(voters, dice.split()),
                coarse ? usual.limits.with(Limit.CROWDED_UPDATES, 1_000_000) : usual.limits,
                usual.heapBytes,
                coarse
                        ? List.of(Fault.COARSE_TICKS)
                        : dice.some(others, dice.between(1, 3)).stream()
                                .flatMap(other -> Stream.of(Fault.LOST_TIMEKEEPERS, other))
                                .toList(),
                voters.groupBound(),
                dice.duration(3_000, 7_000),
                dice.duration(150, 1_500),
                dice.duration(10, 40),
                null,
                usual.habit);
    }

    /** So many groups that most nodes get only summaries of the others, under faults that end spells and lose bulletins. */
    static Plan drawManySections(Dice dice) {
        Topology voters = new Topology(dice.between(17, 22), dice.oneOf(1, 1, 1, 3));
        Plan eras = drawChangingEras(dice);
        return new Plan(
                withReaders(voters, dice.split()),
                eras.limits,
                eras.heapBytes,
                dice.chance(0.5) ? eras.faults : dice.some(Fault.GENERAL, dice.between(1, 4)),
                voters.groupBound(),
                dice.duration(5_000, 7_000),
                dice.duration(800, 2_500),
                eras.callGapMicros,
                null,
                eras.habit);
    }

    /** A long, busy storm in which replicas keep running wrong code. No other fault masks that, or cuts a deployment short. */
    static Plan drawDiverging(Dice dice) {
        Plan usual = draw(dice);
        return new Plan(
                withReaders(new Topology(3, 3), dice.split()),
                usual.limits,
                usual.heapBytes,
                List.of(Fault.DIVERGED_CODE),
                3,
                dice.duration(6_000, 7_000),
                dice.duration(100, 200),
                dice.duration(10, 20),
                null,
                null);
    }

    /** The same, with the replicas on one set of shared nodes or two, where they may also fail alone. */
    Plan onSharedNodes(Dice dice) {
        int sets = Math.min(dice.oneOf(1, 1, 2), topology.groupCount());
        return new Plan(
                topology.onSharedNodes(sets * topology.replicas()),
                limits,
                heapBytes,
                dice.chance(0.5)
                        ? faults
                        : Stream.concat(faults.stream(), Stream.of(Fault.BROKEN_INVARIANT))
                                .toList(),
                victims,
                stormMicros,
                faultGapMicros,
                callGapMicros,
                rush,
                habit);
    }

    /** The same, with further faults. */
    Plan with(Fault... more) {
        return new Plan(
                topology,
                limits,
                heapBytes,
                Stream.concat(faults.stream(), Stream.of(more)).toList(),
                victims,
                stormMicros,
                faultGapMicros,
                callGapMicros,
                rush,
                habit);
    }

    /** The same, with spares that soon take a silent node's place. */
    Plan withSpares(int count) {
        List<Seat> seats = NextEpoch.addSpares(topology, count).seats();
        return new Plan(
                        new Topology(0, topology.foundingGroups(), topology.replicas(), topology.voting(), seats),
                        limits.with(Limit.REPAIR_AFTER_MS, 1_000),
                        heapBytes,
                        faults,
                        victims,
                        stormMicros,
                        faultGapMicros,
                        callGapMicros,
                        rush,
                        habit)
                .with(Fault.LOST_MACHINE, Fault.LOST_MACHINE);
    }

    /** None at all, followers, nodes with no vote, or both. */
    static Topology withReaders(Topology voters, Dice dice) {
        return ReaderChoice.addFollowers(voters, dice.oneOf(0, 0, 1, 2, 2, 3), node -> node)
                .withReadersApart(dice.oneOf(0, 0, 0, 1, 1, 2));
    }

    @Override
    public String toString() {
        String changed = Arrays.stream(Limit.values())
                .filter(limit -> limits.get(limit) != limit.defaultValue())
                .map(limits::describe)
                .collect(Collectors.joining(", "));
        return "%d groups of %d in %d processes, and the readers %s, with %d MiB heaps, %s; for %d ms, every %d ms one of %s%s%s"
                .formatted(
                        topology.groupBound(),
                        topology.replicas(),
                        topology.processes().size(),
                        topology.readers().stream().map(topology::nodeName).toList(),
                        heapBytes >> 20,
                        changed,
                        stormMicros / 1000,
                        faultGapMicros / 1000,
                        faults,
                        rush == null ? "" : "; " + rush,
                        habit == null ? "" : "; " + habit);
    }
}
