package dev.stillframe.cluster;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A TOML table or JSON object, read strictly: each error names its key, and {@link #done} refuses keys that nobody
 * asked for. It needs no object mapper, which would double a node's start-up time.
 */
public final class Fields {
    private final String path;
    private final Map<?, ?> values;
    private final List<String> asked = new ArrayList<>();

    private Fields(String path, Map<?, ?> values) {
        this.path = path;
        this.values = values;
    }

    public static Fields read(JsonParser parser) throws IOException {
        if (parser.nextToken() != JsonToken.START_OBJECT) {
            throw new ClusterException("expected an object");
        }
        var fields = new Fields("", (Map<?, ?>) value(parser));
        if (parser.nextToken() != null) {
            throw new ClusterException("expected nothing after the object");
        }
        return fields;
    }

    private static Object value(JsonParser parser) throws IOException {
        return switch (parser.currentToken()) {
            case START_OBJECT -> {
                var table = new LinkedHashMap<String, Object>();
                while (parser.nextToken() != JsonToken.END_OBJECT) {
                    String key = parser.currentName();
                    parser.nextToken();
                    if (table.put(key, value(parser)) != null) {
                        throw new ClusterException("the key " + key + " is given twice");
                    }
                }
                yield table;
            }
            case START_ARRAY -> {
                var list = new ArrayList<Object>();
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    list.add(value(parser));
                }
                yield list;
            }
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> parser.getNumberValue();
            case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
            default -> parser.getText();
        };
    }

    Map<?, ?> values() {
        return values;
    }

    public List<String> keys() {
        return values.keySet().stream().map(String::valueOf).toList();
    }

    public boolean has(String key) {
        if (!asked.contains(key)) {
            asked.add(key);
        }
        return values.containsKey(key);
    }

    public long number(String key, long min, long max) {
        Object value = required(key);
        if ((value instanceof Integer || value instanceof Long)
                && ((Number) value).longValue() >= min
                && ((Number) value).longValue() <= max) {
            return ((Number) value).longValue();
        }
        throw wrong(key, "a whole number from " + min + " to " + max);
    }

    /** False if the key is missing. */
    public boolean flag(String key) {
        return has(key) && as(Boolean.class, key, required(key), "true or false");
    }

    public String text(String key) {
        return as(String.class, key, required(key), "a string in quotes");
    }

    public byte[] hex(String key, int bytes) {
        return hex(key, text(key), bytes);
    }

    /** Empty if the key is missing. */
    public List<byte[]> hexes(String key, int bytes) {
        return texts(key).stream().map(text -> hex(key, text, bytes)).toList();
    }

    private byte[] hex(String key, String text, int bytes) {
        if (text.length() != 2 * bytes || !text.chars().allMatch(HexFormat::isHexDigit)) {
            throw wrong(key, 2 * bytes + " hexadecimal digits");
        }
        return HexFormat.of().parseHex(text);
    }

    /** Empty if the key is missing. */
    public List<String> texts(String key) {
        return list(key, "a list of strings").stream()
                .map(item -> as(String.class, key, item, "a list of strings"))
                .toList();
    }

    /** Empty if the key is missing. */
    public Fields table(String key) {
        return new Fields(path + key + ".", has(key) ? as(Map.class, key, required(key), "a table") : Map.of());
    }

    /** Empty if the key is missing. */
    public List<Fields> tables(String key) {
        var tables = new ArrayList<Fields>();
        for (Object item : list(key, "a list of tables")) {
            tables.add(
                    new Fields(path + key + "[" + tables.size() + "].", as(Map.class, key, item, "a list of tables")));
        }
        return tables;
    }

    /** Refuses a table that lacks any of these keys. */
    void require(String... keys) {
        for (String key : keys) {
            required(key);
        }
    }

    public void done() {
        for (String key : keys()) {
            if (!asked.contains(key)) {
                throw new ClusterException(
                        "unknown key " + path + key + "; the keys there are " + String.join(", ", asked));
            }
        }
    }

    public ClusterException wrong(String key, String expected) {
        Object value = values.get(key);
        String found = value instanceof String ? "\"" + value + "\"" : value instanceof Map ? "a table" : "" + value;
        return new ClusterException(path + key + " must be " + expected + ", not " + found);
    }

    private List<?> list(String key, String expected) {
        return has(key) ? as(List.class, key, required(key), expected) : List.of();
    }

    private Object required(String key) {
        Object value = has(key) ? values.get(key) : null;
        if (value == null) {
            throw new ClusterException(path + key + " is missing");
        }
        return value;
    }

    private <T> T as(Class<T> type, String key, Object value, String expected) {
        if (!type.isInstance(value)) {
            throw wrong(key, expected);
        }
        return type.cast(value);
    }
}
