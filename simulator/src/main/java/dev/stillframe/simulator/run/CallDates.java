package dev.stillframe.simulator.run;

import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;

/** Dates the names of calls, since only those can be settled. */
final class CallDates {
    private static final long BEHIND_MICROS = 60_000_000;

    private CallDates() {}

    static String dated(String name, SimulatedCluster cluster) {
        long stamp = cluster.machines().stream()
                .filter(Machine::isRunning)
                .mapToLong(machine -> machine.replica().status().stamp())
                .max()
                .orElse(0);
        return name + "@:" + Math.max(0, stamp - BEHIND_MICROS);
    }

    /** Whether the call needs a new name, as after a leap of the cluster clock. */
    static boolean isMisdated(Response response) {
        return response instanceof Failure failure
                && failure.message().matches(".*this call is (too old|dated ahead).*");
    }
}
