package dev.stillframe.testkit;

import dev.stillframe.core.base.thread.DiskWaits;
import dev.stillframe.core.replica.Replica;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import dev.stillframe.simulator.Timeline;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/**
 * Lets time pass, and leaps over the stretches in which a cluster would only mark it. To the nodes a leap is a pause of them
 * all, so each ends a little before anything is due, and they have recovered by then.
 */
final class IdleTime {
    /** For so long no state must have changed. That shows any work in the background to be over, whatever its kind. */
    private static final long CALM_MICROS = 1_000_000;

    private static final long RECOVERY_MICROS = 3_000_000;

    /** A node wakes at least each second. An event much further off is a client's call that is open, or a lagging link's message. */
    private static final long HORIZON_MICROS = 2_000_000;

    private final SimulatedCluster cluster;
    private final Timeline timeline;

    IdleTime(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.timeline = cluster.timeline();
    }

    void advance(long micros) {
        long endMicros = timeline.nowMicros() + micros;
        while (endMicros - timeline.nowMicros() > CALM_MICROS + 2 * RECOVERY_MICROS) {
            List<String> before = states();
            timeline.runFor(CALM_MICROS);
            if (states().equals(before) && timeline.lastEventMicros() <= timeline.nowMicros() + HORIZON_MICROS) {
                long idleMicros = Math.min(endMicros - timeline.nowMicros(), untilWorkMicros());
                if (idleMicros > 2 * RECOVERY_MICROS) {
                    timeline.skip(idleMicros - RECOVERY_MICROS);
                    timeline.runFor(RECOVERY_MICROS);
                }
            }
        }
        timeline.runFor(endMicros - timeline.nowMicros());
    }

    private List<String> states() {
        return cluster.machines().stream()
                .filter(machine -> machine.isUp() && machine.replica().hasGroup())
                .map(machine -> HexFormat.of()
                        .formatHex(machine.replica().tip().header().root()))
                .toList();
    }

    private long untilWorkMicros() {
        long firstMicros = cluster.topology().groupNumbers().stream()
                .mapToLong(group -> cluster.leader(group)
                        .map(Machine::replica)
                        .map(IdleTime::nextWorkMicros)
                        .orElse(0L))
                .min()
                .orElseThrow();
        return firstMicros - cluster.machine(0).clocks().trueWallMicros();
    }

    /** The time of day at which a leader next has a message, a timer or an expired row to see to. */
    private static long nextWorkMicros(Replica leader) {
        Map<String, Long> gauges = leader.status().gauges();
        if (!leader.isReady()
                || gauges.getOrDefault("busy_channels", 1L) > 0
                || gauges.getOrDefault("outside_tries_under_way", 0L) > 0) {
            return 0;
        }
        long expiryMicros = gauges.getOrDefault("next_expiry_ms", Long.MAX_VALUE / 1000) * 1000;
        return Math.clamp(DiskWaits.allowed(leader::firstTimerMicros), 0, expiryMicros);
    }
}
