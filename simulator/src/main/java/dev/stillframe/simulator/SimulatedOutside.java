package dev.stillframe.simulator;

import dev.stillframe.core.runtime.host.OutsideReply;
import dev.stillframe.core.runtime.host.OutsideRequest;
import dev.stillframe.core.runtime.host.OutsideWorld;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One process's way to its cluster's {@linkplain SimulatedCluster#answerOutsideCallsWith stand-in}. A request outlives its sender. */
record SimulatedOutside(SimulatedCluster cluster, ReplicaProcess process) implements OutsideWorld {
    private static final long ONE_WAY_MICROS = 10_000;

    @Override
    public void send(OutsideRequest request, Consumer<OutsideReply> done) {
        cluster.timeline().after(ONE_WAY_MICROS, () -> {
            OutsideReply reply = cluster.answerOutsideCall(request);
            cluster.trace().note(() -> "the outside call " + request.idempotencyKey() + " gets " + reply);
            long micros = reply instanceof OutsideReply.Unanswered
                    ? request.endpoint().timeoutMs() * 1000L
                    : ONE_WAY_MICROS;
            process.after(micros, () -> process.post(_ -> done.accept(reply)));
        });
    }

    @Override
    public @Nullable String troubleWithSecret(String name, boolean signs) {
        return null;
    }
}
