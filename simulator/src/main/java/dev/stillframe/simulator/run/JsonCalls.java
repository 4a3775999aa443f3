package dev.stillframe.simulator.run;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.history.Json;
import dev.stillframe.simulator.SimulatedCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.IntSupplier;

/** Calls whose arguments and results are an application's own records. */
final class JsonCalls {
    /** The order of a {@code Map.of} differs from one JVM to the next. */
    private static final ObjectMapper JSON = new ObjectMapper().enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS);

    private static final long WAIT_MICROS = 500_000;
    private static final int MOST_WAITS = 40;

    private JsonCalls() {}

    /** For a cluster whose faults have ended. It asks one node after another until it is answered. */
    static <T> T resultOf(SimulatedCluster cluster, IntSupplier nodes, Request request, Class<T> type) {
        return resultOf(answerTo(cluster, nodes, request), type);
    }

    static Answer answerTo(SimulatedCluster cluster, IntSupplier nodes, Request request) {
        Response response = cluster.call(nodes.getAsInt(), request);
        for (int waits = 0; waits < MOST_WAITS && !(response instanceof Answer); waits++) {
            cluster.timeline().runFor(WAIT_MICROS);
            response = cluster.call(nodes.getAsInt(), request);
        }
        if (!(response instanceof Answer answer)) {
            throw new AssertionError(request.service() + "." + request.method() + " still gives " + response);
        }
        return answer;
    }

    static Request read(String service, String method, Object argument, Consistency consistency) {
        return new Request(
                false,
                service,
                method,
                bytesOf(argument),
                null,
                0,
                consistency,
                null,
                false,
                false,
                Request.ANONYMOUS,
                true);
    }

    static long frameOf(Answer answer) {
        return Json.parse(answer.json()).path("frame").asLong();
    }

    static String describe(Response response) {
        return response instanceof Answer answer ? Json.parse(answer.json()).toString() : response.toString();
    }

    static boolean mayPass(Failure failure) {
        return failure.code().isPassing() || failure.code() == Code.OUTCOME_UNKNOWN;
    }

    static <T> T parse(String json, Class<T> type) {
        try {
            return JSON.readValue(json, type);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static <T> T resultOf(Answer answer, Class<T> type) {
        try {
            return JSON.treeToValue(JSON.readTree(answer.json()).get("result"), type);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static byte[] bytesOf(Object argument) {
        try {
            return JSON.writeValueAsBytes(argument);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
