package dev.stillframe.core.sandbox.guest;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Every hash map of service code. It pays for its entries and for {@link Collisions}, also when a view, a collector or
 * another collection is the caller.
 */
public final class MeteredMap<K, V> extends LinkedHashMap<K, V> {
    /** Whether keys have ever collided. Until then a lookup need not count. */
    private boolean crowded;

    public MeteredMap() {}

    public MeteredMap(int capacity) {
        super(capacity);
    }

    public MeteredMap(Map<? extends K, ? extends V> entries) {
        putAll(entries);
    }

    @Override
    public @Nullable V get(Object key) {
        before(key);
        return super.get(key);
    }

    @Override
    public V getOrDefault(Object key, V otherwise) {
        before(key);
        return super.getOrDefault(key, otherwise);
    }

    @Override
    public boolean containsKey(Object key) {
        before(key);
        return super.containsKey(key);
    }

    @Override
    public @Nullable V put(K key, V value) {
        return after(before(key), key, super.put(key, value));
    }

    @Override
    public @Nullable V putIfAbsent(K key, V value) {
        return after(before(key), key, super.putIfAbsent(key, value));
    }

    @Override
    public void putAll(Map<? extends K, ? extends V> entries) {
        entries.forEach(this::put);
    }

    @Override
    public @Nullable V computeIfAbsent(K key, Function<? super K, ? extends @Nullable V> make) {
        return after(before(key), key, super.computeIfAbsent(key, make));
    }

    @Override
    public @Nullable V computeIfPresent(K key, BiFunction<? super K, ? super V, ? extends @Nullable V> change) {
        before(key);
        return super.computeIfPresent(key, change);
    }

    @Override
    public @Nullable V compute(K key, BiFunction<? super K, ? super @Nullable V, ? extends @Nullable V> change) {
        return after(before(key), key, super.compute(key, change));
    }

    @Override
    public @Nullable V merge(K key, V value, BiFunction<? super V, ? super V, ? extends @Nullable V> combine) {
        return after(before(key), key, super.merge(key, value, combine));
    }

    @Override
    public @Nullable V replace(K key, V value) {
        before(key);
        return super.replace(key, value);
    }

    @Override
    public boolean replace(K key, V expected, V value) {
        before(key);
        return super.replace(key, expected, value);
    }

    @Override
    public @Nullable V remove(Object key) {
        before(key);
        return super.remove(key);
    }

    @Override
    public boolean remove(Object key, Object value) {
        before(key);
        return super.remove(key, value);
    }

    /** The JDK's would walk the whole table, however little is in it. */
    @Override
    public void clear() {
        keySet().removeIf(_ -> true);
    }

    /** Returns the size. */
    private int before(@Nullable Object key) {
        if (crowded && Collisions.canSlow(key)) {
            countCollisions(key);
        }
        return size();
    }

    private @Nullable V after(int sizeBefore, K key, @Nullable V result) {
        if (size() > sizeBefore && Collisions.payForEntry(key, size()) && !crowded) {
            crowded = countCollisions(key);
        }
        return result;
    }

    private boolean countCollisions(@Nullable Object key) {
        var collisions = new Collisions(Objects.requireNonNull(key));
        return !super.containsKey(collisions) && collisions.pay();
    }
}
