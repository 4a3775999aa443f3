package dev.stillframe.core.sandbox.guest;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Every hash set of service code. It pays as a {@link MeteredMap} does. */
public final class MeteredSet<T> extends LinkedHashSet<T> {
    private boolean crowded;

    public MeteredSet() {}

    public MeteredSet(int capacity) {
        super(capacity);
    }

    public MeteredSet(Collection<? extends T> members) {
        addAll(members);
    }

    @Override
    public boolean add(T member) {
        int size = before(member);
        super.add(member);
        return grew(size, member);
    }

    @Override
    public void addFirst(T member) {
        int size = before(member);
        super.addFirst(member);
        grew(size, member);
    }

    @Override
    public void addLast(T member) {
        int size = before(member);
        super.addLast(member);
        grew(size, member);
    }

    @Override
    public boolean contains(Object member) {
        before(member);
        return super.contains(member);
    }

    @Override
    public boolean remove(Object member) {
        before(member);
        return super.remove(member);
    }

    @Override
    public void clear() {
        removeIf(_ -> true);
    }

    /** Returns the size. */
    private int before(@Nullable Object member) {
        if (crowded && Collisions.canSlow(member)) {
            countCollisions(member);
        }
        return size();
    }

    private boolean grew(int sizeBefore, T member) {
        if (size() > sizeBefore && Collisions.payForEntry(member, size()) && !crowded) {
            crowded = countCollisions(member);
        }
        return size() > sizeBefore;
    }

    private boolean countCollisions(@Nullable Object member) {
        var collisions = new Collisions(Objects.requireNonNull(member));
        return !super.contains(collisions) && collisions.pay();
    }
}
