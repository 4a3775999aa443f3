package dev.stillframe.simulator;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** True time, which no replica can see, and the events that are still to come. */
public final class Timeline {
    private record Event(long atMicros, long order, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return atMicros != other.atMicros
                    ? Long.compare(atMicros, other.atMicros)
                    : Long.compare(order, other.order);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowMicros;
    private long scheduled;

    public long nowMicros() {
        return nowMicros;
    }

    /** Events with the same time happen in the order in which they were scheduled. */
    public void at(long micros, Runnable action) {
        events.add(new Event(Math.max(micros, nowMicros), scheduled++, action));
    }

    public void after(long micros, Runnable action) {
        at(nowMicros + micros, action);
    }

    /** When the last of the events to come is due, or now if there is none. */
    public long lastEventMicros() {
        return events.stream().mapToLong(Event::atMicros).max().orElse(nowMicros);
    }

    /** Lets time pass with no event, as if everything but the clocks stood still. Those that were due meanwhile come late, in their order. */
    public void skip(long micros) {
        nowMicros += micros;
    }

    public void runFor(long micros) {
        runUntil(() -> false, micros);
    }

    /** Runs until the condition holds or the time is up, and says whether it holds. It is tested after every event. */
    public boolean runUntil(BooleanSupplier condition, long limitMicros) {
        long endMicros = nowMicros + limitMicros;
        while (!condition.getAsBoolean()) {
            Event next = events.peek();
            if (next == null || next.atMicros > endMicros) {
                nowMicros = endMicros;
                return condition.getAsBoolean();
            }
            events.remove();
            nowMicros = Math.max(nowMicros, next.atMicros);
            next.action.run();
        }
        return true;
    }
}
