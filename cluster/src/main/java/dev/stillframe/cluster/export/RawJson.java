package dev.stillframe.cluster.export;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import dev.stillframe.cluster.ClusterException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Takes a node's JSON apart without decoding it, so that every number and escape stays as the node wrote it. */
final class RawJson {
    private static final JsonFactory ANY_LENGTH = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(Integer.MAX_VALUE)
                    .build())
            .build();

    private RawJson() {}

    /** An array's elements, or an object's names and values in turn. */
    static List<String> parts(String json) {
        List<String> parts = new ArrayList<>();
        int depth = 0;
        int start = 1;
        boolean inText = false;
        for (int at = 1; at < json.length() && depth >= 0; at++) {
            char c = json.charAt(at);
            if (c == '\\') {
                at++;
            } else if (c == '"') {
                inText = !inText;
            } else if (!inText) {
                depth += c == '{' || c == '[' ? 1 : c == '}' || c == ']' ? -1 : 0;
                if (depth < 0 ? at > start : depth == 0 && (c == ',' || c == ':')) {
                    parts.add(json.substring(start, at));
                    start = at + 1;
                }
            }
        }
        if (depth >= 0) {
            throw new ClusterException("a table's JSON was cut short");
        }
        return parts;
    }

    static Map<String, String> fields(String json) {
        List<String> parts = parts(json);
        Map<String, String> fields = new HashMap<>();
        for (int i = 0; i + 1 < parts.size(); i += 2) {
            fields.put(text(parts.get(i)), parts.get(i + 1));
        }
        return fields;
    }

    static String required(Map<String, String> fields, String name) {
        String json = fields.get(name);
        if (json == null) {
            throw new ClusterException("a node's answer lacks \"" + name + "\". Does it run this release?");
        }
        return json;
    }

    /** What a JSON string stands for. */
    static String text(String json) {
        if (json.indexOf('\\') < 0) {
            return json.substring(1, json.length() - 1);
        }
        try (JsonParser parser = ANY_LENGTH.createParser(json)) {
            return parser.nextTextValue();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
