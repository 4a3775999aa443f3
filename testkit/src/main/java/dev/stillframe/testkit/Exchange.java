package dev.stillframe.testkit;

import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** One call, tried at one node after another as the real clients do, in simulated time. */
final class Exchange {
    private static final long PATIENCE_MICROS = 10_000_000;
    private static final long PAUSE_MICROS = 50_000;

    /** How long past its deadline a request is given up for lost. */
    private static final long GRACE_MICROS = 200_000;

    private static final Failure SILENCE = new Failure(Code.OUTCOME_UNKNOWN, "the node did not answer");

    private final SimulatedCluster cluster;
    private final Request request;
    private final IntSupplier nodes;
    private final Consumer<Response> done;
    private final long giveUpAtMicros;
    private int attemptsEnded;
    private boolean inDoubt;

    Exchange(SimulatedCluster cluster, Request request, IntSupplier nodes, Consumer<Response> done) {
        this.cluster = cluster;
        this.request = request;
        this.nodes = nodes;
        this.done = done;
        this.giveUpAtMicros = cluster.timeline().nowMicros() + PATIENCE_MICROS;
    }

    void attempt() {
        int attempt = attemptsEnded;
        cluster.submit(nodes.getAsInt(), request, response -> ended(attempt, response));
        cluster.timeline().after(request.allowedMicros(cluster.limits()) + GRACE_MICROS, () -> ended(attempt, SILENCE));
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
