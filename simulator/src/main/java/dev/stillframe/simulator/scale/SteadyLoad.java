package dev.stillframe.simulator.scale;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.history.Reply;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import dev.stillframe.simulator.Traffic;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The same load for each group, whatever the size of the cluster. One update in ten reads.
 * Some updates are followed at once by a read with their token. Calls go to
 * the readers, or to any node if there are none.
 */
public final class SteadyLoad {
    private static final double CHAINED_SHARE = 0.1;
    private static final double FOLLOWED_SHARE = 0.1;
    private static final long WARM_UP_MICROS = 2_000_000;
    private static final long SECOND_MICROS = 1_000_000;
    /** A simulated store is a fraction of this, and a reader's then holds every table. */
    private static final long HEAP_BYTES = 512 << 20;

    /** With the network's own latency, this makes the round trip of small virtual machines: about 1 ms. */
    private static final long ONE_WAY_MICROS = 100;

    /** The middle and the 99th percentile of some times, or zeros if there are none. */
    public record Latency(long medianMicros, long p99Micros) {
        static Latency of(LongStream.Builder micros) {
            long[] sorted = micros.build().sorted().toArray();
            int count = sorted.length;
            return count == 0 ? new Latency(0, 0) : new Latency(sorted[count / 2], sorted[count * 99 / 100]);
        }

        @Override
        public String toString() {
            return String.format(Locale.ROOT, "%.1f, %.1f", medianMicros / 1e3, p99Micros / 1e3);
        }
    }

    /**
     * What is offered for each group in a second.
     *
     * @param strike whether a tenth of the nodes is killed and another tenth slowed, 3 s before the count begins
     */
    public record Offer(double reads, double updates, boolean strike) {}

    /**
     * One second's figures. Latency is the protocol's alone: code takes no time here.
     *
     * @param batchesPerGroup what all nodes together send, divided by the groups
     * @param busiestBatches the most that one node sends and receives
     */
    public record Report(
            Topology topology,
            long batchesPerGroup,
            long bytesPerGroup,
            long busiestBatches,
            Latency updates,
            Latency chained,
            Latency reads,
            Latency tokenReads,
            long failures) {
        private static final String COLUMNS = "%6s %7s %13s %8s %12s %14s %14s %14s %14s %6s";

        /** Times are the median and the 99th percentile, in milliseconds. */
        public static final String HEADING = COLUMNS.formatted(
                "groups",
                "readers",
                "batches/group",
                "kB/group",
                "busiest node",
                "update",
                "chained",
                "read",
                "token read",
                "failed");

        public String line() {
            return COLUMNS.formatted(
                    topology.groupBound(),
                    topology.readers().size(),
                    batchesPerGroup,
                    bytesPerGroup / 1000,
                    busiestBatches,
                    updates,
                    chained,
                    reads,
                    tokenReads,
                    failures);
        }
    }

    private final SimulatedCluster cluster;
    private final SplittableRandom random;
    private final ProbeCalls calls;
    private final LongStream.Builder readMicros = LongStream.builder();
    private final LongStream.Builder tokenReadMicros = LongStream.builder();
    private final LongStream.Builder updateMicros = LongStream.builder();
    private final LongStream.Builder chainedMicros = LongStream.builder();
    private List<Integer> doors;
    private boolean measuring;
    private long failures;

    private SteadyLoad(Topology topology, Limits limits, long seed) {
        random = new SplittableRandom(seed);
        calls = new ProbeCalls(topology, random);
        cluster = new SimulatedCluster(topology, limits, HEAP_BYTES, random.nextLong());
        cluster.machines().forEach(Machine::start);
        cluster.awaitReady();
        calls.deployOn(cluster);
        Set<Integer> all = Set.copyOf(cluster.nodes(_ -> true));
        cluster.network().add(LinkFault.lag(all, all, ONE_WAY_MICROS));
        doors = topology.readers().isEmpty() ? topology.processes() : topology.readers();
    }

    /** Gives that role to a follower in each of so many groups. */
    public static Topology withReaders(Topology topology, int count) {
        return topology.withReaders(IntStream.range(0, count)
                .map(reader -> reader * topology.groupBound() / count)
                .mapToObj(group -> topology.node(group, topology.preferredLeader(group) + topology.replicas() - 1))
                .toList());
    }

    /** Has as few sets of shared nodes as can each be led by one node, and readers with no vote. */
    public static Topology sharedWithReaders(int groups, int replicas, int count) {
        int sets = Math.ceilDiv(groups, Topology.MOST_LED_TOGETHER);
        return new Topology(groups, replicas).onSharedNodes(sets * replicas).withReadersApart(count);
    }

    public static Report measure(Topology topology, Limits limits, Offer offer, long seed) {
        return new SteadyLoad(topology, limits, seed).play(offer);
    }

    private Report play(Offer offer) {
        int groups = cluster.topology().groupCount();
        new Arrivals(cluster.timeline(), random, () -> offer.reads() * groups, () -> read(null, readMicros)).start();
        new Arrivals(cluster.timeline(), random, () -> offer.updates() * groups, this::update).start();
        cluster.timeline().runFor(WARM_UP_MICROS);
        if (offer.strike()) {
            Strike.hit(cluster);
            doors = doors.stream().filter(Strike::spares).toList();
            cluster.timeline().runFor(3 * SECOND_MICROS);
        }
        return measure();
    }

    private Report measure() {
        Map<Integer, Traffic> before =
                cluster.machines().stream().collect(Collectors.toMap(Machine::node, Machine::traffic));
        measuring = true;
        cluster.timeline().runFor(SECOND_MICROS);
        List<Traffic> traffic = cluster.machines().stream()
                .map(machine -> machine.traffic().since(Objects.requireNonNull(before.get(machine.node()))))
                .toList();
        int groups = cluster.topology().groupBound();
        return new Report(
                cluster.topology(),
                traffic.stream().mapToLong(Traffic::batchesSent).sum() / groups,
                traffic.stream().mapToLong(Traffic::bytesSent).sum() / groups,
                traffic.stream()
                        .mapToLong(node -> node.batchesSent() + node.batchesReceived())
                        .max()
                        .orElseThrow(),
                Latency.of(updateMicros),
                Latency.of(chainedMicros),
                Latency.of(readMicros),
                Latency.of(tokenReadMicros),
                failures);
    }

    private void read(@Nullable String token, LongStream.Builder latencies) {
        send(calls.read(token), latencies, _ -> {});
    }

    private void update() {
        boolean chained = random.nextDouble() < CHAINED_SHARE;
        send(chained ? calls.chained() : calls.put(), chained ? chainedMicros : updateMicros, answer -> {
            if (random.nextDouble() < FOLLOWED_SHARE) {
                read(Reply.Answered.parse(answer.json()).token(), tokenReadMicros);
            }
        });
    }

    private void send(Request request, LongStream.Builder latencies, Consumer<Answer> then) {
        long sentMicros = cluster.timeline().nowMicros();
        cluster.submit(doors.get(random.nextInt(doors.size())), request, response -> {
            if (response instanceof Answer answer) {
                if (measuring) {
                    latencies.add(cluster.timeline().nowMicros() - sentMicros);
                }
                then.accept(answer);
            } else if (measuring) {
                failures++;
            }
        });
    }
}
