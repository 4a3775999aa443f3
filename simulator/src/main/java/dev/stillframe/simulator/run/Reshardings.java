package dev.stillframe.simulator.run;

import dev.stillframe.core.app.ApplicationJar;
import dev.stillframe.history.check.Violation;
import dev.stillframe.simulator.SimulatedCluster;
import dev.stillframe.simulator.tallies.Tallies;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** In some runs, a {@link ShardShuffler} works on a service that {@link TallyKeepers} and {@link Backfillers} use. */
final class Reshardings {
    private static final byte[] JAR = ApplicationJar.of(Tallies.class);
    private static final double SHARE_OF_RUNS = 0.25;

    private final SimulatedCluster cluster;
    private final ShardShuffler shuffler;
    private final TallyKeepers keepers;
    private final Backfillers backfillers;
    private final boolean drawn;

    /** Its dice are its own, so the runs without it do not depend on it. */
    Reshardings(SimulatedCluster cluster, Coverage coverage, long seed, Consumer<Violation> violations) {
        Dice dice = new Dice(new SplittableRandom(~seed)).split();
        this.cluster = cluster;
        this.drawn = dice.chance(SHARE_OF_RUNS);
        this.shuffler = new ShardShuffler(cluster, "tally", 2, coverage, dice, dice.duration(30, 300));
        this.keepers = new TallyKeepers(cluster, coverage, dice.split(), violations);
        this.backfillers =
                new Backfillers(cluster, coverage, new Dice(new SplittableRandom(Long.reverseBytes(seed))), violations);
    }

    void deploy() {
        if (drawn) {
            cluster.deploy(JAR, 1);
            backfillers.deal();
        }
    }

    void start(Operator operator) {
        if (drawn) {
            keepers.start();
            backfillers.start();
            shuffler.start(operator);
        }
    }

    Optional<TallyKeepers> keepers() {
        return drawn ? Optional.of(keepers) : Optional.empty();
    }

    void stop() {
        shuffler.stop();
        keepers.stop();
        backfillers.stop();
    }

    void audit() {
        if (drawn) {
            shuffler.awaitEnd();
            keepers.audit();
            backfillers.audit();
        }
    }
}
