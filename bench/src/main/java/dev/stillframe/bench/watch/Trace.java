package dev.stillframe.bench.watch;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Adds up the readings of one process. What rose between two readings is spread evenly over the seconds between. */
final class Trace {
    private static final long PROMPT_MS = 500;

    private final long[] cpuMicros;
    private final Map<String, Long> counters = new TreeMap<>();
    private final List<Usage.Interval> restarts = new ArrayList<>();
    private final List<Usage.Sighting> sightings = new ArrayList<>();
    private final Map<Resource, long[]> held = new EnumMap<>(Resource.class);
    private long peakMemoryBytes;
    private boolean alive;
    private @Nullable Reading last;
    private int lastSecond;
    private long lastMs;

    Trace(int seconds) {
        cpuMicros = new long[seconds];
    }

    void missed() {
        alive = false;
    }

    void add(int second, long askedMs, long answeredMs, Reading reading) {
        if (last != null) {
            boolean restarted = reading.restartedSince(last);
            if (restarted) {
                restarts.add(new Usage.Interval(lastMs, answeredMs));
            }
            spread(restarted ? new Reading(0, 0) : last, reading, second);
        }
        if (answeredMs - askedMs < PROMPT_MS && (reading.height() > 0 || reading.ready())) {
            sightings.add(new Usage.Sighting(answeredMs, reading.height(), reading.term(), reading.ready()));
        }
        peakMemoryBytes = Math.max(peakMemoryBytes, reading.peakMemoryBytes());
        if (second >= 0 && second < cpuMicros.length) {
            reading.held().forEach((resource, amount) -> hold(resource, second, amount));
        }
        alive = true;
        last = reading;
        lastSecond = second;
        lastMs = askedMs;
    }

    Usage usage(String id, String process, String group) {
        return new Usage(id, process, group, cpuMicros, peakMemoryBytes, counters, restarts, sightings, held, alive);
    }

    private void hold(Resource resource, int second, long amount) {
        int periodS = Usage.periodS(cpuMicros.length);
        long[] most = held.computeIfAbsent(resource, _ -> new long[Math.ceilDiv(cpuMicros.length, periodS)]);
        most[second / periodS] = Math.max(most[second / periodS], amount);
    }

    private void spread(Reading before, Reading after, int second) {
        int span = second - lastSecond;
        int from = Math.max(lastSecond, 0);
        int to = Math.min(second, cpuMicros.length);
        for (int s = from; s < to; s++) {
            cpuMicros[s] = (after.cpuMicros() - before.cpuMicros()) / span;
        }
        if (from < to) {
            after.counters().forEach((name, value) -> {
                long rise = value - before.counters().getOrDefault(name, 0L);
                counters.merge(name, rise * (to - from) / span, Long::sum);
            });
        }
    }
}
