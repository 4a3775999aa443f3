package dev.stillframe.core.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.sandbox.guest.MeteredMap;
import dev.stillframe.core.sandbox.guest.MeteredSet;
import java.util.AbstractMap.SimpleEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;

/** Service code's maps and sets answer as the JDK's linked ones do, through every method and view. */
@SuppressWarnings("NullAway")
class HashContainersTest {
    private static final int STEPS = 600;
    private static final List<Object> BY_IDENTITY = List.of(new Object(), new Object(), new int[0]);

    private record Colliding(int id) {
        @Override
        public int hashCode() {
            return id % 3;
        }
    }

    @Property(seed = "1", tries = 300)
    void aMapIsALinkedHashMap(@ForAll long seed) {
        compare(seed, new MeteredMap<>(), new LinkedHashMap<Object, Object>(), HashContainersTest::onMap);
    }

    @Property(seed = "2", tries = 300)
    void aSetIsALinkedHashSet(@ForAll long seed) {
        compare(seed, new MeteredSet<>(), new LinkedHashSet<>(), HashContainersTest::onSet);
    }

    private interface Step<C> {
        @Nullable
        Object take(C container, Random random);
    }

    private static <C> void compare(long seed, C ours, C theirs, Step<C> step) {
        var seeds = new Random(seed);
        for (int i = 0; i < STEPS; i++) {
            long next = seeds.nextLong();
            assertThat(outcome(() -> step.take(ours, new Random(next))))
                    .as("step %d", i)
                    .isEqualTo(outcome(() -> step.take(theirs, new Random(next))));
            assertThat(ours.toString()).isEqualTo(theirs.toString());
        }
        assertThat(ours.equals(theirs) && theirs.equals(ours)).isTrue();
        assertThat(ours.hashCode()).isEqualTo(theirs.hashCode());
    }

    private static String outcome(Supplier<Object> step) {
        try {
            return String.valueOf(step.get());
        } catch (RuntimeException e) {
            return e.getClass().getName();
        }
    }

    private static @Nullable Object key(Random random) {
        int n = random.nextInt(60);
        return switch (random.nextInt(12)) {
            case 0 -> n == 0 ? null : "k" + n % 8;
            case 1 -> n % 3;
            case 2 -> TimeUnit.values()[n % 4];
            case 3 -> List.of(new Colliding(n % 9), TimeUnit.DAYS);
            case 4 -> BY_IDENTITY.get(n % 3);
            case 5 -> Map.entry(n % 12, n % 12);
            default -> new Colliding(n);
        };
    }

    private static @Nullable Object value(Random random) {
        return random.nextInt(5) == 0 ? null : random.nextInt(3);
    }

    private static @Nullable Object onMap(SequencedMap<Object, Object> whole, Random random) {
        SequencedMap<Object, Object> map = random.nextInt(4) == 0 ? whole.reversed() : whole;
        Object key = key(random);
        Object value = value(random);
        Object other = value(random);
        List<Object> seen = new ArrayList<>();
        Function<Object, Object> see = given -> {
            seen.add(given);
            return other;
        };
        Object result = switch (random.nextInt(32)) {
            case 0 -> map.get(key);
            case 1 -> map.getOrDefault(key, "none");
            case 2 -> map.containsKey(key) + " " + map.containsValue(value);
            case 3 -> map.putIfAbsent(key, value);
            case 4 -> map.computeIfAbsent(key, see);
            case 5 -> map.computeIfPresent(key, (k, v) -> see.apply(k + "=" + v));
            case 6 -> map.compute(key, (k, v) -> see.apply(k + "=" + v));
            case 7 -> map.merge(key, value, (a, b) -> see.apply(a + "+" + b));
            case 8 -> map.replace(key, value);
            case 9 -> map.replace(key, value, other);
            case 10 -> map.remove(key);
            case 11 -> map.remove(key, value);
            case 12 -> map.putFirst(key, value);
            case 13 -> map.putLast(key, value);
            case 14 -> map.firstEntry() + " " + map.lastEntry();
            case 15 -> random.nextBoolean() ? map.pollFirstEntry() : map.pollLastEntry();
            case 16 -> done(() -> map.forEach((k, v) -> seen.add(k + "=" + v)));
            case 17 -> done(() -> map.replaceAll((k, _) -> see.apply(k)));
            case 18 -> done(() -> map.entrySet().forEach(entry -> seen.add(entry.setValue(other))));
            case 19 -> new MeteredMap<>(map) + " " + new LinkedHashMap<>(map).equals(map);
            case 20 -> onView(map.sequencedKeySet(), random, () -> key(random));
            case 21 -> onView(map.sequencedValues(), random, () -> value(random));
            case 22 -> onView(map.sequencedEntrySet(), random, () -> new SimpleEntry<>(key(random), value(random)));
            case 23 -> whole.computeIfAbsent(key, _ -> whole.put(key(random), other));
            default -> map.put(key, value);
        };
        return result + " " + seen;
    }

    private static @Nullable Object onSet(SequencedSet<Object> whole, Random random) {
        SequencedSet<Object> set = random.nextInt(4) == 0 ? whole.reversed() : whole;
        return switch (random.nextInt(6)) {
            case 0 -> done(() -> set.addFirst(key(random)));
            case 1 -> done(() -> set.addLast(key(random)));
            case 2 -> set.add(key(random));
            case 3 -> new MeteredSet<>(set) + " " + new LinkedHashSet<>(set).equals(set);
            default -> onView(set, random, () -> key(random));
        };
    }

    private static <T> @Nullable Object onView(SequencedCollection<T> whole, Random random, Supplier<T> element) {
        SequencedCollection<T> view = random.nextInt(4) == 0 ? whole.reversed() : whole;
        List<T> some = Arrays.asList(element.get(), element.get(), element.get());
        List<Object> seen = new ArrayList<>();
        Object result = switch (random.nextInt(16)) {
            case 0 -> view.contains(some.getFirst()) + " " + view.containsAll(some);
            case 1 -> view.remove(some.getFirst());
            case 2 -> view.removeAll(some);
            case 3 -> view.retainAll(allBut(view, some));
            case 4 -> view.getFirst() + " " + view.getLast();
            case 5 -> random.nextBoolean() ? view.removeFirst() : view.removeLast();
            case 6 -> Arrays.toString(view.toArray()) + Arrays.toString(view.toArray(new Object[2]));
            case 7 -> view.stream().toList();
            case 8 -> done(() -> view.forEach(seen::add));
            case 9 -> view.removeIf(each -> seen.add(each) && random.nextInt(30) == 0);
            case 10 -> view.addAll(some);
            case 11 -> random.nextInt(10) == 0 ? done(view::clear) : view.size();
            case 12 ->
                view.stream().map(each -> each == null ? 0 : each.hashCode()).toList();
            case 13 -> view.stream().map(some::contains).toList();
            case 14 -> done(() -> view.iterator().forEachRemaining(seen::add));
            default -> {
                Iterator<T> stale = view.iterator();
                view.remove(some.getFirst());
                yield stale.next();
            }
        };
        return result + " " + seen;
    }

    private static <T> List<T> allBut(Collection<T> all, List<T> some) {
        List<T> rest = new ArrayList<>(all);
        rest.removeAll(some);
        return rest;
    }

    private static String done(Runnable action) {
        action.run();
        return "done";
    }
}
