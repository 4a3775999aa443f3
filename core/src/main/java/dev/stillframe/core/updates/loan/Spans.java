package dev.stillframe.core.updates.loan;

import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.StateKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Things that each concern a range of keys, found by the ranges that they overlap. Nearly all are of one key, and the rest are few in any table. */
final class Spans<T> {
    private record Wide<T>(Range span, T thing) {}

    private final NavigableMap<byte[], List<T>> byKey = new TreeMap<>(Arrays::compareUnsigned);
    private final Map<Long, List<Wide<T>>> byTable = new HashMap<>();

    static boolean isOneKey(Range span) {
        int length = span.from().length;
        return span.to().length == length + 1
                && span.to()[length] == 0
                && Arrays.equals(span.from(), 0, length, span.to(), 0, length);
    }

    boolean isEmpty() {
        return byKey.isEmpty() && byTable.isEmpty();
    }

    void add(Range span, T thing) {
        if (isOneKey(span)) {
            byKey.computeIfAbsent(span.from(), _ -> new ArrayList<>(1)).add(thing);
        } else {
            byTable.computeIfAbsent(StateKeys.tableOf(span.from()), _ -> new ArrayList<>())
                    .add(new Wide<>(span, thing));
        }
    }

    void remove(Range span, T thing) {
        if (isOneKey(span)) {
            byKey.computeIfPresent(
                    span.from(), (_, all) -> all.removeIf(each -> each == thing) && all.isEmpty() ? null : all);
        } else {
            byTable.computeIfPresent(
                    StateKeys.tableOf(span.from()),
                    (_, all) -> all.removeIf(each -> each.thing() == thing) && all.isEmpty() ? null : all);
        }
    }

    /** The list holds only until the next change. */
    List<T> overlapping(Range span) {
        if (isEmpty() || Arrays.compareUnsigned(span.from(), span.to()) >= 0) {
            return List.of();
        }
        List<Wide<T>> wide =
                byTable.isEmpty() ? List.of() : byTable.getOrDefault(StateKeys.tableOf(span.from()), List.of());
        if (wide.isEmpty() && isOneKey(span)) {
            return byKey.getOrDefault(span.from(), List.of());
        }
        List<T> found = new ArrayList<>();
        byKey.subMap(span.from(), span.to()).values().forEach(found::addAll);
        for (Wide<T> each : wide) {
            if (Arrays.compareUnsigned(each.span().from(), span.to()) < 0
                    && Arrays.compareUnsigned(span.from(), each.span().to()) < 0) {
                found.add(each.thing());
            }
        }
        return found;
    }
}
