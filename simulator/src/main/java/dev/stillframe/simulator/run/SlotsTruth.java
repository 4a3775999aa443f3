package dev.stillframe.simulator.run;

import dev.stillframe.history.check.Rule;
import dev.stillframe.history.check.Violation;
import dev.stillframe.simulator.ledgers.Slots;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * P12: the updates must have seen what they would if they had run one at a time, in the order of their stamps. Every read must show
 * exactly the updates up to its frame. Those of one stamp may have run in any order.
 */
final class SlotsTruth {
    /** Something that was seen at a stamp. {@code fault} says how that differs from some rows, which an update then changes. */
    private record Sight(long stamp, boolean update, Function<Map<Slots.Place, Integer>, @Nullable String> fault) {}

    private final List<Sight> sights = new ArrayList<>();

    void updated(long stamp, List<Slots.Step> steps, List<List<Integer>> seen) {
        sights.add(new Sight(stamp, true, rows -> faultOf(steps, seen, rows)));
    }

    void read(long frame, List<Slots.Step> steps, List<List<Integer>> seen) {
        sights.add(new Sight(frame, false, rows -> faultOf(steps, seen, rows)));
    }

    void copied(long frame, Map<Slots.Place, Integer> copy) {
        sights.add(new Sight(
                frame, false, rows -> rows.equals(copy) ? null : "a follower had " + copy + ", and not " + rows));
    }

    /** The first, once every update that ran is known. */
    Optional<Violation> violation() {
        Map<Slots.Place, Integer> rows = new HashMap<>();
        for (List<Sight> same : sights.stream()
                .collect(Collectors.groupingBy(Sight::stamp, TreeMap::new, Collectors.toList()))
                .values()) {
            List<Sight> updates = same.stream().filter(Sight::update).toList();
            Map<Slots.Place, Integer> before = rows;
            rows = after(updates, before, new HashSet<>());
            if (rows == null) {
                return Optional.of(new Violation(
                        Rule.ATOMIC_UPDATES_ARE_SERIAL,
                        "no order explains the updates stamped "
                                + same.getFirst().stamp() + ": "
                                + updates.stream()
                                        .map(each -> each.fault().apply(new HashMap<>(before)))
                                        .filter(Objects::nonNull)
                                        .toList()));
            }
            for (Sight read : same) {
                String fault = read.update() ? null : read.fault().apply(rows);
                if (fault != null) {
                    return Optional.of(
                            new Violation(Rule.FRAMES_ARE_WHOLE, "at the frame " + read.stamp() + ", " + fault));
                }
            }
        }
        return Optional.empty();
    }

    /** The rows after some order in which each update sees what it saw, or null. Each reads what it writes, so all such orders end alike. */
    private static @Nullable Map<Slots.Place, Integer> after(
            List<Sight> updates, Map<Slots.Place, Integer> rows, Set<List<Sight>> hopeless) {
        if (updates.isEmpty()) {
            return rows;
        }
        for (Sight next : hopeless.add(updates) ? updates : List.<Sight>of()) {
            Map<Slots.Place, Integer> changed = new HashMap<>(rows);
            if (next.fault().apply(changed) == null) {
                var last = after(
                        updates.stream().filter(other -> !other.equals(next)).toList(), changed, hopeless);
                if (last != null || changed.equals(rows)) {
                    return last;
                }
            }
        }
        return null;
    }

    private static @Nullable String faultOf(
            List<Slots.Step> steps, List<List<Integer>> seen, Map<Slots.Place, Integer> rows) {
        List<List<Integer>> expected =
                steps.stream().map(step -> take(step, rows)).toList();
        return expected.equals(seen) ? null : steps + " saw " + seen + ", and not " + expected;
    }

    private static List<Integer> take(Slots.Step step, Map<Slots.Place, Integer> rows) {
        var place = new Slots.Place(step.owner(), step.slot());
        Stream<Integer> found = switch (step.verb()) {
            case GET -> Stream.ofNullable(rows.get(place));
            case PUT -> Stream.ofNullable(rows.put(place, step.writer()));
            case DELETE -> Stream.ofNullable(rows.remove(place));
            case FUMBLE -> Stream.empty();
            case FIRST, LAST ->
                rows.keySet().stream()
                        .filter(each -> each.owner() == step.owner())
                        .sorted(Comparator.comparingInt(
                                each -> step.verb() == Slots.Verb.FIRST ? each.slot() : -each.slot()))
                        .limit(step.slot() + 1L)
                        .map(rows::get);
        };
        return found.toList();
    }
}
