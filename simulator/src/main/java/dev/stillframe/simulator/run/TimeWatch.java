package dev.stillframe.simulator.run;

import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.history.check.Rule;
import dev.stillframe.history.check.Violation;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.Observer;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Checks the time that services see, by which timers fire too. It is never ahead in a group where only a minority's wall
 * clocks have been wrong, and it comes right in every group once all clocks are.
 */
final class TimeWatch implements Observer {
    /** The most that the nemesis adds to a whole group's monotonic clocks between two polls, and a slow link's round trip. */
    private static final long AHEAD_MICROS = 1_500_000;
    /** An error that is left alone, and the age of an idle group's last block. */
    private static final long SETTLED_MICROS = 750_000;

    private record Seen(long timeMicros, long blocks) {}

    private final SimulatedCluster cluster;
    private final Consumer<Violation> violations;
    private final Set<Integer> misled = new HashSet<>();
    private final Map<Integer, Seen> lastByNode = new HashMap<>();

    TimeWatch(SimulatedCluster cluster, Consumer<Violation> violations) {
        this.cluster = cluster;
        this.violations = violations;
        cluster.observe(this);
    }

    @Override
    public void turned(Machine machine) {
        if (!machine.replica().hasGroup() || misled.contains(machine.group())) {
            return;
        }
        int voting = machine.settings().topology().voting();
        long wrong = (voting == 1 ? cluster.machines() : cluster.group(machine.group()))
                .stream().filter(peer -> peer.clocks().isMisset()).count();
        long timeMicros = machine.replica().certifiedTimeMicros();
        long blocks = machine.replica().counters().get(Counter.BLOCKS_CERTIFIED);
        Seen last = lastByNode.put(machine.node(), new Seen(timeMicros, blocks));
        // An empty entry, such as a leader's first, runs nothing and adds a microsecond to the time that it inherited.
        boolean own = last != null
                && last.timeMicros() != 0
                && timeMicros - last.timeMicros() > Math.max(1, blocks - last.blocks());
        if (2 * wrong >= voting) {
            misled.add(machine.group());
        } else if (own && errorOf(machine) > AHEAD_MICROS) {
            misled.add(machine.group());
            violations.accept(new Violation(
                    Rule.RIGHT_TIME, machine.name() + " certified a time " + errorOf(machine) / 1000 + " ms ahead"));
        }
    }

    /** Sets every wall clock right, and waits for the groups to follow. */
    void finish() {
        cluster.machines().forEach(machine -> machine.clocks().misset(0));
        cluster.await(
                "every group's time to come right",
                () -> cluster.topology().groupNumbers().stream()
                        .allMatch(group -> cluster.leader(group)
                                .filter(leader -> Math.abs(errorOf(leader)) < SETTLED_MICROS)
                                .isPresent()));
    }

    private static long errorOf(Machine leader) {
        return leader.replica().certifiedTimeMicros() - leader.clocks().trueWallMicros();
    }
}
