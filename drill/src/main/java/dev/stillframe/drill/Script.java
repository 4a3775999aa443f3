package dev.stillframe.drill;

import dev.stillframe.core.base.cluster.NodeSets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Which scenarios a drill plays, and where. */
public abstract class Script {
    private Script() {}

    abstract void play(Stage stage, Random random);

    /** One after another, each in a random group. */
    public static Script of(List<Scenario> scenarios) {
        return new Script() {
            @Override
            void play(Stage stage, Random random) {
                Time.pass(Act.SPELL);
                List<Integer> groups = stage.config.topology().groupNumbers();
                for (Scenario scenario : scenarios) {
                    scenario.play(new Act(stage, groups.get(random.nextInt(groups.size())), random));
                }
            }
        };
    }

    /** Rounds of random scenarios, in several groups at once, until the time is up. */
    public static Script random(Duration length) {
        return new Script() {
            @Override
            void play(Stage stage, Random random) {
                long endMicros = Time.nowMicros() + length.toMillis() * 1000;
                Time.pass(Act.SPELL);
                while (Time.nowMicros() < endMicros) {
                    SideBySide.run(drawRound(stage, random), Runnable::run);
                }
            }
        };
    }

    private static List<Runnable> drawRound(Stage stage, Random random) {
        List<List<Integer>> sets = new NodeSets(stage.config.topology()).sets();
        int first = random.nextInt(sets.size());
        List<Runnable> round = new ArrayList<>();
        for (int struck = 0, most = 1 + random.nextInt(sets.size()); struck < most; struck++) {
            // Groups that share nodes share their faults, so only one of them is aimed at.
            List<Integer> groups = sets.get((first + struck) % sets.size());
            Scenario scenario = Scenario.values()[random.nextInt(Scenario.values().length)];
            Act act = new Act(stage, groups.get(scenario.ordinal() % groups.size()), new Random(random.nextLong()));
            if (scenario.reach() == Scenario.Reach.CLUSTER) {
                return List.of(() -> scenario.play(act));
            }
            round.add(() -> scenario.play(act));
        }
        return round;
    }
}
