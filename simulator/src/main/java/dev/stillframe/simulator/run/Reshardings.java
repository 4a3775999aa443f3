package dev.stillframe.simulator.run;

import dev.stillframe.core.app.ApplicationJar;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.history.check.Violation;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import dev.stillframe.simulator.tallies.Tallies;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * In some runs, an operator who splits, merges and moves the shards of a service that {@link TallyKeepers} use, and changes the
 * cluster's shape meanwhile. Unlike the commands, it waits for nothing.
 */
final class Reshardings {
    private static final byte[] JAR = ApplicationJar.of(Tallies.class);
    private static final double SHARE_OF_RUNS = 0.25;
    private static final int MOST_SHARDS = 8;

    private final SimulatedCluster cluster;
    private final Coverage coverage;
    private final Dice dice;
    private final TallyKeepers keepers;
    private final boolean drawn;
    private final long gapMicros;
    private long generation;
    private int shardCount = 2;
    private boolean stopped;

    /** Its dice are its own, so the runs without it do not depend on it. */
    Reshardings(SimulatedCluster cluster, Coverage coverage, long seed, Consumer<Violation> violations) {
        this.cluster = cluster;
        this.coverage = coverage;
        this.dice = new Dice(new SplittableRandom(~seed)).split();
        this.drawn = dice.chance(SHARE_OF_RUNS);
        this.gapMicros = dice.duration(30, 300);
        this.keepers = new TallyKeepers(cluster, coverage, dice.split(), violations);
    }

    void deploy() {
        if (drawn) {
            cluster.deploy(JAR, 1);
        }
    }

    void start(Operator operator) {
        if (drawn) {
            keepers.start();
            actLater(operator, dice.chance(0.5) ? 0.1 : 0);
        }
    }

    void stop() {
        stopped = true;
        keepers.stop();
    }

    void audit() {
        if (drawn) {
            cluster.await(
                    "every resharding to end",
                    () -> cluster.topology().groupNumbers().stream()
                            .allMatch(group -> cluster.leader(group)
                                    .filter(leader -> leader.replica().status().warnings().stream()
                                            .noneMatch(warning -> warning.contains("tally")))
                                    .isPresent()));
            keepers.audit();
        }
    }

    private void actLater(Operator operator, double shapeChance) {
        cluster.timeline().after((long) (dice.random().nextDouble(2) * gapMicros), () -> {
            if (stopped) {
                return;
            }
            Machine by = dice.pick(cluster.machines());
            if (dice.chance(shapeChance)) {
                dice.pick(List.<Runnable>of(operator::changeGroups, operator::changeGroups, operator::resize))
                        .run();
            } else if (by.isRunning()) {
                act(by, Objects.requireNonNullElse(by.replica().catalog().service("tally"), List.of()));
            }
            actLater(operator, shapeChance);
        });
    }

    /** It goes by one node's idea of the shards, which may be stale. */
    private void act(Machine by, List<Shard> shards) {
        if (shards.isEmpty()) {
            return;
        }
        noteOutcome(by, shards.size());
        if (dice.chance(0.25)) {
            Shard shard = dice.pick(shards);
            ask(
                    by,
                    shard.group(),
                    new Command.MoveShard(
                            shard.name(), dice.pick(cluster.topology().groupNumbers())));
            return;
        }
        int now = shards.size();
        int wanted = dice.pick(IntStream.rangeClosed(1, MOST_SHARDS)
                .filter(count -> count != now && Math.max(count, now) % Math.min(count, now) == 0)
                .boxed()
                .toList());
        List<Shard> apart = shards.stream()
                .filter(shard ->
                        shard.group() != shards.get(shard.index() % wanted).group())
                .toList();
        apart.forEach(shard -> ask(
                by,
                shard.group(),
                new Command.MoveShard(
                        shard.name(), shards.get(shard.index() % wanted).group())));
        ask(by, shards.getFirst().group(), new Command.ReshardService("tally", wanted));
    }

    private void noteOutcome(Machine by, int shards) {
        long seen = by.replica().catalog().homes().generationOf("tally");
        if (seen > generation) {
            coverage.add(shards > shardCount ? "splits" : "merges", 1);
            generation = seen;
            shardCount = shards;
        }
    }

    private void ask(Machine by, int group, Command command) {
        cluster.trace().note(() -> "the operator asks for " + command);
        cluster.administer(by.node(), group, command, _ -> {});
    }
}
