package dev.stillframe.core.runtime.frame;

import java.util.ArrayDeque;

/** What a rising value was a while ago. */
final class Delayed {
    private record Step(long value, long atMicros) {}

    private final ArrayDeque<Step> steps = new ArrayDeque<>();
    private long newest;
    private long value;

    /** Takes the present value, and returns the one from so long ago. */
    long follow(long present, long nowMicros, long agoMicros) {
        if (present > newest) {
            newest = present;
            steps.add(new Step(present, nowMicros));
        }
        while (!steps.isEmpty() && steps.element().atMicros() + agoMicros <= nowMicros) {
            value = steps.remove().value();
        }
        return value;
    }
}
