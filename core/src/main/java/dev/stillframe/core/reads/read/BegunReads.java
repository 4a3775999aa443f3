package dev.stillframe.core.reads.read;

import org.jspecify.annotations.Nullable;

/** The reads of one {@link Intake} that its lane has tasks for, oldest first. They link to each other, so none is hashed. */
final class BegunReads {
    private @Nullable OpenRead last;

    void add(OpenRead read) {
        read.earlier = last;
        if (last != null) {
            last.later = read;
        }
        last = read;
    }

    /** Returns whether it was one of them. */
    boolean remove(OpenRead read) {
        OpenRead earlier = read.earlier;
        OpenRead later = read.later;
        if (later != null) {
            later.earlier = earlier;
        } else if (last == read) {
            last = earlier;
        } else {
            return false;
        }
        if (earlier != null) {
            earlier.later = later;
        }
        read.earlier = null;
        read.later = null;
        return true;
    }

    @Nullable
    OpenRead removeLast() {
        OpenRead read = last;
        return read != null && remove(read) ? read : null;
    }
}
