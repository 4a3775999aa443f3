package dev.stillframe.core.codec;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Enum constants, by name, so that they can be added and reordered. */
final class EnumCodec extends ScalarCodec implements Textual {
    final Names names;
    private final Object[] constants;

    EnumCodec(Class<?> declared) {
        super(declared, "enum", 0);
        Object[] all = declared.getEnumConstants();
        this.constants = all;
        this.names = new Names(
                declared, Arrays.stream(all).map(c -> ((Enum<?>) c).name()).toList());
    }

    Object constant(int ordinal) {
        return constants[ordinal];
    }

    @Override
    Object visitBody(Object value, int depth, Walk walk) {
        walk.add(names.weight(((Enum<?>) value).ordinal()));
        return value;
    }

    @Override
    long quickWeight(@Nullable Object value) {
        return Walk.LENGTH_BYTES + (value == null ? 0L : names.weight(((Enum<?>) value).ordinal()));
    }

    @Override
    void encodeBody(Object value, Encoder out) {
        names.encode(((Enum<?>) value).ordinal(), out);
    }

    @Override
    Object decodeBody(Decoder in, int length, int depth) {
        return constant(names.decode(in, length));
    }

    @Override
    void printBody(Object value, JsonOutput out) {
        names.print(((Enum<?>) value).ordinal(), out);
    }

    @Override
    Object parseBody(JsonInput in, int depth) throws IOException {
        return fromText(in.string());
    }

    @Override
    public String toText(Object value) {
        return ((Enum<?>) value).name();
    }

    @Override
    public Object fromText(String text) {
        return constant(names.parse(text));
    }

    @Override
    void compare(Codec writer, String path, Comparison comparison) {
        for (String name : ((EnumCodec) writer).names.all()) {
            if (names.indexOf(name) < 0) {
                comparison.lacks(path, "the constant " + name + " was removed");
            }
        }
    }

    @Override
    void describe(JsonGenerator out, Schemas named) throws IOException {
        out.writeStringField("type", "string");
        Schemas.writeStrings("enum", names.all(), out);
    }
}
