package dev.stillframe.simulator.scale;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.history.Reply;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Checks P11 on machines whose work takes time. The readers are half busy with reads, and each group's updates weigh as
 * much as the peak's. Then comes one {@link Cause}. Clients use the readers that are ready, and any node if none is.
 */
public final class OverloadRun {
    private static final long SECOND_MICROS = 1_000_000;
    private static final int READS_PER_CORE = 4_000;
    private static final int UPDATES_PER_GROUP = 25;
    private static final int UPDATE_BYTES = 2_000;
    private static final double CHAINED_SHARE = 0.1;
    private static final double FOLLOWED_SHARE = 0.5;

    /** In the first second few reads come, from which the readers learn what to hold. */
    private static final double FIRST_READS = 0.05;

    /** Drawing a read costs more than simulating it, so they repeat. */
    private static final int DISTINCT_READS = 4_096;

    /** A simulated store is a fraction of this, and a reader's then holds ten seconds of 120 groups' changes. */
    private static final long HEAP_BYTES = 12L << 30;

    /** With the network's own latency, this makes the round trip of a tunnelled network: about 2.4 ms. */
    private static final long ONE_WAY_MICROS = 800;

    private static final long PROBE_MICROS = 250_000;

    private final SimulatedCluster cluster;
    private final Cause cause;
    private final int readerCores;
    private final SplittableRandom random;
    private final ProbeCalls calls;
    private final List<Request> usualReads;
    private final List<Second> reads = new ArrayList<>();
    private final List<Second> updates = new ArrayList<>();
    private List<Integer> doors = List.of();
    private double load = 1;
    private double readFactor = FIRST_READS;

    private OverloadRun(Topology topology, int readerCores, Cause cause, long seed) {
        this.cause = cause;
        this.readerCores = readerCores;
        random = new SplittableRandom(seed);
        calls = new ProbeCalls(topology, random);
        usualReads =
                Stream.generate(() -> calls.read(null)).limit(DISTINCT_READS).toList();
        cluster = new SimulatedCluster(topology, Limits.DEFAULTS, HEAP_BYTES, random.nextLong());
        Set<Integer> all = Set.copyOf(cluster.nodes(_ -> true));
        cluster.network().add(LinkFault.lag(all, all, ONE_WAY_MICROS));
        for (Machine machine : cluster.machines()) {
            boolean reader = machine.settings().isReader();
            machine.processor().priceAllWork(reader ? readerCores : 1);
            machine.start();
            machine.processor().warmUp(reader);
        }
        cluster.awaitReady();
        calls.deployOn(cluster);
        cluster.timeline().runFor(SECOND_MICROS);
    }

    /** The topology needs readers. One of four cores gets about the reads of a real one. */
    public static OverloadReport play(Topology topology, int readerCores, Cause cause, long seed) {
        return new OverloadRun(topology, readerCores, cause, seed).play();
    }

    private OverloadReport play() {
        Topology topology = cluster.topology();
        int usualRate = topology.readers().size() * readerCores * READS_PER_CORE;
        probe();
        new Arrivals(cluster.timeline(), random, () -> load * readFactor * usualRate, this::read).start();
        new Arrivals(cluster.timeline(), random, () -> load * UPDATES_PER_GROUP * topology.groupCount(), this::update)
                .start();
        Strain strain = new Strain(cluster);
        var _ = strain.look();
        List<String> strains = new ArrayList<>();
        for (int second = -OverloadReport.CALM_SECONDS; second < OverloadReport.secondsFrom(cause); second++) {
            if (second == 0) {
                cause.begin(cluster);
            }
            readFactor = second < -1 ? FIRST_READS : second >= 0 && second < cause.seconds ? cause.readFactor() : 1;
            reads.add(new Second());
            updates.add(new Second());
            cluster.timeline().runFor(SECOND_MICROS);
            strains.add(strain.look());
        }
        load = 0;
        cluster.timeline().runFor(Second.GOOD_MICROS);
        return new OverloadReport(cause, usualRate, reads, updates, strains);
    }

    /** As a client learns from its probes, and from slow answers. */
    private void probe() {
        List<Integer> readers = usable(cluster.topology().readers());
        doors = readers.isEmpty() ? usable(cluster.topology().nodeNumbers()) : readers;
        doors = doors.isEmpty() ? cluster.topology().nodeNumbers() : doors;
        cluster.timeline().after(PROBE_MICROS, this::probe);
    }

    private List<Integer> usable(List<Integer> nodes) {
        return nodes.stream()
                .filter(node -> cluster.machine(node).isRunning()
                        && cluster.machine(node).replica().isReady()
                        && cluster.network().delivers(node == 0 ? 1 : 0, node, Second.PROMPT_MICROS))
                .toList();
    }

    private void read() {
        send(usualReads.get(random.nextInt(DISTINCT_READS)), reads.getLast(), _ -> {});
    }

    private void update() {
        Request update = random.nextDouble() < CHAINED_SHARE ? calls.chained() : calls.bulkyPut(UPDATE_BYTES);
        send(update, updates.getLast(), answer -> {
            if (load > 0 && random.nextDouble() < FOLLOWED_SHARE) {
                send(calls.read(Reply.Answered.parse(answer.json()).token()), reads.getLast(), _ -> {});
            }
        });
    }

    private void send(Request request, Second second, Consumer<Answer> then) {
        long sentMicros = cluster.timeline().nowMicros();
        second.sent();
        cluster.submit(doors.get(random.nextInt(doors.size())), request, response -> {
            second.ended(response, cluster.timeline().nowMicros() - sentMicros);
            if (response instanceof Answer answer) {
                then.accept(answer);
            }
        });
    }
}
