package dev.stillframe.core.reads.watch;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds who depends on a mark. It is a hash table whose chains are doubly linked, so that one of the thousands who share a mark
 * leaves in constant time. Links lie in arrays, since there are about sixty for each watched page.
 */
final class Dependents<T> {
    static final int[] NO_LINKS = {};

    /** With the room that lies unused after growing. */
    static final int LINK_BYTES = 40;

    /** No link has this number. */
    private static final int NONE = 0;

    private static final int LEAST_LINKS = 64;

    private int[] heads = new int[LEAST_LINKS];
    private long[] marks = new long[LEAST_LINKS];
    private @Nullable Object[] owners = new Object[LEAST_LINKS];
    private int[] next = new int[LEAST_LINKS];
    private int[] previous = new int[LEAST_LINKS];

    /** The first link that has never been used, and the head of the list of those that were given back. */
    private int unused = NONE + 1;

    private int free = NONE;

    /** Returns a link for each mark. */
    int[] add(T owner, long[] itsMarks) {
        int[] links = new int[itsMarks.length];
        for (int i = 0; i < links.length; i++) {
            int link = take();
            marks[link] = itsMarks[i];
            owners[link] = owner;
            chain(link);
            links[i] = link;
        }
        return links;
    }

    void remove(int[] links) {
        for (int link : links) {
            if (previous[link] == NONE) {
                heads[bucketOf(marks[link])] = next[link];
            } else {
                next[previous[link]] = next[link];
            }
            previous[next[link]] = previous[link];
            owners[link] = null;
            next[link] = free;
            free = link;
        }
    }

    boolean areFor(int[] links, long[] itsMarks) {
        boolean same = links.length == itsMarks.length;
        for (int i = 0; same && i < links.length; i++) {
            same = marks[links[i]] == itsMarks[i];
        }
        return same;
    }

    /** The action must not add or remove any. */
    @SuppressWarnings("unchecked")
    void forEach(long mark, Consumer<T> action) {
        for (int link = heads[bucketOf(mark)]; link != NONE; link = next[link]) {
            if (marks[link] == mark) {
                action.accept((T) Objects.requireNonNull(owners[link]));
            }
        }
    }

    private int take() {
        if (free != NONE) {
            int link = free;
            free = next[link];
            return link;
        }
        if (unused == marks.length) {
            grow();
        }
        return unused++;
    }

    /** Every link is in use. */
    private void grow() {
        int size = unused + unused / 2;
        marks = Arrays.copyOf(marks, size);
        owners = Arrays.copyOf(owners, size);
        next = Arrays.copyOf(next, size);
        previous = Arrays.copyOf(previous, size);
        if (Integer.highestOneBit(size) > heads.length) {
            heads = new int[Integer.highestOneBit(size)];
            for (int link = NONE + 1; link < unused; link++) {
                chain(link);
            }
        }
    }

    private void chain(int link) {
        int bucket = bucketOf(marks[link]);
        next[link] = heads[bucket];
        previous[link] = NONE;
        previous[heads[bucket]] = link;
        heads[bucket] = link;
    }

    private int bucketOf(long mark) {
        return (int) ((mark * 0x9E3779B97F4A7C15L) >>> Long.numberOfLeadingZeros(heads.length - 1L));
    }
}
