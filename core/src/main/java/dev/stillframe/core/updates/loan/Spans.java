package dev.stillframe.core.updates.loan;

import dev.stillframe.core.group.ledger.Range;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Things that each concern a range of keys, found by the ranges that they overlap. */
final class Spans<T> {
    private record Wide<T>(Range span, T thing) {}

    private final NavigableMap<byte[], List<T>> byKey = new TreeMap<>(Arrays::compareUnsigned);

    /** The ranges of more than one key, by the <em>stem</em> that both their ends begin with, as all their keys therefore do. */
    private final NavigableMap<byte[], List<Wide<T>>> byStem = new TreeMap<>(Arrays::compareUnsigned);

    static boolean isOneKey(Range span) {
        int length = span.from().length;
        return span.to().length == length + 1
                && span.to()[length] == 0
                && Arrays.equals(span.from(), 0, length, span.to(), 0, length);
    }

    boolean isEmpty() {
        return byKey.isEmpty() && byStem.isEmpty();
    }

    void add(Range span, T thing) {
        if (isOneKey(span)) {
            byKey.computeIfAbsent(span.from(), _ -> new ArrayList<>(1)).add(thing);
        } else {
            byStem.computeIfAbsent(stemOf(span.from(), span.to()), _ -> new ArrayList<>())
                    .add(new Wide<>(span, thing));
        }
    }

    void remove(Range span, T thing) {
        if (isOneKey(span)) {
            byKey.computeIfPresent(span.from(), (_, all) -> all.remove(thing) && all.isEmpty() ? null : all);
        } else {
            byStem.computeIfPresent(
                    stemOf(span.from(), span.to()),
                    (_, all) -> all.removeIf(each -> each.thing().equals(thing)) && all.isEmpty() ? null : all);
        }
    }

    /** The list holds only until the next change. */
    List<T> overlapping(Range span) {
        if (isEmpty() || Arrays.compareUnsigned(span.from(), span.to()) >= 0) {
            return List.of();
        }
        if (byStem.isEmpty() && isOneKey(span)) {
            return byKey.getOrDefault(span.from(), List.of());
        }
        List<T> found = new ArrayList<>();
        byKey.subMap(span.from(), span.to()).values().forEach(found::addAll);
        // The stem of a range that overlaps lies within the span, or else its first key begins with it.
        byStem.subMap(span.from(), span.to()).values().forEach(wide -> addOverlapping(wide, span, found));
        for (var below = byStem.lowerEntry(span.from()); below != null; ) {
            byte[] shared = stemOf(below.getKey(), span.from());
            if (shared.length == below.getKey().length) {
                addOverlapping(below.getValue(), span, found);
                below = byStem.lowerEntry(shared);
            } else {
                below = byStem.floorEntry(shared);
            }
        }
        return found;
    }

    private static <T> void addOverlapping(List<Wide<T>> wide, Range span, List<T> found) {
        for (Wide<T> each : wide) {
            if (Arrays.compareUnsigned(each.span().from(), span.to()) < 0
                    && Arrays.compareUnsigned(span.from(), each.span().to()) < 0) {
                found.add(each.thing());
            }
        }
    }

    private static byte[] stemOf(byte[] one, byte[] other) {
        int length = Arrays.mismatch(one, other);
        return length < 0 ? one : Arrays.copyOf(one, length);
    }
}
