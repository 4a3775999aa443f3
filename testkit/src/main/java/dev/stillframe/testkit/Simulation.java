package dev.stillframe.testkit;

import dev.stillframe.core.codec.Codecs;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the clients of one test share. */
final class Simulation {
    final SimulatedCluster cluster;
    final Codecs codecs = new Codecs();

    private final SplittableRandom random;
    private long updates;
    private int settlings;

    Simulation(SimulatedCluster cluster, long seed) {
        this.cluster = cluster;
        this.random = new SplittableRandom(seed);
    }

    String newIdempotencyKey() {
        return "test-" + ++updates;
    }

    /** How often the cluster has settled. A client that has not read since the last time may be behind its messages. */
    int settlings() {
        return settlings;
    }

    void settled() {
        settlings++;
    }

    void send(Request request, @Nullable TestNode only, Consumer<Response> done) {
        new Exchange(cluster, request, only == null ? this::anyNode : _ -> only.number(), done).attempt();
    }

    /** A real client soon learns which nodes are down, so this one knows. */
    private int anyNode(Set<Integer> tried) {
        var running = cluster.machines().stream().filter(Machine::isRunning).toList();
        var fresh = running.stream()
                .filter(machine -> !tried.contains(machine.node()))
                .toList();
        var choice = fresh.isEmpty() ? running : fresh;
        return choice.isEmpty() ? 0 : choice.get(random.nextInt(choice.size())).node();
    }
}
