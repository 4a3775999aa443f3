package dev.stillframe.cluster;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** Spreads threads over cores so that the cores are about equally busy, and moves few of them as their loads change. */
final class Seating {
    /** A move costs a thread its caches, so it must take at least this share of a core off the busiest. */
    private static final double LEAST_GAIN = 0.04;

    private final double[] coreLoads;
    private final Map<Integer, Integer> seats = new HashMap<>();

    Seating(int cores) {
        this.coreLoads = new double[cores];
    }

    /** Takes each thread's share of a core, and returns its core, counted from zero. */
    Map<Integer, Integer> arrange(Map<Integer, Double> loads) {
        seats.keySet().retainAll(loads.keySet());
        Arrays.fill(coreLoads, 0);
        var heaviestFirst = loads.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .toList();
        for (var thread : heaviestFirst) {
            Integer core = seats.get(thread.getKey());
            if (core != null) {
                coreLoads[core] += thread.getValue();
            }
        }
        for (var thread : heaviestFirst) {
            reseat(thread.getKey(), thread.getValue());
        }
        return Map.copyOf(seats);
    }

    private void reseat(int thread, double load) {
        Integer core = seats.get(thread);
        int idlest = IntStream.range(0, coreLoads.length)
                .boxed()
                .min(Comparator.comparingDouble(each -> coreLoads[each]))
                .orElseThrow();
        if (core != null) {
            if (Math.min(load, coreLoads[core] - coreLoads[idlest] - load) < LEAST_GAIN) {
                return;
            }
            coreLoads[core] -= load;
        }
        coreLoads[idlest] += load;
        seats.put(thread, idlest);
    }
}
