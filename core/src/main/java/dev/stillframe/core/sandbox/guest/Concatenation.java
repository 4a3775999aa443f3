package dev.stillframe.core.sandbox.guest;

import dev.stillframe.core.sandbox.Meter;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;

/** Two streams in a row. Whatever is asked of a chain of these goes down its whole length, so each link takes a toll. */
final class Concatenation<T> extends Spliterators.AbstractSpliterator<T> {
    private static final int LINK_STEPS = 2;

    private final Spliterator<T> both;

    Concatenation(Spliterator<T> both) {
        super(0, both.characteristics());
        this.both = both;
    }

    @Override
    public boolean tryAdvance(Consumer<? super T> action) {
        Meter.charge(LINK_STEPS, 0);
        return both.tryAdvance(action);
    }

    @Override
    public void forEachRemaining(Consumer<? super T> action) {
        both.forEachRemaining(action);
    }

    @Override
    public long estimateSize() {
        Meter.charge(LINK_STEPS, 0);
        return both.estimateSize();
    }
}
