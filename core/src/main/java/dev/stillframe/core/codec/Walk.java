package dev.stillframe.core.codec;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The state of one pass over a value, which bounds its depth and size however much of it is shared. */
final class Walk {
    static final int MAX_DEPTH = 64;
    static final int MAX_WEIGHT = 64 << 20;

    /** The most that a length or a count takes, given {@link #MAX_WEIGHT}. */
    static final int LENGTH_BYTES = 4;

    private static final int MOST_ESTIMATED = 256 << 10;

    final boolean isolating;

    /** The deepest level entered so far. */
    int deepest;

    /** The class of a collection that was met and whose holder could change it. */
    @Nullable
    Class<?> mutable;

    /** Whether a part was taken at its {@link Codec#quickWeight}, so that neither weight nor depth is exact. */
    boolean estimated;

    private long weight;

    private Walk(boolean isolating) {
        this.isolating = isolating;
    }

    static Walk measuring() {
        return new Walk(false);
    }

    static Walk isolating() {
        return new Walk(true);
    }

    /** Whether a value needs no visit. A bound stands for a weight only far from any limit that it could pass. */
    boolean takesAsItIs(Codec codec, @Nullable Object value, int depth) {
        if (!isolating
                || !codec.isShareable()
                || codec.span == 0
                || depth + codec.span > MAX_DEPTH
                || !codec.type.isInstance(value)) {
            return false;
        }
        long bound = codec.quickWeight(value);
        if (weight + bound > MOST_ESTIMATED) {
            return false;
        }
        weight += bound;
        estimated = true;
        return true;
    }

    /** The depth of a container's contents. */
    static int inside(int depth) {
        if (depth >= MAX_DEPTH) {
            throw BadValueException.tooDeep();
        }
        return depth + 1;
    }

    int enter(int depth) {
        deepest = Math.max(deepest, inside(depth));
        return depth + 1;
    }

    void add(long bytes) {
        weight += bytes;
        if (weight > MAX_WEIGHT) {
            throw BadValueException.tooLarge();
        }
    }

    long weight() {
        return weight;
    }

    /** The sandbox makes the JDK's collections as subclasses of its own, which their author never named. */
    String mutableName() {
        Class<?> type = Objects.requireNonNull(mutable);
        return (type.getPackageName().endsWith(".sandbox.guest") ? type.getSuperclass() : type).getName();
    }

    /** Notes a collection that this package did not make for the type at hand. */
    void meet(Object collection) {
        if (!isolating && mutable == null && !UNMODIFIABLE.get(collection.getClass())) {
            mutable = collection.getClass();
        }
    }

    /** The JDK has no way to ask a collection whether it can be changed, short of trying. */
    private static final ClassValue<Boolean> UNMODIFIABLE = new ClassValue<>() {
        private static final List<String> PREFIXES = List.of(
                "java.util.ImmutableCollections$",
                "java.util.Collections$Unmodifiable",
                "java.util.Collections$Empty",
                "java.util.Collections$Singleton");

        @Override
        protected Boolean computeValue(Class<?> type) {
            return type == FrozenList.class
                    || type == FrozenSet.class
                    || type == FrozenMap.class
                    || PREFIXES.stream().anyMatch(type.getName()::startsWith);
        }
    };
}
