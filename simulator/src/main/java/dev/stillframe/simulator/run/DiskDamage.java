package dev.stillframe.simulator.run;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Damages disks, within the bound that a group survives: a minority.
 * A disk counts as damaged until its replica has joined again.
 */
final class DiskDamage {
    enum Kind {
        EMPTY,
        ROLLED_BACK,
        CORRUPT
    }

    private final SimulatedCluster cluster;
    private final Dice dice;
    private final Set<Machine> damaged = new HashSet<>();
    private final Set<Machine> miscompiled = new HashSet<>();
    private final Map<Machine, MemoryDisk> backups = new HashMap<>();
    private int fewestVoting = Topology.MOST_REPLICAS;

    DiskDamage(SimulatedCluster cluster, Health health, Dice dice) {
        this.cluster = cluster;
        this.dice = dice;
        health.onJoin(machine -> {
            damaged.remove(machine);
            miscompiled.remove(machine);
        });
    }

    /** While groups are resized, the bound is that of the smaller size. */
    void limitTo(int voting) {
        fewestVoting = voting == Topology.MOST_REPLICAS
                ? voting
                : Math.min(voting, cluster.topology().voting());
    }

    boolean isNone() {
        return cluster.machines().stream().noneMatch(damaged::contains);
    }

    /** Takes the copy that a later roll-back returns to. */
    void backUp(Machine machine) {
        backups.put(machine, machine.drive().disk().copy());
    }

    /** Stops a machine and damages its disk, unless that would exceed the bound. */
    void inflict(Machine machine, Kind kind) {
        MemoryDisk backup = backups.get(machine);
        if (!isWithinBound(machine) || (kind == Kind.ROLLED_BACK && backup == null)) {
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
        damaged.add(machine);
    }

    /**
     * Restarts a machine with code that diverges, which counts as damage until it has joined with the right code.
     * A group has one such at most, since two that made the same mistake would vouch for each other's blocks.
     */
    void miscompile(Machine machine) {
        boolean alone =
                miscompiled.stream().noneMatch(other -> !other.equals(machine) && other.group() == machine.group());
        if (alone && isWithinBound(machine)) {
            miscompiled.add(machine);
            machine.kill();
            machine.startWith(ProbeJars.WRONG);
            damaged.add(machine);
        }
    }

    private boolean isWithinBound(Machine machine) {
        // A group that has just been removed still runs, but the cluster no longer lists its members.
        List<Machine> listed = cluster.group(machine.group());
        long others = (listed.isEmpty() ? damaged : listed)
                .stream()
                        .filter(other -> other.group() == machine.group())
                        .filter(other -> !other.equals(machine) && damaged.contains(other))
                        .count();
        int minority = (Math.min(fewestVoting, cluster.topology().voting()) - 1) / 2;
        return others < minority;
    }
}
