package dev.stillframe.simulator.run;

/**
 * The regulars that some seeds add to their other clients.
 *
 * @param visitGapMicros the mean time between their reads
 * @param changeGapMicros the mean time between changes to the cells that they read
 */
public record Habit(long visitGapMicros, long changeGapMicros) {
    static Habit draw(Dice dice) {
        return new Habit(dice.duration(10, 60), dice.duration(100, 800));
    }

    @Override
    public String toString() {
        return "familiar reads every %d ms, of cells that change every %d ms"
                .formatted(visitGapMicros / 1000, changeGapMicros / 1000);
    }
}
