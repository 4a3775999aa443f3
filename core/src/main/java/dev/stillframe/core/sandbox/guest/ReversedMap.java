package dev.stillframe.core.sandbox.guest;

import java.util.AbstractMap;
import java.util.Collection;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A {@link MeteredMap} from its end. The JDK's own view walks the table itself, and would show each {@link HashKey}. */
final class ReversedMap<K, V> extends AbstractMap<K, V> implements SequencedMap<K, V> {
    private final MeteredMap<K, V> map;

    ReversedMap(MeteredMap<K, V> map) {
        this.map = map;
    }

    @Override
    public boolean containsKey(Object key) {
        return map.containsKey(key);
    }

    @Override
    public @Nullable V get(Object key) {
        return map.get(key);
    }

    @Override
    public @Nullable V put(K key, V value) {
        return map.put(key, value);
    }

    @Override
    public V putFirst(K key, V value) {
        return map.putLast(key, value);
    }

    @Override
    public V putLast(K key, V value) {
        return map.putFirst(key, value);
    }

    @Override
    public @Nullable V remove(Object key) {
        return map.remove(key);
    }

    @Override
    public Set<K> keySet() {
        return map.sequencedKeySet().reversed();
    }

    @Override
    public Collection<V> values() {
        return map.sequencedValues().reversed();
    }

    @Override
    public Set<Entry<K, V>> entrySet() {
        return map.sequencedEntrySet().reversed();
    }

    @Override
    public SequencedMap<K, V> reversed() {
        return map;
    }
}
