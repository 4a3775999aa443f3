package dev.stillframe.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.history.check.Rule;
import dev.stillframe.history.check.Violation;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The check of P14, when a spare takes the place of a replica that is a block ahead of the other follower. */
class LostMachinesTest {
    private final Topology spared = NextEpoch.addSpares(new Topology(1, 3), 1);
    private final SimulatedCluster cluster =
            SimulatedCluster.start(new Topology(0, spared.foundingGroups(), 3, 3, spared.seats()), Limits.DEFAULTS, 1);
    private final Health health = new Health(cluster);
    private final Dice dice = new Dice(new SplittableRandom(1));
    private final LostMachines lost =
            new LostMachines(cluster, health, new DiskDamage(cluster, health, dice), new Coverage(), dice);
    private final Machine follower = cluster.machine(1);
    private final Machine old = cluster.machine(2);

    @Test
    void aFollowerThatLacksTheBlockIsNoCopy() {
        cluster.network().add(LinkFault.cut(Set.of(0), Set.of(1)));
        cluster.await("a block without the follower", this::isOldAhead);

        assertThat(handOver()).extracting(Violation::rule).containsExactly(Rule.REPAIRS_KEEP_COPIES);
    }

    @Test
    void oneThatHasOnlyYetToHearOfItsCommitIs() {
        cluster.network().add(LinkFault.lag(Set.of(0), Set.of(1), 20_000));
        assertThat(cluster.timeline().runUntil(() -> isOldAhead() && loggedBy(follower) == loggedBy(old), 5_000_000))
                .isTrue();

        assertThat(handOver()).isEmpty();
    }

    private boolean isOldAhead() {
        return old.replica().status().height() > follower.replica().status().height();
    }

    private static long loggedBy(Machine machine) {
        return machine.replica().status().gauges().getOrDefault("last_logged_stamp", 0L);
    }

    private List<Violation> handOver() {
        List<Violation> violations = new ArrayList<>();
        lost.reportTo(violations::add);
        Topology before = cluster.topology();
        lost.reached(
                before,
                cluster.begin(
                        NextEpoch.handOver(before, old.node(), before.spares().getFirst())));
        return violations;
    }
}
