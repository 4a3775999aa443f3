package dev.stillframe.core.sandbox.guest;

import java.util.AbstractMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Every hash map of service code. It pays for its entries and for keys that collide, also when a view, a collector or another
 * collection is the caller. The superclass holds a {@link HashKey} for each key that is not plain, and none may get out.
 */
public final class MeteredMap<K, V> extends LinkedHashMap<K, V> {
    /** See {@link HashKey#countIn}. */
    private int added;

    private final Identities identities = new Identities();

    private @Nullable Keys keys;
    private @Nullable Entries entries;

    public MeteredMap() {}

    public MeteredMap(int capacity) {
        super(capacity);
    }

    public MeteredMap(Map<? extends K, ? extends V> entries) {
        putAll(entries);
    }

    @Override
    public @Nullable V get(Object key) {
        return isBare(key) ? super.get(key) : find(key, null);
    }

    @Override
    public @Nullable V getOrDefault(Object key, @Nullable V otherwise) {
        return isBare(key) ? super.getOrDefault(key, otherwise) : find(key, otherwise);
    }

    @Override
    public boolean containsKey(Object key) {
        return isBare(key)
                ? super.containsKey(key)
                : search(key, identities::known).found() != null;
    }

    @Override
    public @Nullable V put(K key, V value) {
        K held = locate(key);
        return after(size(), held, super.put(held, value));
    }

    @Override
    public @Nullable V putIfAbsent(K key, V value) {
        K held = locate(key);
        return after(size(), held, super.putIfAbsent(held, value));
    }

    @Override
    public void putAll(Map<? extends K, ? extends V> others) {
        others.forEach(this::put);
    }

    @Override
    public @Nullable V computeIfAbsent(K key, Function<? super K, ? extends @Nullable V> make) {
        Objects.requireNonNull(make);
        K held = locate(key);
        return after(size(), held, super.computeIfAbsent(held, held instanceof HashKey ? _ -> make.apply(key) : make));
    }

    @Override
    public @Nullable V computeIfPresent(K key, BiFunction<? super K, ? super V, ? extends @Nullable V> change) {
        Objects.requireNonNull(change);
        return super.computeIfPresent(seek(key), (_, value) -> change.apply(key, value));
    }

    @Override
    public @Nullable V compute(K key, BiFunction<? super K, ? super @Nullable V, ? extends @Nullable V> change) {
        Objects.requireNonNull(change);
        K held = locate(key);
        return after(size(), held, super.compute(held, (_, value) -> change.apply(key, value)));
    }

    @Override
    public @Nullable V merge(K key, V value, BiFunction<? super V, ? super V, ? extends @Nullable V> combine) {
        K held = locate(key);
        return after(size(), held, super.merge(held, value, combine));
    }

    @Override
    public @Nullable V replace(K key, V value) {
        return super.replace(seek(key), value);
    }

    @Override
    public boolean replace(K key, V expected, V value) {
        return super.replace(seek(key), expected, value);
    }

    @Override
    public @Nullable V remove(Object key) {
        return super.remove(seek(key));
    }

    @Override
    public boolean remove(Object key, Object value) {
        return super.remove(seek(key), value);
    }

    /** The JDK's would walk the whole table, however little is in it. */
    @Override
    public void clear() {
        super.sequencedKeySet().removeIf(_ -> true);
    }

    @Override
    public void forEach(BiConsumer<? super K, ? super V> action) {
        Objects.requireNonNull(action);
        super.forEach((held, value) -> action.accept(HashKey.shown(held), value));
    }

    @Override
    public void replaceAll(BiFunction<? super K, ? super V, ? extends V> change) {
        Objects.requireNonNull(change);
        super.replaceAll((held, value) -> change.apply(HashKey.shown(held), value));
    }

    @Override
    public SequencedSet<K> keySet() {
        return sequencedKeySet();
    }

    @Override
    public SequencedSet<K> sequencedKeySet() {
        Keys view = keys;
        if (view == null) {
            keys = view = new Keys(super.sequencedKeySet());
        }
        return view;
    }

    @Override
    public SequencedSet<Map.Entry<K, V>> entrySet() {
        return sequencedEntrySet();
    }

    @Override
    public SequencedSet<Map.Entry<K, V>> sequencedEntrySet() {
        Entries view = entries;
        if (view == null) {
            entries = view = new Entries(super.sequencedEntrySet());
        }
        return view;
    }

    @Override
    public SequencedMap<K, V> reversed() {
        return HashKey.staysBare(added) ? super.reversed() : new ReversedMap<>(this);
    }

    /** What the superclass holds for a key, or would hold. */
    @SuppressWarnings("unchecked")
    private K locate(Object key) {
        return (K) (isBare(key) ? key : search(key, identities::knownOrNew).foundOrNew());
    }

    /** The same for a key that will not be added. */
    @SuppressWarnings("unchecked")
    private K seek(Object key) {
        return (K) (isBare(key) ? key : search(key, identities::known).foundOrNew());
    }

    private boolean isBare(Object key) {
        return HashKey.isPlain(key) || HashKey.staysBare(added);
    }

    private @Nullable V find(Object key, @Nullable V otherwise) {
        var search = new HashKey.Search(key, identities::known);
        V value = super.get(search);
        boolean only = search.metOnlyKey();
        HashKey found = search.found();
        return found == null ? otherwise : only ? value : super.get(found);
    }

    private HashKey.Search search(Object key, ToIntFunction<Object> hashOfPart) {
        var search = new HashKey.Search(key, hashOfPart);
        var _ = super.containsKey(search);
        return search;
    }

    private @Nullable V after(int sizeBefore, K held, @Nullable V result) {
        if (size() > sizeBefore) {
            added = HashKey.countIn(held, size(), added);
        }
        return result;
    }

    private final class Keys extends HashView<K> {
        Keys(SequencedSet<K> held) {
            super(held);
        }

        @Override
        K shown(K key) {
            return HashKey.shown(key);
        }

        @Override
        Object locate(Object key) {
            return seek(key);
        }

        @Override
        boolean hasHashKeys() {
            return added > 0;
        }

        /** The JDK's view would look the key up through this map again. */
        @Override
        public boolean contains(Object key) {
            return containsKey(key);
        }

        @Override
        public SequencedSet<K> reversed() {
            return new Keys(held.reversed());
        }
    }

    private final class Entries extends HashView<Map.Entry<K, V>> {
        Entries(SequencedSet<Map.Entry<K, V>> held) {
            super(held);
        }

        @Override
        Map.Entry<K, V> shown(Map.Entry<K, V> entry) {
            return entry.getKey() instanceof HashKey ? new ShownEntry<>(entry) : entry;
        }

        @Override
        Object locate(Object sought) {
            return sought instanceof Map.Entry<?, ?> entry
                    ? new AbstractMap.SimpleImmutableEntry<>(seek(entry.getKey()), entry.getValue())
                    : sought;
        }

        @Override
        boolean hasHashKeys() {
            return added > 0;
        }

        @Override
        public SequencedSet<Map.Entry<K, V>> reversed() {
            return new Entries(held.reversed());
        }
    }

    private static final class ShownEntry<K, V> implements Map.Entry<K, V> {
        private final Map.Entry<K, V> held;

        ShownEntry(Map.Entry<K, V> held) {
            this.held = held;
        }

        @Override
        public K getKey() {
            return HashKey.shown(held.getKey());
        }

        @Override
        public V getValue() {
            return held.getValue();
        }

        @Override
        public V setValue(V value) {
            return held.setValue(value);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Map.Entry<?, ?> entry
                    && Objects.equals(getKey(), entry.getKey())
                    && Objects.equals(getValue(), entry.getValue());
        }

        @Override
        public int hashCode() {
            return getKey().hashCode() ^ Objects.hashCode(getValue());
        }

        @Override
        public String toString() {
            return getKey() + "=" + getValue();
        }
    }
}
