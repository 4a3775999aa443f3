package dev.stillframe.server.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.cluster.ClientKey;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.codec.Schemas;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.server.http.Reply;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;

/**
 * The body of {@code /v1/openapi.json}: the methods that one key may call. What all applications have in common is in
 * the resources under {@code openapi/}. Their schemas' names have a dot, so that no record's can clash.
 */
final class OpenApi {
    private static final List<String> READ_HEADERS =
            List.of("Token", "Deadline", "Consistency", "Proof", "Trace", "Traceparent");
    private static final List<String> UPDATE_HEADERS =
            List.of("Token", "Deadline", "IdempotencyKey", "Trace", "Traceparent");

    private final Schemas schemas = new Schemas();
    private final ClientKey caller;
    private final JsonGenerator out;

    private OpenApi(ClientKey caller, JsonGenerator out) {
        this.caller = caller;
        this.out = out;
    }

    static Reply render(Catalog catalog, ClientKey caller, boolean needsKey) {
        return Reply.json(Json.object(out -> new OpenApi(caller, out).write(catalog, needsKey)));
    }

    private void write(Catalog catalog, boolean needsKey) throws IOException {
        out.writeStringField("openapi", "3.1.0");
        writeInfo(catalog.placements().stream()
                .filter(placement -> placement.shards().anyMatch(this::mayCall))
                .map(Placement::release)
                .toList());
        writeRaw(
                "servers", "[{\"url\":\"..\"}]"); // Relative to this document, since a proxy may serve it under a path.
        writeRaw("security", needsKey ? "[{\"key\":[]}]" : "[{},{\"key\":[]}]");
        out.writeObjectFieldStart("paths");
        for (Placement placement : catalog.placements()) {
            for (var service : placement.program().services()) {
                boolean allowed = placement.shardsOf(service).stream().anyMatch(this::mayCall);
                for (ServiceMethod method : service.methods()) {
                    if (allowed && mayCall(method)) {
                        writePath(method, placement.shardsOf(service).size());
                    }
                }
            }
        }
        out.writeEndObject();
        out.writeObjectFieldStart("components");
        writeRaw("securitySchemes", "{\"key\":{\"type\":\"http\",\"scheme\":\"bearer\"}}");
        writeRaw("parameters", resource("parameters.json"));
        writeRaw("responses", resource("responses.json"));
        writeRaw("schemas", merge(resource("schemas.json"), new String(Json.value(schemas::writeDefinitions), UTF_8)));
        out.writeEndObject();
    }

    private boolean mayCall(Shard shard) {
        return caller.mayCall(shard.name()) || caller.mayCall(shard.service().name());
    }

    private boolean mayCall(ServiceMethod method) {
        return method.exposed()
                && (caller.admin() || !method.adminOnly())
                && (caller.mayUpdate() || method.kind() == ServiceMethod.Kind.READ);
    }

    private void writeInfo(List<Release> releases) throws IOException {
        String names = releases.stream().map(Release::application).collect(joining(", "));
        String versions =
                releases.stream().map(it -> it.version().substring(0, 12)).collect(joining(", "));
        out.writeObjectFieldStart("info");
        out.writeStringField("title", releases.isEmpty() ? "Stillframe" : names);
        out.writeStringField("version", releases.isEmpty() ? "none" : versions);
        out.writeEndObject();
    }

    private void writePath(ServiceMethod method, int shards) throws IOException {
        boolean read = method.kind() == ServiceMethod.Kind.READ;
        String service = method.service().name();
        boolean byShard = method.service().isSharded() && !(method.hasShardKey() && caller.mayCall(service));
        out.writeObjectFieldStart(
                (read ? "/v1/read/" : "/v1/update/") + service + (byShard ? "-{shard}/" : "/") + method.name());
        out.writeObjectFieldStart("post");
        out.writeStringField("operationId", service + "." + method.name());
        out.writeFieldName("tags");
        out.writeArray(new String[] {service}, 0, 1);
        if (method.adminOnly()) {
            out.writeStringField("description", "Needs the admin key.");
        }
        if (method.forUsers()) {
            out.writeBooleanField("x-for-users", true);
        }
        out.writeArrayFieldStart("parameters");
        if (byShard) {
            out.writeRawValue("{\"name\":\"shard\",\"in\":\"path\",\"required\":true,\"schema\":"
                    + "{\"type\":\"integer\",\"minimum\":0,\"maximum\":"
                    + (shards - 1) + "}}");
        }
        for (String header : read ? READ_HEADERS : UPDATE_HEADERS) {
            out.writeRawValue(reference("parameters/" + header));
        }
        out.writeEndArray();
        out.writeObjectFieldStart("requestBody");
        writeContent(_ -> method.argument().writeSchema(out, schemas));
        out.writeEndObject();
        writeResponses(method, read ? "stillframe.Read" : "stillframe.Update");
        out.writeEndObject();
        out.writeEndObject();
    }

    private void writeResponses(ServiceMethod method, String envelope) throws IOException {
        out.writeObjectFieldStart("responses");
        out.writeObjectFieldStart("200");
        out.writeStringField("description", "The answer.");
        writeContent(_ -> {
            out.writeStartObject();
            writeRaw("allOf", "[" + reference("schemas/" + envelope) + "]");
            out.writeStringField("type", "object");
            writeRaw("required", "[\"result\"]");
            out.writeObjectFieldStart("properties");
            schemas.writeMember("result", method.result(), out);
            out.writeEndObject();
            out.writeEndObject();
        });
        out.writeEndObject();
        writeRaw("default", reference("responses/Failure"));
        out.writeEndObject();
    }

    private void writeContent(Json.Writer schema) throws IOException {
        out.writeObjectFieldStart("content");
        out.writeObjectFieldStart("application/json");
        out.writeFieldName("schema");
        schema.write(out);
        out.writeEndObject();
        out.writeEndObject();
    }

    private void writeRaw(String name, String json) throws IOException {
        out.writeFieldName(name);
        out.writeRawValue(json);
    }

    /** The members of two objects, of which the first has some. */
    private static String merge(String first, String second) {
        return second.equals("{}") ? first : first.substring(0, first.length() - 1) + "," + second.substring(1);
    }

    private static String reference(String component) {
        return "{\"$ref\":\"#/components/" + component + "\"}";
    }

    private static String resource(String name) throws IOException {
        try (InputStream in = Objects.requireNonNull(OpenApi.class.getResourceAsStream("/openapi/" + name))) {
            return new String(in.readAllBytes(), UTF_8).strip();
        }
    }
}
