package dev.stillframe.simulator.run;

import dev.stillframe.history.Call;
import dev.stillframe.history.probe.Argument;
import dev.stillframe.history.probe.Step;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Bursts of overlapping reads, so that nodes batch their fetches and fill their stores. Each burst
 * also changes a row that the reads want.
 */
final class Crowd {
    private static final List<String> KEYS =
            IntStream.range(0, 24).mapToObj(n -> "b" + n).toList();

    /** More than a saturated node will run at once. */
    private static final int FLOOD = 100;

    private final SimulatedCluster cluster;
    private final Rush rush;
    private final Recorder recorder;
    private final Dice dice;
    private final List<Machine> doors;

    /** By group, the one cell that the crowd uses. */
    private final List<String> cells;

    private int values;
    private boolean stopped;

    Crowd(SimulatedCluster cluster, Rush rush, Map<String, Integer> placement, Recorder recorder, Dice dice) {
        this.cluster = cluster;
        this.rush = rush;
        this.recorder = recorder;
        this.dice = dice;
        doors = dice.some(
                cluster.machines(), dice.oneOf(1, 2, 4, cluster.machines().size()));
        cells = IntStream.range(0, cluster.topology().groupBound())
                .mapToObj(group -> Arguments.ALL_CELLS.stream()
                        .filter(cell -> placement.getOrDefault(cell, -1) == group)
                        .findFirst()
                        .orElseThrow())
                .toList();
    }

    void start() {
        cluster.timeline().after((long) (dice.random().nextDouble(2) * rush.gapMicros()), () -> {
            if (!stopped) {
                burst(dice.pick(doors));
                start();
            }
        });
    }

    void stop() {
        stopped = true;
    }

    private void burst(Machine door) {
        String home = cells.get(Math.floorMod(door.group(), cells.size()));
        int reads = rush.throttled() && dice.chance(0.03) ? FLOOD : dice.between(2, rush.burst());
        for (int i = 0; i < reads; i++) {
            // A read that stays in its group is owed an answer, even if its method's other reads go to a runner.
            List<Step> calls = dice.chance(0.2) ? List.of() : callsFrom(home);
            send(door, home, new Argument.Walk(dice.some(KEYS, 1), null, calls));
        }
        String key = dice.pick(KEYS);
        send(
                dice.pick(cluster.machines()),
                dice.pick(cells),
                dice.chance(0.2) ? new Argument.Remove(key) : new Argument.Put(key, "c" + values++ + ";"));
    }

    private List<Step> callsFrom(String home) {
        return cells.stream()
                .filter(cell -> !cell.equals(home))
                .map(cell -> new Step(cell, dice.some(KEYS, 2), null, List.of()))
                .toList();
    }

    private void send(Machine machine, String cell, Argument argument) {
        long deadlineMicros = dice.oneOf(100, 1_000, 1_000, 1_000, 2_000) * 1000L;
        recorder.send(machine, new Call(machine.name(), cell, argument, null, null, "frame", deadlineMicros), _ -> {});
    }
}
