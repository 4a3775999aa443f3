package dev.stillframe.simulator.run;

import dev.stillframe.history.Call;
import dev.stillframe.history.Operation;
import dev.stillframe.history.Reply;
import dev.stillframe.history.probe.Argument;
import dev.stillframe.history.probe.Range;
import dev.stillframe.history.probe.Step;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Clients that make the same few calls again and again, below different callers, so that nodes keep those rows. Their
 * cells change now and then, and they sometimes stay away until a node has lost track of the changes.
 */
final class Regulars {
    private static final List<String> KEYS = List.of("r0", "r1");
    private static final Range ALL_KEYS = new Range("r", "s", 9);

    private final SimulatedCluster cluster;
    private final Habit habit;
    private final Recorder recorder;
    private final Dice dice;
    private final List<Machine> doors;

    /** The last ones, which other clients seldom change. */
    private final List<String> cells;

    private final List<Step> favourites = new ArrayList<>();
    private @Nullable String token;
    private int values;
    private boolean stopped;

    Regulars(SimulatedCluster cluster, Habit habit, Recorder recorder, Dice dice) {
        this.cluster = cluster;
        this.habit = habit;
        this.recorder = recorder;
        this.dice = dice;
        doors = dice.some(cluster.machines(), dice.oneOf(1, 2, 3));
        cells = Arguments.ALL_CELLS.reversed().subList(0, dice.between(3, 6));
        // Each calls the one before it, so that results are made of reused ones.
        for (String cell : dice.some(cells, 3)) {
            List<Step> calls = favourites.isEmpty() || dice.chance(0.2) ? List.of() : List.of(favourites.getLast());
            Range range = calls.isEmpty() || dice.chance(0.3) ? ALL_KEYS : null;
            favourites.add(new Step(cell, dice.some(KEYS, dice.between(0, 2)), range, calls));
        }
    }

    void start() {
        visitLater();
        changeLater();
    }

    void stop() {
        stopped = true;
    }

    private void visitLater() {
        later(dice.chance(0.015) ? 800_000 : habit.visitGapMicros(), () -> {
            visit(dice.pick(doors), dice.between(2, 5));
            visitLater();
        });
    }

    private void changeLater() {
        later(habit.changeGapMicros(), () -> {
            send(dice.pick(cluster.machines()), dice.pick(cells), change(), null, "frame", this::keepToken);
            changeLater();
        });
    }

    private void later(long meanMicros, Runnable action) {
        cluster.timeline().after((long) (dice.random().nextDouble(2) * meanMicros), () -> {
            if (!stopped) {
                action.run();
            }
        });
    }

    /** Reads follow each other at once, since the first at a frame brings the changes that the next relies on. */
    private void visit(Machine door, int reads) {
        // A caller that is also among its favourite's cells closes a cycle.
        String cell = dice.pick(dice.chance(0.15) ? cells : Arguments.ALL_CELLS.subList(0, 8));
        Argument walk = new Argument.Walk(List.of(), null, calls());
        send(door, cell, walk, dice.chance(0.3) ? token : null, dice.chance(0.15) ? "fresh" : "frame", _ -> {
            if (!stopped && reads > 1) {
                visit(door, reads - 1);
            }
        });
    }

    /** A detour or many copies may break a limit that the favourite alone keeps. */
    private List<Step> calls() {
        Step favourite = dice.pick(favourites);
        return switch (dice.between(0, 9)) {
            case 0, 1 ->
                List.of(new Step(dice.pick(Arguments.ALL_CELLS.subList(8, 12)), KEYS, null, List.of(favourite)));
            case 2 -> Collections.nCopies(dice.between(2, 7), favourite);
            case 3 -> List.of(dice.pick(favourites), favourite);
            default -> List.of(favourite);
        };
    }

    private Argument change() {
        String key = dice.pick(KEYS);
        String value = "r" + values++ + ";";
        return switch (dice.between(0, 3)) {
            case 0 -> new Argument.Remove(key);
            case 1 ->
                new Argument.Relay(
                        key,
                        value,
                        Stream.generate(() -> dice.pick(cells)).limit(2).toList());
            default -> new Argument.Put(key, value);
        };
    }

    private void keepToken(Operation operation) {
        if (operation.reply() instanceof Reply.Answered answer) {
            token = answer.token();
        }
    }

    private void send(
            Machine machine,
            String cell,
            Argument argument,
            @Nullable String after,
            String consistency,
            Consumer<Operation> done) {
        long deadlineMicros = dice.oneOf(1_000, 1_000, 2_000) * 1000L;
        recorder.send(
                machine, new Call(machine.name(), cell, argument, null, after, consistency, deadlineMicros), done);
    }
}
