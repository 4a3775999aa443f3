package dev.stillframe.testkit;

import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/** One call, tried at one node after another as the real clients do, in simulated time. */
final class Exchange {
    private static final long PATIENCE_MICROS = 10_000_000;
    private static final long PAUSE_MICROS = 50_000;

    /** How long past its deadline a request is given up for lost. */
    private static final long GRACE_MICROS = 200_000;

    /** The first attempts end early, in case their nodes are cut off. */
    private static final int SHORT_ATTEMPTS = 3;

    private static final long SHORT_MICROS = 1_000_000;

    private static final Failure SILENCE = new Failure(Code.OUTCOME_UNKNOWN, "the node did not answer");

    private final SimulatedCluster cluster;
    private final Request request;
    /** Picks a node, given those that this call has tried. */
    private final ToIntFunction<Set<Integer>> nodes;

    private final Set<Integer> tried = new HashSet<>();
    private final Consumer<Response> done;
    private final long giveUpAtMicros;
    private int attemptsEnded;
    private boolean inDoubt;

    Exchange(SimulatedCluster cluster, Request request, ToIntFunction<Set<Integer>> nodes, Consumer<Response> done) {
        this.cluster = cluster;
        this.request = request;
        this.nodes = nodes;
        this.done = done;
        this.giveUpAtMicros = cluster.timeline().nowMicros() + PATIENCE_MICROS;
    }

    void attempt() {
        int attempt = attemptsEnded;
        int node = nodes.applyAsInt(tried);
        tried.add(node);
        cluster.submit(node, request, response -> ended(attempt, response));
        long allowedMicros = request.allowedMicros(cluster.limits());
        long waitMicros = attempt < SHORT_ATTEMPTS ? Math.min(allowedMicros, SHORT_MICROS) : allowedMicros;
        cluster.timeline().after(waitMicros + GRACE_MICROS, () -> ended(attempt, SILENCE));
    }

    private void ended(int attempt, Response response) {
        if (attempt != attemptsEnded) {
            return;
        }
        attemptsEnded++;
        if (!(response instanceof Failure failure) || !(failure.code().isPassing() || isUnknown(failure))) {
            done.accept(response);
            return;
        }
        inDoubt |= isUnknown(failure);
        if (cluster.timeline().nowMicros() < giveUpAtMicros) {
            cluster.timeline().after(PAUSE_MICROS, this::attempt);
        } else if (inDoubt && request.update()) {
            done.accept(new Failure(Code.OUTCOME_UNKNOWN, failure.message()));
        } else {
            done.accept(isUnknown(failure) ? new Failure(Code.UNAVAILABLE, failure.message()) : failure);
        }
    }

    private static boolean isUnknown(Failure failure) {
        return failure.code() == Code.OUTCOME_UNKNOWN;
    }
}
