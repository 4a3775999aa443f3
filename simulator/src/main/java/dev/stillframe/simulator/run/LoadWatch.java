package dev.stillframe.simulator.run;

import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.Map;

/** Samples what nodes believe about their own load, which none of their counters shows. */
record LoadWatch(SimulatedCluster cluster, Coverage coverage) {
    private static final long GAP_MICROS = 250_000;
    private static final int SATURATED_PERCENT = 85;

    void start() {
        cluster.timeline().after(GAP_MICROS, () -> {
            cluster.machines().stream().filter(Machine::isRunning).forEach(this::sample);
            start();
        });
    }

    private void sample(Machine machine) {
        Map<String, Long> gauges = machine.replica().status().gauges();
        coverage.add("samples", 1);
        coverage.add("samples_saturated", gauges.getOrDefault("busy_percent", 0L) >= SATURATED_PERCENT ? 1 : 0);
    }
}
