package dev.stillframe.core.codec;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Collects the records that schemas refer to, for the {@code components.schemas} of one OpenAPI 3.1 document. */
public final class Schemas {
    private static final String LOCATION = "#/components/schemas/";

    /** A record has a {@code type} member where it stands for its sealed interface, and only there. */
    private record Definition(RecordCodec codec, boolean discriminated) {}

    private final Map<Definition, String> names = new HashMap<>();
    private final List<Definition> definitions = new ArrayList<>();

    /** Writes one object, with a member for each record that has been referred to, directly or not. */
    public void writeDefinitions(JsonGenerator out) throws IOException {
        out.writeStartObject();
        // Writing a definition may add more.
        for (int i = 0; i < definitions.size(); i++) {
            out.writeObjectFieldStart(names.get(definitions.get(i)));
            define(definitions.get(i), out);
            out.writeEndObject();
        }
        out.writeEndObject();
    }

    /** Tells apart what the definitions do not, such as a list and an optional list, which differ in a row that lacks the field. */
    public String kindsOfFields() {
        return definitions.stream()
                .flatMap(definition -> definition.codec().fields().stream())
                .map(field -> field.codec().layout())
                .toList()
                .toString();
    }

    private void define(Definition definition, JsonGenerator out) throws IOException {
        List<String> required = new ArrayList<>();
        out.writeStringField("type", "object");
        out.writeObjectFieldStart("properties");
        if (definition.discriminated()) {
            required.add(SealedCodec.DISCRIMINATOR);
            out.writeObjectFieldStart(SealedCodec.DISCRIMINATOR);
            out.writeStringField("const", definition.codec().type.getSimpleName());
            out.writeEndObject();
        }
        for (Component field : definition.codec().fields()) {
            writeMember(field.name(), field.codec(), out);
            if (field.required()) {
                required.add(field.name());
            }
        }
        out.writeEndObject();
        if (!required.isEmpty()) {
            writeStrings("required", required, out);
        }
    }

    void refer(RecordCodec codec, boolean discriminated, JsonGenerator out) throws IOException {
        Definition definition = new Definition(codec, discriminated);
        String name = names.get(definition);
        if (name == null) {
            String plain = codec.title.replaceAll("[^A-Za-z0-9]+", "_").replaceFirst("(?<=.)_$", "");
            name = plain;
            for (int suffix = 2; names.containsValue(name); suffix++) {
                name = plain + suffix;
            }
            names.put(definition, name);
            definitions.add(definition);
        }
        out.writeStringField("$ref", LOCATION + name);
    }

    /** Writes the schema of something that a container holds, which may be null unless it is primitive. */
    public void writeMember(String name, Codec codec, JsonGenerator out) throws IOException {
        out.writeObjectFieldStart(name);
        if (codec.isPrimitive() || codec instanceof OptionalCodec) {
            codec.describe(out, this);
        } else {
            describeOrNull(codec, out);
        }
        out.writeEndObject();
    }

    void describeOrNull(Codec codec, JsonGenerator out) throws IOException {
        out.writeArrayFieldStart("anyOf");
        codec.writeSchema(out, this);
        out.writeStartObject();
        out.writeStringField("type", "null");
        out.writeEndObject();
        out.writeEndArray();
    }

    static void writeStrings(String name, List<String> strings, JsonGenerator out) throws IOException {
        out.writeFieldName(name);
        out.writeArray(strings.toArray(new String[0]), 0, strings.size());
    }
}
