package dev.stillframe.drill;

import dev.stillframe.history.Entry;
import dev.stillframe.history.probe.Argument;
import dev.stillframe.history.probe.Range;
import dev.stillframe.history.probe.Step;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Draws arguments for {@code probe}. A few keys make calls collide, and values never repeat. Every key starts with a
 * prefix of this run's own, so the cells look empty to it whatever earlier runs left there. Thread-safe.
 */
final class Workload {
    private final String prefix;
    private final Random random;
    private final List<String> plainKeys;

    /** Holds recorded walks. No recorded walk reads it, or results would nest without end. */
    private final String hotKey;

    private final AtomicLong values = new AtomicLong();

    Workload(String prefix, Random random) {
        this.prefix = prefix;
        this.random = random;
        plainKeys = Stream.of("a", "b", "c").map(prefix::concat).toList();
        hotKey = prefix + "hot";
    }

    /** Whether a logged update or message stems from this run. */
    boolean owns(Entry entry) {
        return entry.argument().toString().contains(prefix);
    }

    String unique() {
        return prefix + values.incrementAndGet();
    }

    /** An update of {@code cell} that reaches no further than {@code cells}, of which there are at least two. */
    Argument update(String cell, List<String> cells) {
        String key = random.nextInt(5) == 0 ? hotKey : pick(plainKeys);
        return switch (random.nextInt(10)) {
            case 0, 1 -> new Argument.Put(key, value());
            case 2 -> new Argument.Remove(key);
            case 3, 4 -> new Argument.Relay(key, value(), List.of(pick(cells), pick(cells)));
            case 5 -> recording(cell, cells);
            case 6 -> {
                String helper = pick(cells);
                yield new Argument.Delegate(
                        hotKey, helper, recording(helper, cells).call());
            }
            default -> append();
        };
    }

    Argument put() {
        return new Argument.Put(pick(plainKeys), value());
    }

    Argument append() {
        return new Argument.Append(pick(plainKeys), value());
    }

    Argument.Recording recording(String cell, List<String> cells) {
        List<String> others = without(cells, cell);
        return new Argument.Recording(hotKey, tree(pick(others), others, 1), random.nextBoolean());
    }

    /** One read in a hundred is a cycle, and one in a thousand never ends. */
    Argument read(String cell, List<String> cells) {
        int roll = random.nextInt(1000);
        if (roll == 0) {
            return new Argument.Spin();
        }
        if (roll <= 10) {
            Step back = new Step(pick(cells), plainKeys, null, List.of(tree(cell, cells, 0)));
            return new Argument.Walk(plainKeys, null, List.of(back));
        }
        return new Argument.Walk(
                List.of(hotKey), null, List.of(tree(pick(without(cells, cell)), without(cells, cell), 2)));
    }

    /** A walk that calls each of the cells. */
    Argument fan(List<String> cells) {
        return new Argument.Walk(
                plainKeys,
                null,
                cells.stream()
                        .map(cell -> new Step(cell, plainKeys, null, List.of()))
                        .toList());
    }

    /** A walk that shows all that this run has left in a cell. */
    Argument everything() {
        return new Argument.Walk(List.of(), new Range(prefix, prefix + "z", 100), List.of());
    }

    private Step tree(String cell, List<String> cells, int levelsBelow) {
        List<String> others = without(cells, cell);
        List<Step> calls = Stream.generate(() -> tree(pick(others), others, levelsBelow - 1))
                .limit(others.isEmpty() ? 0 : random.nextInt(levelsBelow + 1))
                .toList();
        return random.nextInt(4) == 0
                ? new Step(cell, List.of(), new Range(prefix + "a", prefix + "d", 1 + random.nextInt(3)), calls)
                : new Step(cell, plainKeys, null, calls);
    }

    private String value() {
        return values.incrementAndGet() + ";";
    }

    private String pick(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static List<String> without(List<String> cells, String cell) {
        return cells.stream().filter(other -> !other.equals(cell)).toList();
    }
}
