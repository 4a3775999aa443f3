package dev.stillframe.simulator.run;

import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.history.Call;
import dev.stillframe.history.Json;
import dev.stillframe.history.Operation;
import dev.stillframe.history.Reply;
import dev.stillframe.history.Span;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/** Sends the clients' calls, and keeps each with its reply. */
final class Recorder {
    private final SimulatedCluster cluster;
    private final CertificateWatch certificates;
    private final List<Operation> operations = new ArrayList<>();
    private final Map<Integer, Call> unanswered = new LinkedHashMap<>();
    private int calls;
    private int provenEvery = Integer.MAX_VALUE;

    Recorder(SimulatedCluster cluster, CertificateWatch certificates) {
        this.cluster = cluster;
        this.certificates = certificates;
    }

    /** From now on one call in this many asks for a proof, if it is a read. */
    void proveEvery(int period) {
        provenEvery = period;
    }

    /** {@code call} is given the name of the node. */
    void send(Machine machine, Function<String, Call> call, Consumer<Operation> done) {
        send(machine, call.apply(machine.name()), done);
    }

    void send(Machine machine, Call plain, Consumer<Operation> done) {
        int id = calls++;
        long sentMicros = cluster.timeline().nowMicros();
        Call call = plain.withProof(!plain.argument().updates() && (id + 1) % provenEvery == 0);
        unanswered.put(id, call);
        certificates.noteEpoch();
        cluster.trace().note(() -> "call " + id + " is " + call);
        cluster.submit(machine.node(), request(call), response -> {
            Operation operation =
                    new Operation(call, new Span(sentMicros, cluster.timeline().nowMicros()), reply(response));
            cluster.trace().note(() -> "call " + id + " gets " + operation.reply());
            if (call.proof() && response instanceof Answer proven) {
                certificates.check(proven);
            }
            unanswered.remove(id);
            operations.add(operation);
            done.accept(operation);
        });
    }

    List<Operation> operations() {
        return List.copyOf(operations);
    }

    List<Call> unanswered() {
        return List.copyOf(unanswered.values());
    }

    private static Request request(Call call) {
        return new Request(
                call.argument().updates(),
                call.cell(),
                call.argument().method(),
                Json.write(call.argument()),
                call.token(),
                (int) (call.deadlineMicros() / 1000),
                Consistency.valueOf(call.consistency().toUpperCase(Locale.ROOT)),
                call.idempotencyKey(),
                call.proof(),
                false,
                Request.ANONYMOUS,
                false);
    }

    private static Reply reply(Response response) {
        return switch (response) {
            case Answer answer -> Reply.Answered.parse(answer.json());
            case Failure failure ->
                new Reply.Failed(
                        failure.code().label(),
                        failure.message(),
                        failure.position() == null
                                ? null
                                : Reply.Position.parse(failure.position().getBytes(StandardCharsets.UTF_8)));
        };
    }
}
