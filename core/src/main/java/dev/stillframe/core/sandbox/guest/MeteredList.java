package dev.stillframe.core.sandbox.guest;

import java.util.ArrayList;
import java.util.Collection;

/** Every array list of service code. It pays for the elements that it moves, also for an iterator or a view. */
public final class MeteredList<T> extends ArrayList<T> {
    public MeteredList() {}

    public MeteredList(int capacity) {
        super(capacity);
    }

    public MeteredList(Collection<? extends T> items) {
        super(items);
    }

    @Override
    public void add(int index, T item) {
        moveFrom(index);
        super.add(index, item);
    }

    @Override
    public boolean addAll(int index, Collection<? extends T> items) {
        moveFrom(index);
        return super.addAll(index, items);
    }

    @Override
    public T remove(int index) {
        moveFrom(index);
        return super.remove(index);
    }

    @Override
    public T removeFirst() {
        moveFrom(0);
        return super.removeFirst();
    }

    @Override
    protected void removeRange(int from, int to) {
        moveFrom(to);
        super.removeRange(from, to);
    }

    private void moveFrom(int index) {
        Costs.move(size() - Math.max(0, index));
    }
}
