package dev.stillframe.core.sandbox.guest;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Iterator;

/** Every array deque of service code. Its iterators pay for the elements that a removal moves. */
public final class MeteredDeque<T> extends ArrayDeque<T> {
    public MeteredDeque() {}

    public MeteredDeque(int capacity) {
        super(capacity);
    }

    public MeteredDeque(Collection<? extends T> items) {
        super(items);
    }

    @Override
    public Iterator<T> iterator() {
        return new Paying(super.iterator());
    }

    @Override
    public Iterator<T> descendingIterator() {
        return new Paying(super.descendingIterator());
    }

    private final class Paying implements Iterator<T> {
        private final Iterator<T> items;
        private int passed;

        Paying(Iterator<T> items) {
            this.items = items;
        }

        @Override
        public boolean hasNext() {
            return items.hasNext();
        }

        @Override
        public T next() {
            passed++;
            return items.next();
        }

        /** The deque closes the gap from its nearer end. */
        @Override
        public void remove() {
            Costs.move(Math.min(--passed, size() - passed));
            items.remove();
        }
    }
}
