package dev.stillframe.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An object whose members' types depend on each other. Each fault is a {@link BadValueException} that names its member. */
public final class JsonMembers {
    private final Map<String, byte[]> members;

    public JsonMembers(byte[] object, List<String> known) {
        this.members = JsonParts.membersOf(object);
        for (String name : members.keySet()) {
            require(known.contains(name), "unknown field " + BadValueException.quote(name) + ": use " + known);
        }
    }

    public static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new BadValueException(otherwise);
        }
    }

    public boolean has(String name) {
        return members.containsKey(name);
    }

    /** Null if the member is missing. */
    public <T extends @Nullable Object> @Nullable T read(String name, Function<byte[], T> reader) {
        byte[] json = members.get(name);
        try {
            return json == null ? null : reader.apply(json);
        } catch (BadValueException e) {
            throw e.inField(name);
        }
    }

    /** Null if the member is missing or null. */
    public @Nullable String text(String name) {
        return read(name, json -> spelling(json).equals("null") ? null : JsonParts.textOf(json));
    }

    public boolean flag(String name) {
        return Boolean.TRUE.equals(read(name, json -> {
            require(spelling(json).matches("true|false"), "expected true or false");
            return spelling(json).equals("true");
        }));
    }

    public int count(String name, int most, int otherwise) {
        Integer given = read(name, json -> {
            int count = spelling(json).matches("\\d{1,9}") ? Integer.parseInt(spelling(json)) : 0;
            require(count >= 1 && count <= most, "expected a number from 1 to " + most);
            return count;
        });
        return given == null ? otherwise : given;
    }

    private static String spelling(byte[] json) {
        return new String(json, UTF_8);
    }
}
