package dev.stillframe.simulator;

import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.Tag;
import dev.stillframe.core.runtime.link.Via;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The links between machines. A link with no fault delivers every batch once and in order, as TCP does. */
public final class Network {
    private static final long LEAST_LATENCY_MICROS = 100;
    private static final long MOST_LATENCY_MICROS = 700;

    /** A replica may use a closed link as a hint, but must not count on hearing of it. */
    private static final double HINT_CHANCE = 0.5;

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final List<LinkFault> given = new ArrayList<>();
    /** The same, each among processes. */
    private final List<LinkFault> faults = new ArrayList<>();

    private final List<PoorLinks> poor = new ArrayList<>();
    private @Nullable Tag lostKind;
    private long[][] lastArrivalMicros = {};

    Network(SimulatedCluster cluster, RandomGenerator random) {
        this.cluster = cluster;
        this.random = random;
    }

    void makeRoomFor(int nodes) {
        long[][] before = lastArrivalMicros;
        lastArrivalMicros = new long[nodes][];
        Arrays.setAll(
                lastArrivalMicros, from -> from < before.length ? Arrays.copyOf(before[from], nodes) : new long[nodes]);
    }

    /** Applies a fault on top of the others, to batches that are sent from now on. */
    public void add(LinkFault fault) {
        cluster.trace().note(() -> "network adds " + fault);
        given.add(fault);
        faults.add(fault.amongProcesses(cluster.topology()));
    }

    public void add(PoorLinks links) {
        cluster.trace().note(() -> "network adds that " + links);
        poor.add(links);
    }

    /** What they hold back now stays as late, but holds up nothing further, as when a link is dialled again. */
    public void remove(PoorLinks links) {
        cluster.trace().note(() -> "network removes that " + links);
        if (poor.remove(links)) {
            redial(links.process);
        }
    }

    /** From now on, every message of one kind between separate nodes is lost, whatever else is healed. Null ends that. */
    public void loseEvery(@Nullable Tag kind) {
        lostKind = kind;
    }

    public void remove(LinkFault fault) {
        int index = given.indexOf(fault);
        if (index >= 0) {
            given.remove(index);
            faults.remove(index);
            cluster.trace().note(() -> "network removes " + fault);
        }
    }

    public void heal() {
        cluster.trace().note(() -> "network heals");
        given.clear();
        faults.clear();
        List.copyOf(poor).forEach(this::remove);
    }

    /** Whether every batch gets from one node to another, delayed by faults for no more than {@code micros}. */
    public boolean delivers(int from, int to, long micros) {
        int sender = cluster.topology().holderOf(from);
        int receiver = cluster.topology().holderOf(to);
        if (poor.stream().anyMatch(links -> links.liesBetween(sender, receiver))) {
            return false;
        }
        long delayMicros = 0;
        for (LinkFault fault : faults) {
            if (liesBetween(fault, from, to)) {
                if (fault.loss() > 0) {
                    return false;
                }
                delayMicros += fault.lagMicros() + fault.jitterMicros();
            }
        }
        return delayMicros <= micros;
    }

    /** Whether no fault lies between two nodes, either way. */
    public boolean links(int one, int other) {
        return one == other || (delivers(one, other, 0) && delivers(other, one, 0));
    }

    /** Whether nothing at all gets from one node to another. */
    public boolean isCut(int from, int to) {
        return faults.stream().anyMatch(fault -> fault.loss() == 1 && liesBetween(fault, from, to));
    }

    private boolean liesBetween(LinkFault fault, int from, int to) {
        int sender = cluster.topology().holderOf(from);
        int receiver = cluster.topology().holderOf(to);
        return (sender != receiver || from == to) && fault.appliesTo(sender, receiver);
    }

    void send(Machine sender, int to, byte[] batch, long afterMicros) {
        int from = sender.node();
        Topology topology = sender.settings().topology();
        Signers signers = sender.signers();
        int version = sender.version();
        long lagMicros = 0;
        long jitterMicros = 0;
        int copies = 1;
        for (LinkFault fault : faults) {
            if (fault.appliesTo(from, to)) {
                if (random.nextDouble() < fault.loss()) {
                    return;
                }
                copies += random.nextDouble() < fault.repeats() ? 1 : 0;
                lagMicros += fault.lagMicros();
                jitterMicros += fault.jitterMicros();
            }
        }
        long throughMicros = cluster.timeline().nowMicros() + afterMicros;
        for (PoorLinks links : poor) {
            if (links.liesBetween(from, to)) {
                throughMicros =
                        links.arrivalMicros(from, batch.length, throughMicros, lastArrivalMicros[from][to], random);
            }
        }
        long inOrderMicros = Math.max(throughMicros + latencyMicros(), lastArrivalMicros[from][to]);
        lastArrivalMicros[from][to] = inOrderMicros;
        for (int copy = 0; copy < copies; copy++) {
            long arrivalMicros = inOrderMicros + lagMicros + random.nextLong(jitterMicros + 1);
            cluster.timeline().at(arrivalMicros, () -> arrive(sender, topology, signers, version, to, batch));
        }
    }

    /** Tells the nodes that can still hear a machine that its process has ended, or else none of them. */
    void closeLinks(int node) {
        if (random.nextDouble() < HINT_CHANCE) {
            for (int peer = 0; peer < lastArrivalMicros.length; peer++) {
                if (lastArrivalMicros[peer][node] > 0 && !isCut(node, peer)) {
                    hint(peer, node);
                }
            }
        }
    }

    private void redial(int process) {
        long now = cluster.timeline().nowMicros();
        for (int peer = 0; peer < lastArrivalMicros.length; peer++) {
            lastArrivalMicros[process][peer] = Math.min(lastArrivalMicros[process][peer], now);
            lastArrivalMicros[peer][process] = Math.min(lastArrivalMicros[peer][process], now);
        }
    }

    long latencyMicros() {
        return random.nextLong(LEAST_LATENCY_MICROS, MOST_LATENCY_MICROS);
    }

    private void arrive(Machine sender, Topology topology, Signers signers, int version, int to, byte[] batch) {
        int from = sender.node();
        if (!cluster.holdsSeat(sender)) {
            return;
        }
        Machine receiver = cluster.processAt(to);
        if (receiver.isUp()) {
            receiver.receive(
                    from, topology, signers, version, lostKind == null ? batch : without(lostKind, batch, topology));
        } else if (random.nextDouble() < HINT_CHANCE / 10) {
            hint(from, to);
        }
    }

    private static byte[] without(Tag kind, byte[] batch, Topology topology) {
        Decoder in = new Decoder(batch);
        Encoder out = new Encoder().i64(in.i64());
        while (in.remaining() > 0) {
            Tag tag = in.oneOf(Tag.values());
            byte[] body = in.bytes();
            if ((tag == Tag.VIA ? Via.read(new Decoder(body), topology).inner() : tag) != kind) {
                out.u8(tag.ordinal()).bytes(body);
            }
        }
        return out.toBytes();
    }

    private void hint(int listener, int lost) {
        cluster.timeline()
                .after(latencyMicros(), () -> cluster.machine(listener).linkDown(lost));
    }
}
