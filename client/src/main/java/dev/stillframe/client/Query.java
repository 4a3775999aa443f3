package dev.stillframe.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JavaType;
import org.jspecify.annotations.Nullable;

/** A read to watch together with others. This very object then finds its answer in each {@link Snapshot}. */
public final class Query<R> {
    private record Request(
            String service, String method, @Nullable Object argument) {}

    final String json;
    private final JavaType resultType;

    private Query(Request request, JavaType resultType) {
        this.json = new String(Json.write(request), UTF_8);
        this.resultType = resultType;
    }

    public static <R> Query<R> of(String service, String method, @Nullable Object argument, Class<R> result) {
        return new Query<>(new Request(service, method, argument), Json.MAPPER.constructType(result));
    }

    public static <R> Query<R> of(String service, String method, @Nullable Object argument, TypeReference<R> result) {
        return new Query<>(new Request(service, method, argument), Json.MAPPER.constructType(result));
    }

    R decode(String result) {
        return Json.result(result, "", resultType);
    }
}
