package dev.stillframe.simulator.run;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.history.Call;
import dev.stillframe.history.Operation;
import dev.stillframe.history.Reply;
import dev.stillframe.history.probe.Argument;
import dev.stillframe.history.probe.Step;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The load. Calls keep coming whether or not earlier ones have ended, and some chase an answer the moment it is back. */
final class Clients {
    private static final int MOST_ATTEMPTS = 4;
    private static final List<String> CONSISTENCIES =
            List.of("frame", "frame", "frame", "frame", "frame", "fresh", "fresh", "replicated");

    private final SimulatedCluster cluster;
    private final Plan plan;
    private final Map<String, Integer> placement;
    private final Recorder recorder;
    private final Dice dice;
    private final IntConsumer onAcknowledged;
    private final Arguments arguments;
    private final List<String> cells;
    private final double updateChance;
    private final List<String> tokens = new ArrayList<>();
    private int keys;
    private boolean stopped;

    /** @param onAcknowledged hears the group of each update that is answered */
    Clients(
            SimulatedCluster cluster,
            Plan plan,
            Map<String, Integer> placement,
            Recorder recorder,
            Dice dice,
            IntConsumer onAcknowledged) {
        this.cluster = cluster;
        this.plan = plan;
        this.placement = placement;
        this.recorder = recorder;
        this.dice = dice;
        this.onAcknowledged = onAcknowledged;
        arguments = new Arguments(dice, (int) plan.limits().get(Limit.CALL_DEPTH));
        cells = Arguments.ALL_CELLS.subList(
                0, Math.clamp((long) plan.topology().groupBound() * dice.between(1, 3), 2, Arguments.ALL_CELLS.size()));
        updateChance = dice.oneOf(15, 40, 40, 75) / 100.0;
    }

    void start() {
        cluster.timeline().after((long) (dice.random().nextDouble(2) * plan.callGapMicros()), () -> {
            if (!stopped) {
                for (int burst = dice.chance(0.05) ? dice.between(2, 8) : 1; burst > 0; burst--) {
                    sendAny();
                }
                start();
            }
        });
    }

    void stop() {
        stopped = true;
    }

    /** Has every node take an update, then show a whole cell, so that each cell is seen at least once. */
    void audit() {
        for (int i = 0; i < Math.max(cells.size(), cluster.machines().size()); i++) {
            Machine machine = cluster.machines().get(i % cluster.machines().size());
            String cell = cells.get(i % cells.size());
            long deadlineMicros = plan.limits().micros(Limit.MAX_DEADLINE_MS);
            recorder.send(
                    machine,
                    new Call(machine.name(), cell, arguments.plainUpdate(), null, null, "frame", deadlineMicros),
                    _ -> recorder.send(
                            machine,
                            new Call(machine.name(), cell, Arguments.everything(), null, null, "fresh", deadlineMicros),
                            _ -> {}));
        }
    }

    private void sendAny() {
        Machine machine = dice.pick(cluster.machines());
        List<String> scope = dice.chance(0.35) ? cellsOf(machine.group()) : cells;
        String cell = dice.pick(scope);
        if (dice.chance(updateChance)) {
            update(machine, cell, arguments.update(cell, scope), dice.chance(0.6) ? "key-" + keys++ : null, 1);
        } else {
            read(machine, cell, arguments.read(cell, scope), token());
        }
    }

    private void read(Machine machine, String cell, Argument argument, @Nullable String token) {
        Call call = new Call(machine.name(), cell, argument, null, token, dice.pick(CONSISTENCIES), deadlineMicros());
        recorder.send(machine, call, this::keepToken);
    }

    private void update(Machine machine, String cell, Argument argument, @Nullable String key, int attempt) {
        Call call = new Call(machine.name(), cell, argument, key, token(), "frame", deadlineMicros());
        recorder.send(machine, call, operation -> {
            keepToken(operation);
            boolean answered = operation.reply() instanceof Reply.Answered;
            if (answered) {
                onAcknowledged.accept(placement.getOrDefault(cell, -1));
                chase(cell);
                if (dice.chance(0.15)) {
                    followUp(cell, dice.pick(cells));
                }
            }
            if (key != null && dice.chance(answered ? 0.08 : 0.7)) {
                retry(cell, dice.chance(0.05) ? arguments.plainUpdate() : argument, key, attempt);
            }
        });
        if (key != null && dice.chance(0.05)) {
            retry(cell, argument, key, attempt);
        }
    }

    private void retry(String cell, Argument argument, String key, int attempt) {
        cluster.timeline().after(dice.duration(1, 2_000), () -> {
            if (!stopped && attempt < MOST_ATTEMPTS) {
                update(dice.pick(cluster.machines()), cell, argument, key, attempt + 1);
            }
        });
    }

    /** Real-time order is hardest to keep for a call that follows an acknowledgement at once, and without its token. */
    private void chase(String cell) {
        if (stopped || !dice.chance(0.4)) {
            return;
        }
        Machine machine = dice.pick(cluster.machines());
        if (dice.chance(0.5)) {
            update(machine, dice.pick(cellsOf(machine.group())), arguments.plainUpdate(), null, 1);
        } else {
            read(machine, cell, arguments.read(cell, cells), dice.chance(0.5) ? tokens.getLast() : null);
        }
    }

    /** Calls a machine the moment that it wakes, before it can have heard what it missed. */
    void greet(Machine machine) {
        String own = dice.pick(cellsOf(machine.group()));
        for (String other : dice.some(cells, 3)) {
            if (!stopped && !other.equals(own)) {
                update(
                        machine,
                        own,
                        new Argument.Recording("hot", new Step(other, List.of("a"), null, List.of()), false),
                        null,
                        1);
                cluster.timeline()
                        .after(dice.duration(1, 20), () -> read(machine, other, arguments.read(other, cells), null));
                followUp(other, own);
            }
        }
    }

    /** Updates a second cell with no token, and then looks for that update without the first, in one read and in two. */
    private void followUp(String first, String second) {
        if (stopped || second.equals(first)) {
            return;
        }
        recorder.send(
                nearTo(second),
                door -> new Call(door, second, arguments.plainUpdate(), null, null, "frame", deadlineMicros()),
                update -> {
                    Reply.Position position = update.reply().position();
                    if (position != null && !stopped) {
                        var alone = new Argument.Walk(List.of("a"), null, List.of());
                        var both = new Argument.Walk(
                                List.of("a"), null, List.of(new Step(first, List.of("a"), null, List.of())));
                        recorder.send(
                                nearTo(second),
                                door -> new Call(door, second, both, null, null, "frame", deadlineMicros()),
                                _ -> {});
                        for (Machine machine : List.of(nearTo(second), nearTo(first), nearTo(first))) {
                            recorder.send(
                                    machine,
                                    door -> new Call(
                                            door, first, alone, null, position.token(), "frame", deadlineMicros()),
                                    _ -> {});
                        }
                    }
                });
    }

    /** Often a node of the cell's own group, which serves it even when cut off from the rest. */
    private Machine nearTo(String cell) {
        List<Machine> group = cluster.group(placement.getOrDefault(cell, 0));
        return dice.pick(dice.chance(0.6) && !group.isEmpty() ? group : cluster.machines());
    }

    private void keepToken(Operation operation) {
        Reply.Position position = operation.reply().position();
        if (position != null) {
            tokens.add(position.token());
        }
    }

    private @Nullable String token() {
        if (tokens.isEmpty() || dice.chance(0.5)) {
            return null;
        }
        String token = dice.chance(0.8) ? tokens.getLast() : dice.pick(tokens);
        return dice.chance(0.02) ? forge(token) : token;
    }

    /** Leaves the last character alone, whose low bits may be padding. */
    private String forge(String token) {
        char[] forged = token.toCharArray();
        int at = dice.between(0, forged.length - 2);
        forged[at] = forged[at] == '0' ? '1' : '0';
        return new String(forged);
    }

    private long deadlineMicros() {
        return dice.oneOf(5, 100, 1_000, 1_000, 1_000, 1_000, 2_000, 2_000, 2_000, 5_000) * 1000L;
    }

    private List<String> cellsOf(int group) {
        List<String> own = cells.stream()
                .filter(cell -> placement.getOrDefault(cell, -1) == group)
                .toList();
        return own.isEmpty() ? cells : own;
    }
}
