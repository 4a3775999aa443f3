package dev.stillframe.simulator.run;

import dev.stillframe.core.replica.Status;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.simulator.Consenter;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import dev.stillframe.simulator.market.Deed;
import dev.stillframe.simulator.market.Deed.Found;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes groups of three back in time. One replica falls behind, another loses its disk, and the leader is cut off. The operator then forces an
 * election, and changes the items that share a unique key. The old leader returns with all that it remembers, or with an empty disk.
 */
final class LostMajorities {
    private static final long POLL_MICROS = 200_000;

    private static final long GLANCE_MICROS = 4_000;
    private static final long LOOK_MICROS = 1_000_000;

    /** More than a log keeps if its checkpoints are frequent. */
    private static final int PASSED_HEIGHTS = 200;

    private final MarketScene scene;
    private final SimulatedCluster cluster;
    private final MarketTraders traders;
    private final Dice dice;
    private boolean busy;

    /** One that has returned with its memory. */
    private @Nullable Machine oldLeader;

    LostMajorities(MarketScene scene, MarketTraders traders, Dice dice) {
        this.scene = scene;
        this.cluster = scene.cluster;
        this.traders = traders;
        this.dice = dice;
    }

    boolean isOver() {
        return !busy;
    }

    /** Restarts its successors until the old leader leads again, or a few times. */
    void reinstateOldLeader(Health health) {
        for (int tries = 0;
                tries < 3
                        && oldLeader != null
                        && !cluster.awaitLeader(oldLeader.group()).equals(oldLeader);
                tries++) {
            cluster.awaitLeader(oldLeader.group()).drain();
            cluster.timeline().runFor(LOOK_MICROS);
            cluster.await("a restarted leader to recover", health::isWhollyCalm);
        }
    }

    /** A sudden loss leaves the survivor no time to fall behind. */
    void strike(boolean sudden) {
        busy = true;
        int group = dice.pick(cluster.topology().groupNumbers());
        if (isWhole(group)) {
            strike(group, sudden);
        } else {
            scene.after(POLL_MICROS, () -> strike(sudden));
        }
    }

    /** Runs until this part of a group's status changes before that of a group which has lent rows, and strikes there. At the end it strikes anywhere. */
    void strikeAtAStep(Function<Status, ?> part, long endMicros) {
        Map<Integer, Object> seen = new HashMap<>();
        while (cluster.timeline().nowMicros() < endMicros) {
            for (int group : cluster.topology().groupNumbers()) {
                Object now = statusOf(group).map(part).orElse(null);
                Object before = now == null ? null : seen.put(group, now);
                if (before != null && !before.equals(now) && aLenderLacks(part, now) && isWhole(group)) {
                    scene.coverage.add("losses_at_a_step", 1);
                    strike(group, true);
                    return;
                }
            }
            cluster.timeline().runFor(GLANCE_MICROS);
        }
        strike(true);
    }

    private Optional<Status> statusOf(int group) {
        return cluster.leader(group)
                .filter(scene::isPresent)
                .map(leader -> leader.replica().status());
    }

    private boolean aLenderLacks(Function<Status, ?> part, @Nullable Object step) {
        return cluster.topology().groupNumbers().stream()
                .flatMap(group -> statusOf(group).stream())
                .filter(status -> !part.apply(status).equals(step))
                .anyMatch(status -> status.gauges().getOrDefault("loans", 0L) > 0);
    }

    private boolean isWhole(int group) {
        return cluster.leader(group).isPresent()
                && replicasBeside(cluster.group(group))
                        .allMatch(each -> each.isRunning() && each.replica().isReady());
    }

    private void strike(int group, boolean sudden) {
        busy = true;
        Machine leader = cluster.leader(group).orElseThrow();
        List<Machine> others = dice.some(
                cluster.group(group).stream()
                        .filter(each -> !each.equals(leader))
                        .toList(),
                2);
        Machine survivor = others.getFirst();
        scene.truth.losing(replicasBeside(List.of(survivor))
                .mapToLong(each -> each.replica().status().stamp())
                .min()
                .orElseThrow());
        LinkFault behind = isolate(survivor);
        scene.after(sudden ? 0 : dice.chance(0.3) ? dice.duration(10, 500) : dice.duration(2_000, 4_000), () -> {
            scene.note(() -> "only " + survivor.name() + " survives");
            scene.coverage.add("elections_forced", 1);
            LinkFault away = isolate(leader);
            long lostHeight = sudden || !leader.isUp() || dice.chance(0.2)
                    ? 0
                    : leader.replica().status().height();
            empty(others.getLast());
            // No batch of the lost history is still on its way by then.
            scene.after(POLL_MICROS, () -> {
                cluster.network().remove(behind);
                scene.forceElectionsWithout(leader.housemates());
                forceWhileNeeded(survivor);
                takeCensus(() -> whenPassed(leader.group(), lostHeight, () -> bringBack(leader, away)));
            });
        });
    }

    /** Each try begins the campaign anew. Another fault may take the new leader too, while the old one is away. */
    private void forceWhileNeeded(Machine survivor) {
        if (scene.truth.isInDoubt(Long.MAX_VALUE)) {
            replicasBeside(List.of(survivor))
                    .filter(each -> each.isRunning()
                            && cluster.leader(each.group())
                                    .filter(scene::isPresent)
                                    .isEmpty())
                    .forEach(each -> each.replica().forceElection());
            // A crash may come between the election and the block that records the consent.
            Consenter.lookOnce(cluster, Consenter.Wait.DISKS);
            scene.after(LOOK_MICROS, () -> forceWhileNeeded(survivor));
        }
    }

    private boolean hasRejoined(int group) {
        return statusOf(group)
                .filter(status -> status.ready() && status.gauges().getOrDefault("apart", 1L) == 0)
                .isPresent();
    }

    private void takeCensus(Runnable then) {
        if (!cluster.topology().groupNumbers().stream().allMatch(this::hasRejoined)) {
            scene.after(POLL_MICROS, () -> takeCensus(then));
            return;
        }
        scene.send(dice, MarketOnlookers.CENSUS, response -> {
            if (response instanceof Answer answer) {
                List<Found> items =
                        JsonCalls.resultOf(answer, Deed.class).seen().getFirst().found();
                scene.note(() -> "the operator finds " + items.size() + " items at " + JsonCalls.frameOf(answer));
                scene.truth.survived(items, JsonCalls.frameOf(answer));
                scene.counted(answer);
                MarketOnlookers.sharingCodes(items).forEach(item -> traders.clearCode(item.place()));
                scene.after(dice.duration(100, 2_000), then);
            } else {
                scene.after(POLL_MICROS, () -> takeCensus(then));
            }
        });
    }

    /** An old leader keeps its memory only if it is sent a state, so the new history's log must first have left its heights behind. A group with no leader needs it at once. */
    private void whenPassed(int group, long height, Runnable then) {
        if (height == 0
                || statusOf(group)
                        .filter(status -> status.height() < height + PASSED_HEIGHTS)
                        .isEmpty()) {
            then.run();
        } else {
            scene.after(POLL_MICROS, () -> whenPassed(group, height, then));
        }
    }

    private void bringBack(Machine leader, LinkFault away) {
        if (dice.chance(0.3)) {
            empty(leader);
        } else {
            oldLeader = leader;
        }
        cluster.network().remove(away);
        scene.welcomeBack();
        busy = false;
        emptyIfTold(leader);
    }

    private void emptyIfTold(Machine returned) {
        if (replicasBeside(List.of(returned))
                .filter(Machine::isRunning)
                .flatMap(each -> each.replica().status().warnings().stream())
                .anyMatch(warning -> warning.contains("move its data folder away"))) {
            scene.coverage.add("old_leaders_emptied", 1);
            empty(returned);
            oldLeader = null;
        } else {
            scene.after(LOOK_MICROS, () -> emptyIfTold(returned));
        }
    }

    private LinkFault isolate(Machine machine) {
        return cluster.isolate(node -> machine.housemates().contains(cluster.machine(node)));
    }

    private static void empty(Machine machine) {
        machine.cutPower();
        machine.housemates().forEach(each -> each.drive().insert(new MemoryDisk()));
        machine.start();
    }

    private static Stream<Machine> replicasBeside(List<Machine> machines) {
        return machines.stream()
                .flatMap(each -> each.housemates().stream())
                .filter(each -> each.settings().hasGroup());
    }
}
