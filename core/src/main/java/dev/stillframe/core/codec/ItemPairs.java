package dev.stillframe.core.codec;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which item of a list has become which of the list that replaces it. An item is itself if it is equal, wherever it has
 * moved. A changed one is itself if it has the same index or predecessor, and still has the field that tells it from the
 * others. With only one of those two signs, it is in doubt.
 */
final class ItemPairs {
    private static final int NONE = -1;

    private record Column(RecordCodec record, int tag) {}

    private final List<StoredValue> before;
    private final List<StoredValue> after;

    /** For each new item, the place of its old one. */
    private final int[] sources;

    private final boolean[] taken;
    private final List<StoredValue> doubtful = new ArrayList<>();

    /** @param whole whether a new item has brought its unknown fields along, and so needs no old one */
    ItemPairs(List<StoredValue> before, List<StoredValue> after, IntPredicate whole) {
        this.before = before;
        this.after = after;
        this.sources = new int[after.size()];
        this.taken = new boolean[before.size()];
        Arrays.fill(sources, NONE);
        pairEqual(true, whole);
        pairEqual(false, whole.negate());
        pairChanged(IntStream.range(0, after.size())
                .filter(place -> sources[place] == NONE && !whole.test(place))
                .toArray());
    }

    @Nullable
    StoredValue sourceOf(int place) {
        return sources[place] == NONE ? null : before.get(sources[place]);
    }

    /** The old items that may have been changed, or else replaced. */
    List<StoredValue> doubtful() {
        return doubtful;
    }

    private void pairEqual(boolean withUnknown, IntPredicate which) {
        Map<ByteBuffer, Deque<Integer>> free = new HashMap<>();
        unpaired()
                .forEach(old -> free.computeIfAbsent(
                                ByteBuffer.wrap(before.get(old).toBytes(withUnknown)), _ -> new ArrayDeque<>())
                        .add(old));
        IntStream.range(0, after.size()).filter(which).forEach(place -> {
            Deque<Integer> equal = free.get(ByteBuffer.wrap(after.get(place).toBytes(withUnknown)));
            if (equal != null && !equal.isEmpty()) {
                pair(equal.remove(), place);
            }
        });
    }

    private void pairChanged(int[] changed) {
        // A gap is named by the last paired item before it.
        int[] oldGaps = new int[before.size()];
        int[] newGaps = new int[after.size()];
        Arrays.setAll(oldGaps, old -> taken[old] ? old : old == 0 ? NONE : oldGaps[old - 1]);
        Arrays.setAll(newGaps, place -> sources[place] != NONE || place == 0 ? sources[place] : newGaps[place - 1]);
        List<Map<Integer, Integer>> readings = bestReadings(changed);
        if (readings.size() == 1) {
            readings.getFirst().forEach((old, place) -> {
                if (oldGaps[old] == newGaps[place] || old.equals(place)) {
                    pair(old, place);
                }
            });
        }
        Set<Integer> filledGaps = new HashSet<>();
        IntStream.of(changed).filter(place -> sources[place] == NONE).forEach(place -> filledGaps.add(newGaps[place]));
        unpaired()
                .filter(old -> filledGaps.contains(oldGaps[old])
                        || readings.stream().anyMatch(reading -> reading.containsKey(old)))
                .forEach(old -> doubtful.add(before.get(old)));
    }

    /** The different ways, from old place to new, in which one field pairs the most items. */
    private List<Map<Integer, Integer>> bestReadings(int[] changed) {
        return IntStream.of(changed)
                .mapToObj(place -> after.get(place).record)
                .filter(record -> record != null)
                .distinct()
                .map(record -> readingsOf(record, changed))
                .reduce(List.of(Map.of()), ItemPairs::combined);
    }

    /** Subtypes have different fields, so each is read by itself. Two readings are enough to show a doubt. */
    private static List<Map<Integer, Integer>> combined(
            List<Map<Integer, Integer>> some, List<Map<Integer, Integer>> others) {
        return Stream.of(union(some.getFirst(), others.getFirst()), union(some.getLast(), others.getLast()))
                .distinct()
                .toList();
    }

    private static Map<Integer, Integer> union(Map<Integer, Integer> some, Map<Integer, Integer> others) {
        Map<Integer, Integer> both = new HashMap<>(some);
        both.putAll(others);
        return both;
    }

    private List<Map<Integer, Integer>> readingsOf(RecordCodec record, int[] changed) {
        List<Map<Integer, Integer>> best = new ArrayList<>(List.of(Map.of()));
        for (Component field : record.byTag()) {
            var column = new Column(record, field.tag());
            Map<ByteBuffer, Integer> olds = uniquePlaces(column, before, IntStream.range(0, before.size()));
            Map<Integer, Integer> reading = new HashMap<>();
            uniquePlaces(column, after, IntStream.of(changed)).forEach((value, place) -> {
                Integer old = olds.get(value);
                if (old != null && !taken[old]) {
                    reading.put(old, place);
                }
            });
            if (reading.size() > best.getFirst().size()) {
                best.clear();
            }
            if (best.isEmpty() || (reading.size() == best.getFirst().size() && !best.contains(reading))) {
                best.add(reading);
            }
        }
        return best;
    }

    private static Map<ByteBuffer, Integer> uniquePlaces(Column column, List<StoredValue> items, IntStream places) {
        Map<ByteBuffer, Integer> byValue = new HashMap<>();
        places.filter(place -> items.get(place).record == column.record()).forEach(place -> {
            byValue.merge(items.get(place).fieldBytes(column.tag()), place, (_, _) -> NONE);
        });
        byValue.values().removeIf(place -> place == NONE);
        return byValue;
    }

    private IntStream unpaired() {
        return IntStream.range(0, before.size()).filter(old -> !taken[old]);
    }

    private void pair(int old, int place) {
        sources[place] = old;
        taken[old] = true;
    }
}
