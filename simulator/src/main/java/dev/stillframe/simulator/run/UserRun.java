package dev.stillframe.simulator.run;

import dev.stillframe.core.app.ApplicationJar;
import dev.stillframe.history.check.Violation;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import dev.stillframe.simulator.diaries.Diaries;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The second cluster of some seeds, which {@link Diarists} call through faults, moves and reshardings. */
final class UserRun {
    static final int ONE_SEED_IN = 16;
    static final int FIRST_SEED = 4;

    private static final byte[] JAR = ApplicationJar.of(Diaries.class);
    private static final int MOST_NODES = 10;

    private UserRun() {}

    static List<Violation> of(long seed, Coverage coverage, @Nullable Consumer<String> trace) {
        if (seed % ONE_SEED_IN != FIRST_SEED) {
            return List.of();
        }
        Dice dice = new Dice(new SplittableRandom(~seed));
        Plan plan = Plan.draw(dice.split());
        while (plan.topology().nodeNumbers().size() > MOST_NODES) {
            plan = Plan.draw(dice.split());
        }
        var cluster = new SimulatedCluster(
                plan.topology(), plan.limits(), plan.heapBytes(), dice.random().nextLong());
        if (trace != null) {
            trace.accept("A second cluster has end users: " + plan);
            cluster.trace().follow(trace);
        }
        return play(cluster, plan, coverage, dice);
    }

    private static List<Violation> play(SimulatedCluster cluster, Plan plan, Coverage coverage, Dice dice) {
        cluster.machines().forEach(Machine::start);
        cluster.awaitReady();
        List.of(ProbeJars.FIRST, JAR).forEach(jar -> cluster.deploy(jar, 1));
        var health = new Health(cluster);
        var nemesis = new Nemesis(cluster, plan, health, new Coverage(), dice.split());
        var shuffler = new ShardShuffler(cluster, "diary", 2, coverage, dice.split(), dice.duration(100, 2000));
        var diarists = new Diarists(cluster, coverage, dice.split());
        nemesis.start();
        shuffler.start(nemesis.operator());
        diarists.start();
        cluster.timeline().runFor(plan.stormMicros());
        diarists.stop();
        shuffler.stop();
        nemesis.stop();

        cluster.await("the last change to finish", nemesis::hasFinished);
        cluster.await("every replica to recover", health::isWhollyCalm);
        shuffler.awaitEnd();
        return diarists.audit();
    }
}
