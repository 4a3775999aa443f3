package dev.stillframe.simulator.scenario;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.history.Reply;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import dev.stillframe.simulator.scale.Arrivals;
import dev.stillframe.simulator.scale.ProbeCalls;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A steady load on a cluster's running readers: pages that touch most groups, updates, and a page with the token of some updates. */
final class Shoppers {
    private static final long SECOND = 1_000_000;
    private static final long GOOD_MICROS = 300_000;

    enum Kind {
        PAGE,
        TOKEN_PAGE,
        UPDATE
    }

    /** Its time counts from {@link #startClock}. */
    record Call(
            Kind kind,
            long sentMicros,
            long tookMicros,
            @Nullable Failure failure) {
        boolean isBad() {
            return failure != null || tookMicros > GOOD_MICROS;
        }
    }

    final SimulatedCluster cluster;
    private final SplittableRandom random;
    private final ProbeCalls probe;
    private final List<Call> calls = new ArrayList<>();
    private long startedMicros = Long.MAX_VALUE;

    Shoppers(Topology topology, int updatesPerSecond, long seed) {
        random = new SplittableRandom(seed);
        cluster = new SimulatedCluster(topology, Limits.DEFAULTS, 512 << 20, seed);
        cluster.machines().forEach(Machine::start);
        cluster.awaitReady();
        probe = new ProbeCalls(topology, random);
        probe.deployOn(cluster);
        new Arrivals(cluster.timeline(), random, () -> updatesPerSecond, () -> send(Kind.UPDATE, null)).start();
        new Arrivals(cluster.timeline(), random, () -> updatesPerSecond, () -> send(Kind.PAGE, null)).start();
        runFor(3_000);
        startClock();
    }

    /** Forgets the calls that were sent so far. */
    void startClock() {
        calls.clear();
        startedMicros = cluster.timeline().nowMicros();
    }

    void runFor(long millis) {
        cluster.timeline().runFor(millis * 1000);
    }

    Stream<Call> calls(Kind kind) {
        return calls.stream().filter(call -> call.kind() == kind);
    }

    /** The seconds in which over a hundredth of the pages that were sent failed or were slow. */
    List<Long> badSeconds() {
        Map<Long, Double> shares = calls.stream()
                .filter(call -> call.kind() != Kind.UPDATE)
                .collect(Collectors.groupingBy(
                        call -> call.sentMicros() / SECOND, Collectors.averagingInt(call -> call.isBad() ? 1 : 0)));
        return shares.keySet().stream()
                .filter(second -> shares.get(second) > 0.01)
                .sorted()
                .toList();
    }

    /** How many groups a process leads. */
    long leadsOf(int process) {
        return cluster.topology().groupNumbers().stream()
                .flatMap(group -> cluster.leader(group).stream())
                .filter(leader -> leader.holder().node() == process)
                .count();
    }

    void send(Kind kind, @Nullable String token) {
        long sentAt = cluster.timeline().nowMicros();
        List<Integer> readers = cluster.topology().readers().stream()
                .filter(reader -> cluster.machine(reader).isRunning())
                .toList();
        int reader = readers.get(random.nextInt(readers.size()));
        cluster.submit(reader, kind == Kind.UPDATE ? probe.put() : probe.read(token), response -> {
            if (sentAt >= startedMicros) {
                long tookMicros = cluster.timeline().nowMicros() - sentAt;
                calls.add(new Call(
                        kind, sentAt - startedMicros, tookMicros, response instanceof Failure why ? why : null));
            }
            if (kind == Kind.UPDATE && response instanceof Answer answer && random.nextInt(8) == 0) {
                send(Kind.TOKEN_PAGE, Reply.Answered.parse(answer.json()).token());
            }
        });
    }
}
