package dev.stillframe.core.sandbox.guest;

import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SortedSet;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Every priority queue of service code. The JDK's tells its members apart by identity, and whether two equal values are one object is up
 * to the platform. So each member lies in a box of its own, in a second queue, and the inherited one stays empty.
 */
@SuppressWarnings({"serial", "NonApiType"})
public final class MeteredQueue<T> extends PriorityQueue<T> {
    private final class Box implements Comparable<Box> {
        final T member;

        Box(T member) {
            this.member = Objects.requireNonNull(member);
        }

        @Override
        @SuppressWarnings("unchecked")
        public int compareTo(Box other) {
            Comparator<? super T> order = comparator();
            return order == null
                    ? ((Comparable<T>) member).compareTo(other.member)
                    : order.compare(member, other.member);
        }
    }

    private final PriorityQueue<Box> boxes;

    public MeteredQueue() {
        this(1, null);
    }

    public MeteredQueue(int capacity) {
        this(capacity, null);
    }

    public MeteredQueue(@Nullable Comparator<? super T> order) {
        this(1, order);
    }

    public MeteredQueue(int capacity, @Nullable Comparator<? super T> order) {
        super(1, order);
        boxes = new PriorityQueue<>(capacity);
    }

    public MeteredQueue(PriorityQueue<? extends T> members) {
        this((Collection<? extends T>) members);
    }

    public MeteredQueue(SortedSet<? extends T> members) {
        this((Collection<? extends T>) members);
    }

    public MeteredQueue(Collection<? extends T> members) {
        super(1, orderOf(members));
        boxes = new PriorityQueue<>(members.stream().map(Box::new).toList());
    }

    @SuppressWarnings("unchecked")
    private static <T> @Nullable Comparator<T> orderOf(Collection<? extends T> members) {
        return (Comparator<T>)
                switch (members) {
                    case SortedSet<?> set -> set.comparator();
                    case PriorityQueue<?> queue -> queue.comparator();
                    default -> null;
                };
    }

    @Override
    public boolean offer(T member) {
        return boxes.offer(new Box(member));
    }

    @Override
    public @Nullable T peek() {
        return boxes.isEmpty() ? null : boxes.element().member;
    }

    @Override
    public @Nullable T poll() {
        return boxes.isEmpty() ? null : boxes.remove().member;
    }

    @Override
    public int size() {
        return boxes.size();
    }

    @Override
    public void clear() {
        boxes.clear();
    }

    @Override
    public boolean contains(@Nullable Object wanted) {
        return find(wanted) != null;
    }

    @Override
    public boolean remove(@Nullable Object wanted) {
        return boxes.remove(find(wanted));
    }

    private @Nullable Box find(@Nullable Object wanted) {
        for (Box box : boxes) {
            if (wanted != null && wanted.equals(box.member)) {
                return box;
            }
        }
        return null;
    }

    @Override
    public boolean removeIf(Predicate<? super T> test) {
        Objects.requireNonNull(test);
        return boxes.removeIf(box -> test.test(box.member));
    }

    @Override
    public boolean removeAll(Collection<?> others) {
        return removeIf(others::contains);
    }

    @Override
    public boolean retainAll(Collection<?> others) {
        return removeIf(Predicate.not(others::contains));
    }

    @Override
    public void forEach(Consumer<? super T> action) {
        Objects.requireNonNull(action);
        boxes.forEach(box -> action.accept(box.member));
    }

    @Override
    public Object[] toArray() {
        return boxes.stream().map(box -> box.member).toArray();
    }

    @Override
    public <A> A[] toArray(A[] room) {
        return boxes.stream().map(box -> box.member).toList().toArray(room);
    }

    /** The inherited spliterator is final, and has nothing. Service code cannot ask for it. */
    @Override
    public Stream<T> stream() {
        return StreamSupport.stream(Spliterators.spliterator(this, Spliterator.NONNULL), false);
    }

    @Override
    public Iterator<T> iterator() {
        Iterator<Box> each = boxes.iterator();
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return each.hasNext();
            }

            @Override
            public T next() {
                return each.next().member;
            }

            @Override
            public void remove() {
                each.remove();
            }
        };
    }
}
