package dev.stillframe.simulator.run;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Damages disks, within the bound that a group survives: a minority. It may also take more of them away for a while.
 * A disk counts as damaged until its replica has joined again.
 */
final class DiskDamage {
    enum Kind {
        EMPTY,
        ROLLED_BACK,
        CORRUPT
    }

    /** A replica has acted within this time on a damaged page that it has read. */
    private static final long NOTICE_MICROS = 1_000_000;

    private static final long POLL_MICROS = 100_000;

    private final SimulatedCluster cluster;
    private final Health health;
    private final Dice dice;
    private final Set<Machine> rotting = new HashSet<>();
    private final Set<Machine> repaired = new HashSet<>();
    private final Set<Machine> damaged = new HashSet<>();
    private final Set<Machine> givenUp = new HashSet<>();
    private final Set<Machine> miscompiled = new HashSet<>();
    private final Map<Machine, MemoryDisk> backups = new HashMap<>();

    /** The disks that are away, while their machines run on empty ones. */
    private final Map<Machine, MemoryDisk> unmounted = new LinkedHashMap<>();

    private int fewestVoting = Topology.MOST_REPLICAS;

    DiskDamage(SimulatedCluster cluster, Health health, Dice dice) {
        this.cluster = cluster;
        this.health = health;
        this.dice = dice;
        health.onJoin(machine -> {
            if (!rotting.contains(machine)) {
                damaged.remove(machine);
            } else if (machine.replica().status().gauges().getOrDefault("page_repairs", 0L) > 0) {
                repaired.add(machine);
            }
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
        return unmounted.isEmpty()
                && givenUp.isEmpty()
                && cluster.machines().stream().noneMatch(damaged::contains);
    }

    /** Counts a machine's disk as lost for as long as a spare may take its place, unless that would exceed the bound. */
    boolean giveUp(Machine machine) {
        List<Machine> replicas = cluster.topology().replicasOn(machine.node()).stream()
                .map(cluster::machine)
                .toList();
        boolean bearable = replicas.stream().allMatch(this::isWithinBound);
        if (bearable) {
            givenUp.addAll(replicas);
        }
        return bearable;
    }

    void takeBack(Machine machine) {
        machine.housemates().forEach(givenUp::remove);
    }

    /** For a replica that has gone to a spare. */
    void noteBlank(Machine replica) {
        damaged.add(replica);
    }

    /** Takes the copy that a later roll-back returns to. */
    void backUp(Machine machine) {
        machine.housemates()
                .forEach(each -> backups.put(each, each.drive().disk().copy()));
    }

    /**
     * Stops a machine and damages its disk, unless that would exceed the bound. On a shared node that strikes the whole disk, or
     * else one folder: a replica's, or the node's own with the journal of all their logs.
     */
    void inflict(Machine machine, Kind kind) {
        List<Machine> replicas = replicasBeside(machine);
        if (!replicas.stream().allMatch(this::isWithinBound)
                || (kind == Kind.ROLLED_BACK && !backups.containsKey(machine))) {
            return;
        }
        if (kind == Kind.CORRUPT && dice.chance(0.5) && rot(machine)) {
            return;
        }
        machine.cutPower();
        List<Machine> folders = machine.housemates();
        (folders.size() == 1 || dice.chance(0.5) ? folders : List.of(dice.pick(folders)))
                .forEach(each -> damage(each, kind));
        damaged.addAll(replicas);
    }

    /**
     * Restarts most of a group's machines before their disks are mounted. That is beyond the bound, but nobody consents to a loss, so
     * the group must wait. Returns false if other damage is under way.
     */
    boolean unmountMost(List<Machine> members) {
        if (!isNone()
                || fewestVoting != Topology.MOST_REPLICAS
                || !cluster.machines().stream().allMatch(health::hasEverJoined)) {
            return false;
        }
        for (Machine machine :
                dice.some(members, dice.between(cluster.topology().majority(), members.size()))) {
            cluster.trace().note(() -> machine.name() + " restarts without its disk");
            machine.cutPower();
            for (Machine each : machine.housemates()) {
                unmounted.put(each, each.drive().disk().copy());
                each.drive().insert(new MemoryDisk());
            }
            machine.start();
        }
        return true;
    }

    /** A group that has gone on beside the empty disks now finds them old copies. */
    void remount() {
        unmounted.keySet().forEach(Machine::cutPower);
        unmounted.forEach((machine, disk) -> {
            cluster.trace().note(() -> machine.name() + " gets its disk back");
            machine.drive().insert(disk);
            damaged.addAll(replicasBeside(machine).stream()
                    .filter(each -> each.settings().hasGroup())
                    .toList());
        });
        unmounted.clear();
    }

    /** Damages some pages for a while, under a replica that goes on running. Returns false if it has none. */
    private boolean rot(Machine machine) {
        RottenPages pages = rotting.contains(machine)
                ? null
                : RottenPages.on(machine.drive().diskToDamage(), dice);
        if (pages == null) {
            return false;
        }
        cluster.trace().note(() -> machine.name() + " has part of " + pages.name() + " damaged");
        rotting.add(machine);
        damaged.add(machine);
        health.expectRepairOf(machine);
        repaired.remove(machine);
        cluster.timeline().after(dice.duration(500, 3_000), () -> endRot(machine, pages));
        return true;
    }

    /** Damage that its replica has met stays, since the replica must get over that by itself. */
    private void endRot(Machine machine, RottenPages pages) {
        if (!health.hasJoined(machine) && cluster.machines().contains(machine)) {
            cluster.timeline().after(POLL_MICROS, () -> endRot(machine, pages));
            return;
        }
        if (!repaired.contains(machine)) {
            pages.undo(machine.drive().disk());
        }
        cluster.timeline().after(NOTICE_MICROS, () -> {
            rotting.remove(machine);
            if (health.hasJoined(machine) && !miscompiled.contains(machine)) {
                damaged.remove(machine);
            }
        });
    }

    private void damage(Machine machine, Kind kind) {
        MemoryDisk backup = backups.get(machine);
        cluster.trace().note(() -> machine.name() + " has its disk " + kind);
        if (kind == Kind.CORRUPT) {
            machine.drive().diskToDamage().corrupt(dice.random());
            health.expectRepairOf(machine);
        } else {
            machine.drive().insert(kind == Kind.ROLLED_BACK && backup != null ? backup.copy() : new MemoryDisk());
        }
        // An old disk beside an old cluster file is a whole group if that had one replica, and the manual forbids it.
        if (kind == Kind.EMPTY || (kind == Kind.ROLLED_BACK && machine.given().voting() > 1)) {
            machine.forgetEpochs();
        }
    }

    /**
     * Restarts a machine with code that diverges, which counts as damage until it has joined with the right code.
     * A group has one such at most, since two that made the same mistake would vouch for each other's blocks.
     */
    void miscompile(Machine machine) {
        List<Machine> replicas = replicasBeside(machine);
        if (replicas.stream().allMatch(each -> wouldDivergeAlone(each) && isWithinBound(each))) {
            miscompiled.addAll(replicas);
            machine.kill();
            machine.startWith(ProbeJars.WRONG);
            damaged.addAll(replicas);
        }
    }

    private boolean wouldDivergeAlone(Machine machine) {
        return miscompiled.stream().noneMatch(other -> !other.equals(machine) && other.group() == machine.group());
    }

    /** With itself. */
    private List<Machine> replicasBeside(Machine machine) {
        return machine.housemates().stream()
                .filter(each -> each.equals(machine) || cluster.topology().isVoter(each.node()))
                .toList();
    }

    private boolean isWithinBound(Machine machine) {
        // A group that has just been removed still runs, but the cluster no longer lists its members.
        List<Machine> listed = cluster.group(machine.group());
        long others = (listed.isEmpty() ? damaged : listed)
                .stream()
                        .filter(other -> other.group() == machine.group())
                        .filter(other -> !other.equals(machine) && (damaged.contains(other) || givenUp.contains(other)))
                        .count();
        int minority = (Math.min(fewestVoting, cluster.topology().voting()) - 1) / 2;
        return others < minority && unmounted.isEmpty();
    }
}
