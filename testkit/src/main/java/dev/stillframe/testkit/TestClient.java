package dev.stillframe.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.api.Pending;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Calls exposed methods as a real client does: it keeps its token, asks any node, and retries an update under one
 * idempotency key for up to ten simulated seconds. A call with no result throws {@link CallFailed}.
 */
@SuppressWarnings({"overloads", "FunctionalInterfaceClash"}) // A method reference fits one overload best.
public sealed class TestClient permits TestCluster {
    private static final long LONGEST_CALL_MICROS = 3_600_000_000L;

    final Simulation simulation;

    private final Session session;
    private final @Nullable TestNode only;

    TestClient(Simulation simulation, Session session, @Nullable TestNode only) {
        this.simulation = simulation;
        this.session = session;
        this.only = only;
    }

    public final <A, R> R read(Reference.ToRead<A, R> method, A argument) {
        return this.<R>start(false, method, argument).get();
    }

    public final <R> R read(Reference.ToBareRead<R> method) {
        return this.<R>start(false, method, null).get();
    }

    public final <A, R> R update(Reference.ToUpdate<A, R> method, A argument) {
        return startUpdate(method, argument).get();
    }

    public final <R> R update(Reference.ToBareUpdate<R> method) {
        return this.<R>start(true, method, null).get();
    }

    public final <A> void update(Reference.ToAction<A> method, A argument) {
        startUpdate(method, argument).get();
    }

    public final void update(Reference.ToBareAction method) {
        start(true, method, null).get();
    }

    /** Sends a read without waiting. Calls that are started before a wait race each other. */
    public final <A, R> Pending<R> startRead(Reference.ToRead<A, R> method, A argument) {
        return start(false, method, argument);
    }

    /** Sends an update without waiting. Calls that are started before a wait race each other. */
    public final <A, R> Pending<R> startUpdate(Reference.ToUpdate<A, R> method, A argument) {
        return start(true, method, argument);
    }

    public final <A> Pending<Void> startUpdate(Reference.ToAction<A> method, A argument) {
        return start(true, method, argument);
    }

    /** A read by the names in its URL, which can name a shard. Returns the result's JSON. */
    public final String readJson(String service, String method, String argument) {
        return new String(send(false, service, method, bytesOf(argument)).get(), UTF_8);
    }

    /** An update by the names in its URL, which can name a shard. Returns the result's JSON. */
    public final String updateJson(String service, String method, String argument) {
        return new String(send(true, service, method, bytesOf(argument)).get(), UTF_8);
    }

    /** This client, with the same token, asking one node and no other. */
    public final TestClient via(TestNode node) {
        return new TestClient(simulation, session, node);
    }

    /** Takes another client's token, so that later calls see all that it has seen. */
    public final void observe(TestClient other) {
        session.observe(other.session);
    }

    @SuppressWarnings({"unchecked", "NullAway"}) // The reference's own type says what its method returns.
    private <R> Pending<R> start(boolean update, Reference method, @Nullable Object argument) {
        Stub stub = Stub.of(method, simulation.codecs);
        Pending<byte[]> json =
                send(update, stub.service(), stub.method(), stub.argument().toJson(argument));
        return () -> (R) stub.result().fromJson(json.get());
    }

    private static byte[] bytesOf(String json) {
        if (!UTF_8.newEncoder().canEncode(json)) {
            throw new IllegalArgumentException(
                    "the JSON has half a surrogate pair, which UTF-8 cannot hold: escape it");
        }
        return json.getBytes(UTF_8);
    }

    private Pending<byte[]> send(boolean update, String service, String method, byte[] argument) {
        int settlings = simulation.settlings();
        Request request = session.request(
                service,
                method,
                argument,
                update ? simulation.newIdempotencyKey() : null,
                update || session.hasSeen(settlings) ? Consistency.FRAME : Consistency.FRESH);
        List<Response> response = new ArrayList<>(1);
        simulation.send(request, only, response::add);
        return () -> {
            simulation.cluster.timeline().runUntil(() -> !response.isEmpty(), LONGEST_CALL_MICROS);
            return switch (response.getFirst()) {
                case Failure failure -> {
                    session.accept(failure);
                    throw new CallFailed(failure);
                }
                case Answer answer -> {
                    session.saw(settlings);
                    yield session.accept(answer);
                }
            };
        };
    }
}
