package dev.stillframe.simulator.scale;

import dev.stillframe.core.app.ApplicationJar;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.examples.probe.Probe;
import dev.stillframe.history.Json;
import dev.stillframe.history.probe.Argument;
import dev.stillframe.history.probe.Step;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Random calls to {@code probe}, which is spread so that each group has at least two cells. */
public final class ProbeCalls {
    private static final int CELLS_PER_SPREAD = 24;
    private static final int CELLS_PER_READ = 10;
    private static final int CELLS_PER_CHAIN = 3;
    private static final int KEYS = 100;

    private final RandomGenerator random;
    private final int spread;
    private final int cells;

    public ProbeCalls(Topology topology, RandomGenerator random) {
        this.random = random;
        spread = Math.ceilDiv(2 * topology.groupBound(), CELLS_PER_SPREAD);
        cells = CELLS_PER_SPREAD * spread;
    }

    public void deployOn(SimulatedCluster cluster) {
        cluster.deploy(ApplicationJar.of(Probe.class), spread);
    }

    /** Walks ten cells. */
    public Request read(@Nullable String token) {
        int first = random.nextInt(cells);
        return Request.read(
                cell(first),
                "walk",
                Json.write(walk(first, CELLS_PER_READ, cells).walk()),
                token);
    }

    public Request put() {
        return update(random.nextInt(cells), new Argument.Put(key(), Long.toHexString(random.nextLong())));
    }

    /** Weighs as much in logs and feeds as many small puts. No read asks for its key. */
    Request bulkyPut(int bytes) {
        String value = Long.toHexString(random.nextLong()) + "x".repeat(bytes);
        return update(random.nextInt(cells), new Argument.Put("bulk", value));
    }

    /** Records a walk of three other cells. */
    Request chained() {
        int cell = random.nextInt(cells);
        return update(cell, new Argument.Recording("chained", walk(cell + 1, CELLS_PER_CHAIN, cells - 1), false));
    }

    private Request update(int cell, Argument argument) {
        return Request.update(cell(cell), argument.method(), Json.write(argument), null);
    }

    /** It stays among the {@code range} cells from its first one on. */
    private Step walk(int first, int count, int range) {
        List<Step> calls = IntStream.range(1, count)
                .mapToObj(_ -> new Step(cell(first + random.nextInt(1, range)), List.of(key()), null, List.of()))
                .toList();
        return new Step(cell(first), List.of(key()), null, calls);
    }

    private String cell(int number) {
        return "cell-" + number % cells;
    }

    private String key() {
        return "key-" + random.nextInt(KEYS);
    }
}
