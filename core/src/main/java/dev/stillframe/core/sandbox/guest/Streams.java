package dev.stillframe.core.sandbox.guest;

import dev.stillframe.core.sandbox.Meter;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collector;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Streams that pay for work done without service code, and collectors that keep the order of encounter. */
public final class Streams {
    private static final int ELEMENT_STEPS = 4;
    private static final int ELEMENT_BYTES = 16;

    private Streams() {}

    // A filter, not peek: a stream that knows its size would allocate for all of it before the first element.

    public static <T> Stream<T> counted(Stream<T> stream) {
        return stream.filter(_ -> drawn());
    }

    public static IntStream counted(IntStream stream) {
        return stream.filter(_ -> drawn());
    }

    public static LongStream counted(LongStream stream) {
        return stream.filter(_ -> drawn());
    }

    public static DoubleStream counted(DoubleStream stream) {
        return stream.filter(_ -> drawn());
    }

    public static <T> Stream<T> distinct(Stream<T> stream) {
        return stream.peek(Costs::compare).distinct();
    }

    public static <T> Stream<T> sorted(Stream<T> stream) {
        return stream.peek(Costs::compare).sorted();
    }

    public static <T, C extends Collection<T>> Collector<T, ?, C> toCollection(Supplier<C> factory) {
        return Collectors.mapping(Costs::weighed, Collectors.toCollection(factory));
    }

    public static <T> Collector<T, ?, Set<T>> toSet() {
        return toCollection(LinkedHashSet::new);
    }

    public static <T> Collector<T, ?, Set<T>> toUnmodifiableSet() {
        return Collectors.collectingAndThen(Collectors.<T>toList(), Containers::copyOfSet);
    }

    public static <T, K, V> Collector<T, ?, Map<K, V>> toMap(Function<T, K> key, Function<T, V> value) {
        return toMap(key, value, (first, second) -> {
            throw new IllegalStateException(
                    "two values have the same key: " + Values.text(first) + " and " + Values.text(second));
        });
    }

    public static <T, K, V> Collector<T, ?, Map<K, V>> toMap(
            Function<T, K> key, Function<T, V> value, BinaryOperator<V> merge) {
        return toMap(key, value, merge, LinkedHashMap::new);
    }

    public static <T, K, V, M extends Map<K, V>> Collector<T, ?, M> toMap(
            Function<T, K> key, Function<T, V> value, BinaryOperator<V> merge, Supplier<M> factory) {
        return Collectors.toMap(key.andThen(Costs::weighed), value, merge, factory);
    }

    public static <T, K, V> Collector<T, ?, Map<K, V>> toUnmodifiableMap(Function<T, K> key, Function<T, V> value) {
        return Collectors.collectingAndThen(toMap(key, value), Containers::copyOfMap);
    }

    public static <T, K, V> Collector<T, ?, Map<K, V>> toUnmodifiableMap(
            Function<T, K> key, Function<T, V> value, BinaryOperator<V> merge) {
        return Collectors.collectingAndThen(toMap(key, value, merge), Containers::copyOfMap);
    }

    public static <T, K> Collector<T, ?, Map<K, List<T>>> groupingBy(Function<T, K> key) {
        return groupingBy(key, Collectors.toList());
    }

    public static <T, K, D> Collector<T, ?, Map<K, D>> groupingBy(Function<T, K> key, Collector<T, ?, D> downstream) {
        return groupingBy(key, LinkedHashMap::new, downstream);
    }

    public static <T, K, D, M extends Map<K, D>> Collector<T, ?, M> groupingBy(
            Function<T, K> key, Supplier<M> factory, Collector<T, ?, D> downstream) {
        return Collectors.groupingBy(key.andThen(Costs::weighed), factory, downstream);
    }

    public static Collector<CharSequence, ?, String> joining() {
        return joining("");
    }

    public static Collector<CharSequence, ?, String> joining(CharSequence delimiter) {
        return joining(delimiter, "", "");
    }

    public static Collector<CharSequence, ?, String> joining(
            CharSequence delimiter, CharSequence prefix, CharSequence suffix) {
        return Collector.of(
                () -> new StringJoiner(delimiter, Strings.piece(prefix), Strings.piece(suffix)),
                Strings::add,
                StringJoiner::merge,
                StringJoiner::toString);
    }

    private static boolean drawn() {
        Meter.current().loop(ELEMENT_STEPS, ELEMENT_BYTES);
        return true;
    }
}
