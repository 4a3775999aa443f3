package dev.stillframe.core.sandbox.guest;

import java.util.AbstractSet;
import java.util.Iterator;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;

/** One of the JDK's views of a table, with each {@link HashKey} turned back into its key. */
abstract class HashView<T> extends AbstractSet<T> implements SequencedSet<T> {
    final SequencedSet<T> held;

    HashView(SequencedSet<T> held) {
        this.held = held;
    }

    /** What service code sees of an element. */
    abstract T shown(T element);

    /** What the table holds for an element, or would hold. */
    abstract Object locate(Object element);

    /** Whether there may be a {@link HashKey}. An iterator fails before it reaches one that is added later. */
    abstract boolean hasHashKeys();

    /** The keys that an iterator of a table stands for. */
    static <K> Iterator<K> keysOf(Iterator<K> held) {
        return new Shown<>(held) {
            @Override
            public K next() {
                return HashKey.shown(inner.next());
            }
        };
    }

    @Override
    public Iterator<T> iterator() {
        return !hasHashKeys()
                ? held.iterator()
                : new Shown<>(held.iterator()) {
                    @Override
                    public T next() {
                        return shown(inner.next());
                    }
                };
    }

    @Override
    public int size() {
        return held.size();
    }

    @Override
    public void clear() {
        held.clear();
    }

    @Override
    public boolean contains(Object element) {
        return held.contains(locate(element));
    }

    @Override
    public boolean remove(Object element) {
        return held.remove(locate(element));
    }

    @Override
    public void forEach(Consumer<? super T> action) {
        Objects.requireNonNull(action);
        held.forEach(element -> action.accept(shown(element)));
    }

    @Override
    public Spliterator<T> spliterator() {
        return Spliterators.spliterator(this, Spliterator.SIZED | Spliterator.ORDERED | Spliterator.DISTINCT);
    }

    @Override
    public T getFirst() {
        return shown(held.getFirst());
    }

    @Override
    public T getLast() {
        return shown(held.getLast());
    }

    @Override
    public T removeFirst() {
        return shown(held.removeFirst());
    }

    @Override
    public T removeLast() {
        return shown(held.removeLast());
    }

    private abstract static class Shown<T> implements Iterator<T> {
        final Iterator<T> inner;

        Shown(Iterator<T> inner) {
            this.inner = inner;
        }

        @Override
        public boolean hasNext() {
            return inner.hasNext();
        }

        @Override
        public void remove() {
            inner.remove();
        }
    }
}
