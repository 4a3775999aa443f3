package dev.stillframe.simulator;

import dev.stillframe.core.base.cluster.Epoch;
import dev.stillframe.core.base.cluster.Place;
import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Transition;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.host.Directory;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** What one life of a simulated process knows of the cluster's machines. A seat's number stands for its key. */
record SimulatedDirectory(SimulatedCluster cluster, ReplicaProcess process, Machine machine) implements Directory {
    private static final long FOUNDING_MICROS = 20_000;

    static byte[] keyOf(int seat) {
        return new Encoder().i32(seat).toBytes();
    }

    @Override
    public Signers signers() {
        return machine.signers();
    }

    @Override
    public int version() {
        return machine.version();
    }

    @Override
    public void raiseVersion(int version) {
        process.after(0, () -> process.post(_ -> machine.learnVersion(version)));
    }

    @Override
    public int generationOf(int seat) {
        return 0;
    }

    @Override
    public Map<Integer, Place> places() {
        return cluster.spread().places();
    }

    @Override
    public Map<Integer, Place> placesUnder(Epoch next) {
        return cluster.placesUnder(next.topology());
    }

    @Override
    public List<byte[]> keysWithNoEnd() {
        Topology now = machine.settings().topology();
        return IntStream.range(0, now.nodes())
                .filter(seat -> !now.hasNode(seat))
                .mapToObj(SimulatedDirectory::keyOf)
                .filter(key -> !signers().hasEnd(key))
                .toList();
    }

    @Override
    public boolean fits(Epoch next) {
        return true;
    }

    @Override
    public void learn(Epoch epoch) {
        if (epoch.number() > machine.epoch()) {
            List.copyOf(cluster.observers()).forEach(observer -> observer.announcing(machine.holder()));
        }
        process.after(
                0,
                () -> process.post(replica -> {
                    List<Machine> leaving = new Transition(machine.settings().topology(), epoch.topology())
                            .leaving().stream()
                                    .filter(_ -> epoch.number() > machine.epoch())
                                    .map(cluster::machine)
                                    .toList();
                    cluster.reach(epoch.topology());
                    machine.learn(epoch.topology(), epoch.signers(), replica);
                    // They dial this node again once it has cut their links. One that is out of reach lingers under its
                    // old topology.
                    leaving.stream()
                            .filter(each -> cluster.network().links(each.node(), machine.node()))
                            .forEach(each -> each.hear(epoch.topology()));
                }));
    }

    @Override
    public Knock knockOf(int other) {
        if (!cluster.topology().hasNode(other)
                || !cluster.machine(other).isRunning()
                || cluster.network().isCut(other, machine.node())
                || cluster.network().isCut(machine.node(), other)) {
            return Knock.UNHEARD;
        }
        return cluster.machine(other).housemates().stream()
                        .allMatch(seat -> seat.isUp() && seat.replica().isReady())
                ? Knock.READY
                : Knock.RUNNING;
    }

    @Override
    public void found(int group, byte[] founding, Runnable done) {
        process.after(FOUNDING_MICROS, () -> {
            machine.foundings().putIfAbsent(group, founding);
            process.post(_ -> done.run());
        });
    }

    /** Simulated clients go on calling it, as real ones may for a moment. */
    @Override
    public void turnClientsAway() {}

    @Override
    public void stop() {
        process.after(0, machine::drain);
    }
}
