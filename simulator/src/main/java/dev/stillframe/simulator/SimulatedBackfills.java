package dev.stillframe.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.stillframe.core.across.backfill.BackfillDriver;
import dev.stillframe.core.app.BackfillStep;
import dev.stillframe.core.app.BackfillStep.Progress;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Sends a {@link BackfillDriver}'s steps to a simulated cluster. */
public final class SimulatedBackfills implements BackfillDriver.Port {
    private static final ObjectMapper JSON = new ObjectMapper();

    private final SimulatedCluster cluster;
    private final BiConsumer<Request, Consumer<Response>> sender;

    /** {@code sender} must give each request one response. */
    public SimulatedBackfills(SimulatedCluster cluster, BiConsumer<Request, Consumer<Response>> sender) {
        this.cluster = cluster;
        this.sender = sender;
    }

    @Override
    public long nowMicros() {
        return cluster.timeline().nowMicros();
    }

    @Override
    public void after(long micros, Runnable action) {
        cluster.timeline().after(micros, action);
    }

    @Override
    public void send(
            String shard, String method, BackfillStep step, Consumer<Progress> answered, Consumer<Failure> failed) {
        byte[] argument = JSON.valueToTree(step).toString().getBytes(UTF_8);
        sender.accept(Request.update(shard, method, argument, null), response -> {
            switch (response) {
                case Answer answer -> answered.accept(progressIn(answer));
                case Failure failure -> failed.accept(failure);
            }
        });
    }

    private static Progress progressIn(Answer answer) {
        try {
            return JSON.readerFor(Progress.class).at("/result").readValue(answer.json());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
