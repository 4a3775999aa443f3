package dev.stillframe.simulator.run;

import dev.stillframe.history.probe.Argument;
import dev.stillframe.history.probe.Range;
import dev.stillframe.history.probe.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Draws arguments for {@code probe}: a few keys, so that calls collide, and values that never repeat. */
final class Arguments {
    static final List<String> ALL_CELLS =
            IntStream.range(0, 24).mapToObj(shard -> "cell-" + shard).toList();

    /** No recorded walk reads this key, or results would nest without end, and outgrow the limit on steps. */
    private static final String HOT_KEY = "hot";

    private static final List<String> PLAIN_KEYS = List.of("a", "b", "c");
    private static final List<String> ALL_KEYS = List.of("a", "b", "c", HOT_KEY);
    private static final List<String> MANY_KEYS = Stream.concat(
                    IntStream.range(0, 150).mapToObj(n -> "b" + n), PLAIN_KEYS.stream())
            .toList();

    private static final double REJECTED_CHANCE = 0.02;

    private final Dice dice;
    private final int callDepth;
    private final double bulkyChance;
    private final double hotChance;
    private final double spreadChance;
    private int values;

    Arguments(Dice dice, int callDepth) {
        this.dice = dice;
        this.callDepth = callDepth;
        bulkyChance = dice.oneOf(0, 0, 5) / 100.0;
        hotChance = dice.oneOf(5, 25, 70) / 100.0;
        spreadChance = dice.oneOf(0, 20, 60) / 100.0;
    }

    /** A walk that shows all that a cell holds. */
    static Argument.Walk everything() {
        return new Argument.Walk(List.of(), new Range("", "z", 1_000), List.of());
    }

    /** An update of {@code cell} that reaches no further than {@code cells}, unless it is meant to be refused. */
    Argument update(String cell, List<String> cells) {
        if (dice.chance(REJECTED_CHANCE)) {
            return new Argument.Relay(key(), value(), List.of(Step.NOWHERE));
        }
        List<String> others = without(cells, cell);
        return switch (dice.between(0, 11)) {
            case 0, 1, 2 ->
                dice.chance(bulkyChance)
                        ? new Argument.Put(HOT_KEY, value().repeat(500))
                        : new Argument.Put(key(), value());
            case 3, 4, 5 -> new Argument.Append(key(), value());
            case 6 -> new Argument.Remove(key());
            case 7, 8 ->
                new Argument.Relay(
                        key(),
                        value(),
                        Stream.generate(() -> dice.pick(cells))
                                .limit(dice.between(1, 3))
                                .toList());
            case 9, 10 -> new Argument.Recording(HOT_KEY, chain(cell, others), dice.chance(0.8));
            default -> {
                String helper = dice.pick(cells);
                yield new Argument.Delegate(HOT_KEY, helper, chain(helper, without(cells, helper)));
            }
        };
    }

    Argument read(String cell, List<String> cells) {
        if (dice.chance(REJECTED_CHANCE)) {
            return line(cell, List.of(Step.NOWHERE)).walk();
        }
        return dice.chance(0.003)
                ? new Argument.Spin()
                : walk(cell, without(cells, cell), ALL_KEYS).walk();
    }

    /** A walk that is not meant to be refused. */
    Step watched(List<String> cells) {
        String cell = dice.pick(cells);
        return tree(cell, without(cells, cell), PLAIN_KEYS, dice.between(0, 2));
    }

    Argument plainUpdate() {
        return new Argument.Append(key(), value());
    }

    private Step chain(String updated, List<String> others) {
        String first = others.isEmpty() || dice.chance(0.03) ? updated : dice.pick(others);
        return walk(first, without(others, first), PLAIN_KEYS);
    }

    private Step walk(String cell, List<String> others, List<String> keys) {
        return switch (dice.between(0, 49)) {
            case 0 -> line(cell, dice.some(without(ALL_CELLS, cell), callDepth + dice.between(-2, 0)));
            case 1 ->
                line(
                        cell,
                        Stream.concat(dice.some(others, dice.between(0, 2)).stream(), Stream.of(cell))
                                .toList());
            case 2 -> new Step(cell, MANY_KEYS, null, List.of());
            case 3 -> {
                List<Step> calls = others.isEmpty()
                        ? List.of()
                        : Collections.nCopies(
                                dice.between(3, 12),
                                tree(others.getFirst(), without(others, others.getFirst()), keys, 1));
                yield new Step(cell, List.of(), null, calls);
            }
            default -> tree(cell, others, keys, 2);
        };
    }

    private Step tree(String cell, List<String> others, List<String> keys, int levelsBelow) {
        List<Step> calls = new ArrayList<>();
        for (int i = levelsBelow == 0 || others.isEmpty() ? 0 : dice.between(0, levelsBelow + 1); i > 0; i--) {
            String callee = dice.pick(others);
            calls.add(tree(callee, without(others, callee), keys, levelsBelow - 1));
        }
        return new Step(cell, dice.some(keys, dice.between(1, 3)), range(), calls);
    }

    private static Step line(String cell, List<String> rest) {
        List<Step> calls = rest.isEmpty() ? List.of() : List.of(line(rest.getFirst(), rest.subList(1, rest.size())));
        return new Step(cell, List.of("a"), null, calls);
    }

    private @Nullable Range range() {
        return dice.chance(0.25)
                ? new Range(
                        dice.pick(List.of("a", "b", "b2")),
                        dice.pick(List.of("b4", "c", "d")),
                        dice.oneOf(1, 2, 5, 1_000))
                : null;
    }

    private String key() {
        if (dice.chance(hotChance)) {
            return HOT_KEY;
        }
        return dice.chance(spreadChance) ? "b" + dice.between(0, 49) : dice.pick(PLAIN_KEYS);
    }

    private String value() {
        return "v" + values++ + ";";
    }

    private static List<String> without(List<String> cells, String cell) {
        return cells.stream().filter(other -> !other.equals(cell)).toList();
    }
}
