package dev.stillframe.core.codec;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The names of an enum's constants or a sealed type's records, ready to be written and looked up. */
final class Names {
    private final String owner;
    private final List<String> names;
    private final byte[][] json;
    private final Map<String, Integer> indexes = new HashMap<>();

    Names(Class<?> owner, List<String> names) {
        this.owner = owner.getSimpleName();
        this.names = names;
        this.json = new byte[names.size()][];
        for (int i = 0; i < json.length; i++) {
            json[i] = quoted("", names.get(i), "");
            indexes.put(names.get(i), i);
        }
    }

    /** A name as a JSON string, with some punctuation around it. */
    static byte[] quoted(String before, String name, String after) {
        return (before + '"' + String.valueOf(JsonStringEncoder.getInstance().quoteAsString(name)) + '"' + after)
                .getBytes(StandardCharsets.UTF_8);
    }

    List<String> all() {
        return names;
    }

    int indexOf(String name) {
        return indexes.getOrDefault(name, -1);
    }

    int weight(int index) {
        return Cesu8.MAX_BYTES_PER_CHAR * names.get(index).length();
    }

    void encode(int index, Encoder out) {
        Cesu8.write(names.get(index), out);
    }

    int decode(Decoder in, int length) {
        String name = Cesu8.read(in, length);
        int index = indexOf(name);
        if (index < 0) {
            throw new UnknownNameException(owner + " has no " + BadValueException.quote(name));
        }
        return index;
    }

    void print(int index, JsonOutput out) {
        out.write(json[index]);
    }

    int parse(String name) {
        int index = indexOf(name);
        if (index < 0) {
            throw new BadValueException("expected one of " + names + ", found " + BadValueException.quote(name));
        }
        return index;
    }
}
