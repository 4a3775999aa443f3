package dev.stillframe.simulator.run;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Damages disks, within the bound that a group survives: a minority, of which one may have gone back in time unnoticed.
 * A disk counts as damaged until its replica has joined again.
 */
final class DiskDamage {
    enum Kind {
        EMPTY,
        ROLLED_BACK,
        /** Counts as unnoticed, because a corrupt end of a log looks just like a torn write. */
        CORRUPT
    }

    private final SimulatedCluster cluster;
    private final Dice dice;
    private final Map<Machine, Kind> damaged = new HashMap<>();
    private final Map<Machine, MemoryDisk> backups = new HashMap<>();
    private int fewestVoting = Topology.MOST_REPLICAS;

    DiskDamage(SimulatedCluster cluster, Health health, Dice dice) {
        this.cluster = cluster;
        this.dice = dice;
        health.onJoin(machine -> damaged.remove(machine));
    }

    /** While groups are resized, the bound is that of the smaller size. */
    void limitTo(int voting) {
        fewestVoting = voting == Topology.MOST_REPLICAS
                ? voting
                : Math.min(voting, cluster.topology().voting());
    }

    boolean isNone() {
        return cluster.machines().stream().noneMatch(damaged::containsKey);
    }

    /** Takes the copy that a later roll-back returns to. */
    void backUp(Machine machine) {
        backups.put(machine, machine.drive().disk().copy());
    }

    /** Stops a machine and damages its disk, unless that would exceed the bound. */
    void inflict(Machine machine, Kind kind) {
        MemoryDisk backup = backups.get(machine);
        if (!isWithinBound(machine, kind) || (kind == Kind.ROLLED_BACK && backup == null)) {
            return;
        }
        machine.cutPower();
        cluster.trace().note(() -> machine.name() + " has its disk " + kind);
        if (kind == Kind.CORRUPT) {
            machine.drive().disk().corrupt(dice.random());
        } else {
            machine.drive().insert(kind == Kind.ROLLED_BACK && backup != null ? backup.copy() : new MemoryDisk());
        }
        // An old disk beside an old cluster file is a whole group if that had one replica, and the manual forbids it.
        if (kind == Kind.EMPTY || (kind == Kind.ROLLED_BACK && machine.given().voting() > 1)) {
            machine.forgetEpochs();
        }
        damaged.put(machine, kind);
    }

    /** Restarts a machine with code that diverges, which counts as damage until it has joined with the right code. */
    void miscompile(Machine machine) {
        if (isWithinBound(machine, Kind.CORRUPT)) {
            machine.kill();
            machine.startWith(ProbeJars.WRONG);
            damaged.put(machine, Kind.CORRUPT);
        }
    }

    private boolean isWithinBound(Machine machine, Kind kind) {
        // A group that has just been removed still runs, but the cluster no longer lists its members.
        List<Machine> listed = cluster.group(machine.group());
        List<Kind> others = (listed.isEmpty() ? damaged.keySet() : listed)
                .stream()
                        .filter(other -> other.group() == machine.group())
                        .filter(other -> !other.equals(machine) && damaged.containsKey(other))
                        .map(other -> damaged.get(other))
                        .toList();
        int minority = (Math.min(fewestVoting, cluster.topology().voting()) - 1) / 2;
        return others.size() < minority
                && (kind == Kind.EMPTY || others.stream().allMatch(Kind.EMPTY::equals));
    }
}
