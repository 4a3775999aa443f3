package dev.stillframe.simulator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** An operator who watches {@code status}, and runs {@code force-election} on each replica that waits for one thing. */
public final class Consenter {
    private static final long LOOK_MICROS = 20_000;
    private static final long PATIENCE_MICROS = 300_000;

    /** What a replica may wait for. */
    public enum Wait {
        DISKS("awaits_consent"),
        WITNESSES("awaits_witnesses");

        private final String gauge;

        Wait(String gauge) {
            this.gauge = gauge;
        }

        boolean holds(Machine machine) {
            return machine.isRunning()
                    && !machine.replica().isReady()
                    && machine.replica().status().gauges().getOrDefault(gauge, 0L) > 0;
        }
    }

    private Consenter() {}

    /** Goes on for as long as the cluster runs, and tells a listener of each consent. */
    public static void watch(SimulatedCluster cluster, Wait wait, Consumer<Machine> consented) {
        watch(cluster, wait, consented, new HashMap<>());
    }

    /** Each consent begins the election anew, so the last one gets time to work. */
    private static void watch(
            SimulatedCluster cluster, Wait wait, Consumer<Machine> consented, Map<Machine, Long> patientUntil) {
        cluster.timeline().after(LOOK_MICROS, () -> {
            long now = cluster.timeline().nowMicros();
            for (Machine machine : waiting(cluster, wait)) {
                if (now >= patientUntil.getOrDefault(machine, 0L)) {
                    cluster.group(machine.group()).forEach(each -> patientUntil.put(each, now + PATIENCE_MICROS));
                    consent(cluster, wait, machine);
                    consented.accept(machine);
                }
            }
            watch(cluster, wait, consented, patientUntil);
        });
    }

    public static void lookOnce(SimulatedCluster cluster, Wait wait) {
        waiting(cluster, wait).forEach(machine -> consent(cluster, wait, machine));
    }

    /** One replica of each group that waits. */
    public static List<Machine> waiting(SimulatedCluster cluster, Wait wait) {
        return cluster.topology().groupNumbers().stream()
                .flatMap(group ->
                        cluster.group(group).stream().filter(wait::holds).limit(1))
                .toList();
    }

    private static void consent(SimulatedCluster cluster, Wait wait, Machine machine) {
        cluster.trace().note(() -> "the operator lets " + machine.name() + " go on without " + wait);
        machine.replica().forceElection();
    }
}
