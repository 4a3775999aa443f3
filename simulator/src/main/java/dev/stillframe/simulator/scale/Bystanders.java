package dev.stillframe.simulator.scale;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.history.Json;
import dev.stillframe.history.Reply;
import dev.stillframe.history.probe.Argument;
import dev.stillframe.history.probe.Step;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Troubles one group, and times the calls that touch it apart from those that do not. Code takes no time here. */
public final class Bystanders {
    private static final int UPDATES_PER_GROUP = 100;
    private static final int PAGES_PER_GROUP = 30;
    private static final double FOLLOWED_SHARE = 0.2;
    private static final int CELLS_PER_PAGE = 6;
    private static final long WARM_UP_MICROS = 2_000_000;
    private static final long HEAP_BYTES = 512 << 20;
    private static final List<String> KEYS = List.of("k");

    /** A token page carries the token of an unrelated update that has just been acknowledged. */
    public enum Kind {
        UNRELATED_UPDATE,
        UNRELATED_PAGE,
        UNRELATED_TOKEN_PAGE,
        UPDATE,
        PAGE,
        TOKEN_PAGE
    }

    /** How the calls of one kind went. */
    public record Figures(SteadyLoad.Latency latency, int failures) {}

    private final SimulatedCluster cluster;
    private final SplittableRandom random;
    private final List<String> struck = new ArrayList<>();
    private final List<String> spared = new ArrayList<>();
    private final Map<Kind, LongStream.Builder> micros = new EnumMap<>(Kind.class);
    private final int[] failures = new int[Kind.values().length];
    private boolean measuring;
    private int open;

    private Bystanders(Topology topology, int group, long seed) {
        random = new SplittableRandom(seed);
        cluster = new SimulatedCluster(topology, Limits.DEFAULTS, HEAP_BYTES, random.nextLong());
        cluster.machines().forEach(Machine::start);
        cluster.awaitReady();
        new ProbeCalls(topology, random).deployOn(cluster);

        for (int number = 0; number < topology.groupCount(); number++) {
            (number == group ? struck : spared).add("cell-" + number);
        }
    }

    /** Calls go to the topology's readers. */
    public static Map<Kind, Figures> measure(Topology topology, Trouble trouble, int group, long forMicros, long seed) {
        return measure(topology, cluster -> trouble.begin(cluster, group), group, forMicros, seed);
    }

    /** The same, for any fault. */
    public static Map<Kind, Figures> measure(
            Topology topology, Consumer<SimulatedCluster> fault, int group, long forMicros, long seed) {
        return new Bystanders(topology, group, seed).play(fault, forMicros);
    }

    private Map<Kind, Figures> play(Consumer<SimulatedCluster> fault, long forMicros) {
        int groups = cluster.topology().groupCount();
        new Arrivals(cluster.timeline(), random, () -> UPDATES_PER_GROUP * groups, this::update).start();
        new Arrivals(cluster.timeline(), random, () -> PAGES_PER_GROUP * groups, () -> page(null)).start();
        cluster.timeline().runFor(WARM_UP_MICROS);

        measuring = true;
        fault.accept(cluster);
        cluster.timeline().runFor(forMicros);
        measuring = false;
        cluster.await("the last answers", () -> open == 0);

        Map<Kind, Figures> figures = new EnumMap<>(Kind.class);
        for (Kind kind : Kind.values()) {
            figures.put(kind, new Figures(SteadyLoad.Latency.of(microsOf(kind)), failures[kind.ordinal()]));
        }
        return figures;
    }

    private void update() {
        boolean touches = random.nextInt(cluster.topology().groupCount()) == 0;
        byte[] put = Json.write(new Argument.Put(KEYS.getFirst(), Long.toHexString(random.nextLong())));
        send(touches ? Kind.UPDATE : Kind.UNRELATED_UPDATE, Request.update(cell(touches), "put", put, null), answer -> {
            if (!touches && random.nextDouble() < FOLLOWED_SHARE) {
                page(Reply.Answered.parse(answer.json()).token());
            }
        });
    }

    private void page(@Nullable String token) {
        boolean touches = random.nextBoolean();
        List<Step> calls = Stream.generate(() -> new Step(cell(false), KEYS, null, List.of()))
                .limit(CELLS_PER_PAGE)
                .toList();
        String first = cell(touches);
        var walk = new Argument.Walk(
                KEYS,
                null,
                calls.stream().filter(call -> !call.service().equals(first)).toList());
        Kind plain = touches ? Kind.PAGE : Kind.UNRELATED_PAGE;
        Kind withToken = touches ? Kind.TOKEN_PAGE : Kind.UNRELATED_TOKEN_PAGE;
        send(token == null ? plain : withToken, Request.read(first, "walk", Json.write(walk), token), _ -> {});
    }

    private String cell(boolean ofStruckGroup) {
        List<String> cells = ofStruckGroup ? struck : spared;
        return cells.get(random.nextInt(cells.size()));
    }

    private void send(Kind kind, Request request, Consumer<Answer> then) {
        boolean counted = measuring;
        long sentAt = cluster.timeline().nowMicros();
        List<Integer> readers = cluster.topology().readers();
        open += counted ? 1 : 0;
        cluster.submit(readers.get(random.nextInt(readers.size())), request, response -> {
            open -= counted ? 1 : 0;
            if (response instanceof Answer answer) {
                if (counted) {
                    microsOf(kind).add(cluster.timeline().nowMicros() - sentAt);
                }
                then.accept(answer);
            } else if (counted) {
                failures[kind.ordinal()]++;
            }
        });
    }

    private LongStream.Builder microsOf(Kind kind) {
        return micros.computeIfAbsent(kind, _ -> LongStream.builder());
    }
}
