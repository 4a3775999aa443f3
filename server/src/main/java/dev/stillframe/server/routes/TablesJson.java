package dev.stillframe.server.routes;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.core.app.IndexType;
import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.server.http.Reply;
import java.io.IOException;

/** The body of {@code /v1/admin/tables}: the tables that are deployed, with their fields and indexes. */
final class TablesJson {
    private TablesJson() {}

    static Reply render(Catalog catalog) {
        return Reply.json(Json.object(out -> {
            out.writeArrayFieldStart("tables");
            for (Placement placement : catalog.placements()) {
                for (ServiceType service : placement.program().services()) {
                    for (TableType table : service.declaredTables()) {
                        write(table, out);
                    }
                }
            }
            out.writeEndArray();
        }));
    }

    private static void write(TableType table, JsonGenerator out) throws IOException {
        out.writeStartObject();
        out.writeStringField("service", table.service().name());
        out.writeStringField("table", table.name());
        out.writeBooleanField("per_shard", table.isKeptByEachShard());
        writeFields("key", table.key().asValue(), out);
        writeFields("value", table.value(), out);
        out.writeArrayFieldStart("indexes");
        for (IndexType index : table.indexes()) {
            out.writeStartObject();
            out.writeStringField("name", index.name());
            out.writeBooleanField("unique", index.isUnique());
            writeFields("key", index.key().asValue(), out);
            out.writeEndObject();
        }
        out.writeEndArray();
        out.writeEndObject();
    }

    private static void writeFields(String name, Codec type, JsonGenerator out) throws IOException {
        out.writeArrayFieldStart(name);
        for (String field : type.fieldNames()) {
            out.writeString(field);
        }
        out.writeEndArray();
    }
}
