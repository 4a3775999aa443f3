package dev.stillframe.core.sandbox.guest;

import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.ToIntFunction;

/** Every hash set of service code. It pays and holds its members as a {@link MeteredMap} does its keys. */
public final class MeteredSet<T> extends LinkedHashSet<T> {
    /** See {@link HashKey#countIn}. */
    private int added;

    private final Identities identities = new Identities();

    public MeteredSet() {}

    public MeteredSet(int capacity) {
        super(capacity);
    }

    public MeteredSet(Collection<? extends T> members) {
        addAll(members);
    }

    @Override
    public boolean add(T member) {
        T held = locate(member);
        int size = size();
        super.add(held);
        return grew(size, held);
    }

    @Override
    public void addFirst(T member) {
        T held = locate(member);
        int size = size();
        super.addFirst(held);
        grew(size, held);
    }

    @Override
    public void addLast(T member) {
        T held = locate(member);
        int size = size();
        super.addLast(held);
        grew(size, held);
    }

    @Override
    public boolean contains(Object member) {
        return isBare(member)
                ? super.contains(member)
                : search(member, identities::known).found() != null;
    }

    @Override
    public boolean remove(Object member) {
        return super.remove(locate(member));
    }

    @Override
    public void clear() {
        removeIf(_ -> true);
    }

    @Override
    public Iterator<T> iterator() {
        return shown(super.iterator());
    }

    @Override
    public Object[] toArray() {
        Object[] members = super.toArray();
        for (int i = 0; added > 0 && i < members.length; i++) {
            members[i] = HashKey.shown(members[i]);
        }
        return members;
    }

    @Override
    public <A> A[] toArray(A[] array) {
        return added > 0 ? Arrays.asList(toArray()).toArray(array) : super.toArray(array);
    }

    @Override
    public T getFirst() {
        return HashKey.shown(super.getFirst());
    }

    @Override
    public T getLast() {
        return HashKey.shown(super.getLast());
    }

    @Override
    public T removeFirst() {
        return HashKey.shown(super.removeFirst());
    }

    @Override
    public T removeLast() {
        return HashKey.shown(super.removeLast());
    }

    @Override
    public SequencedSet<T> reversed() {
        return HashKey.staysBare(added) ? super.reversed() : new Reversed(super.reversed());
    }

    /** What the superclass holds for a member, or would hold. */
    @SuppressWarnings("unchecked")
    private T locate(Object member) {
        return (T)
                (isBare(member)
                        ? member
                        : search(member, identities::knownOrNew).foundOrNew());
    }

    private boolean isBare(Object member) {
        return HashKey.isPlain(member) || HashKey.staysBare(added);
    }

    private HashKey.Search search(Object member, ToIntFunction<Object> hashOfPart) {
        var search = new HashKey.Search(member, hashOfPart);
        var _ = super.contains(search);
        return search;
    }

    private boolean grew(int sizeBefore, T held) {
        if (size() > sizeBefore) {
            added = HashKey.countIn(held, size(), added);
        }
        return size() > sizeBefore;
    }

    private Iterator<T> shown(Iterator<T> held) {
        return added > 0 ? HashView.keysOf(held) : held;
    }

    /** The JDK's own view walks the table itself, and would show each {@link HashKey}. */
    private final class Reversed extends AbstractSet<T> implements SequencedSet<T> {
        private final SequencedSet<T> held;

        Reversed(SequencedSet<T> held) {
            this.held = held;
        }

        @Override
        public Iterator<T> iterator() {
            return shown(held.iterator());
        }

        @Override
        public int size() {
            return held.size();
        }

        @Override
        public boolean contains(Object member) {
            return MeteredSet.this.contains(member);
        }

        @Override
        public boolean remove(Object member) {
            return MeteredSet.this.remove(member);
        }

        @Override
        public boolean add(T member) {
            return MeteredSet.this.add(member);
        }

        @Override
        public void addFirst(T member) {
            MeteredSet.this.addLast(member);
        }

        @Override
        public void addLast(T member) {
            MeteredSet.this.addFirst(member);
        }

        @Override
        public SequencedSet<T> reversed() {
            return MeteredSet.this;
        }
    }
}
