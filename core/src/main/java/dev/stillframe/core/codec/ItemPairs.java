package dev.stillframe.core.codec;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Which items of a list that were made anew are copies of the old list's. An item has no place of its own, and a changed
 * one cannot be told from another that replaces it. So only equal ones are paired, and only if none can have changed.
 */
final class ItemPairs {
    private ItemPairs() {}

    /**
     * The old items, by the places of the new.
     *
     * @param whole whether a new item has brought its unknown fields along, and so needs no old one
     */
    static Map<Integer, StoredValue> of(List<StoredValue> before, List<StoredValue> after, IntPredicate whole) {
        Map<ByteBuffer, Long> brought = counted(IntStream.range(0, after.size())
                .filter(whole)
                .mapToObj(place -> ByteBuffer.wrap(after.get(place).toBytes(true)))
                .toList());
        List<StoredValue> free = new ArrayList<>();
        for (StoredValue old : before) {
            if (brought.merge(ByteBuffer.wrap(old.toBytes(true)), -1L, Long::sum) < 0) {
                free.add(old);
            }
        }
        List<Integer> made =
                IntStream.range(0, after.size()).filter(whole.negate()).boxed().toList();
        List<ByteBuffer> olds = free.stream().map(ItemPairs::known).toList();
        List<ByteBuffer> news =
                made.stream().map(after::get).map(ItemPairs::known).toList();

        Map<Integer, StoredValue> sources = new HashMap<>();
        if (olds.equals(news)) {
            IntStream.range(0, made.size()).forEach(i -> sources.put(made.get(i), free.get(i)));
            return sources;
        }
        Map<ByteBuffer, Long> oldCounts = counted(olds);
        Map<ByteBuffer, Long> newCounts = counted(news);
        if (isWithin(oldCounts, newCounts) || isWithin(newCounts, oldCounts)) {
            Map<ByteBuffer, StoredValue> byValue = new HashMap<>();
            IntStream.range(0, free.size()).forEach(i -> byValue.put(olds.get(i), free.get(i)));
            for (int i = 0; i < made.size(); i++) {
                ByteBuffer item = news.get(i);
                if (oldCounts.getOrDefault(item, 0L) == 1 && newCounts.getOrDefault(item, 0L) == 1) {
                    sources.put(made.get(i), byValue.get(item));
                }
            }
        }
        return sources;
    }

    private static ByteBuffer known(StoredValue item) {
        return ByteBuffer.wrap(item.toBytes(false));
    }

    private static Map<ByteBuffer, Long> counted(List<ByteBuffer> items) {
        return items.stream().collect(Collectors.groupingBy(item -> item, HashMap::new, Collectors.counting()));
    }

    private static boolean isWithin(Map<ByteBuffer, Long> some, Map<ByteBuffer, Long> all) {
        return some.entrySet().stream().allMatch(item -> item.getValue() <= all.getOrDefault(item.getKey(), 0L));
    }
}
