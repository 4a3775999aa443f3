package dev.stillframe.core.codec;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonToken;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** One of a sealed interface's records: its simple name, then its fields. */
final class SealedCodec extends Codec {
    static final String DISCRIMINATOR = "type";

    private static final byte[] OPENING = Names.quoted("{", DISCRIMINATOR, ":");

    private final Names names;

    /** Filled in after construction, because a variant may contain this interface. */
    private final List<RecordCodec> variants = new ArrayList<>();

    SealedCodec(Class<?> declared, List<String> names) {
        super(declared, "sealed");
        this.names = new Names(declared, names);
    }

    /** Called once for each name, in order. */
    void define(RecordCodec variant) {
        variants.add(variant);
    }

    private int indexOf(Object value) {
        for (int i = 0; i < variants.size(); i++) {
            if (variants.get(i).type == value.getClass()) {
                return i;
            }
        }
        throw BadValueException.notA(type, value);
    }

    @Override
    Object visitBody(Object value, int depth, Walk walk) {
        int index = indexOf(value);
        walk.add(Walk.LENGTH_BYTES + names.weight(index));
        return variants.get(index).visitBody(value, depth, walk);
    }

    @Override
    void encodeBody(Object value, Encoder out) {
        int index = indexOf(value);
        Encoder name = new Encoder();
        names.encode(index, name);
        out.bytes(name.toBytes());
        variants.get(index).encodeBody(value, out);
    }

    @Override
    Object decodeBody(Decoder in, int length, int depth) {
        int end = in.position() + length;
        return readVariant(in, length).decodeBody(in, end - in.position(), depth);
    }

    /** Reads the name that a body begins with. */
    RecordCodec readVariant(Decoder in, int length) {
        return variants.get(names.decode(in, in.below(length)));
    }

    @Override
    void printBody(Object value, JsonOutput out) {
        int index = indexOf(value);
        out.write(OPENING);
        names.print(index, out);
        RecordCodec variant = variants.get(index);
        if (!variant.holdsNothing()) {
            out.write(',');
            variant.shape().printFields(value, out);
        }
        out.write('}');
    }

    @Override
    Object parseBody(JsonInput in, int depth) throws IOException {
        in.expect(JsonToken.START_OBJECT, "an object");
        String name = in.discriminator();
        if (name == null) {
            throw new BadValueException("missing: expected one of " + names.all()).inField(DISCRIMINATOR);
        }
        return variants.get(names.parse(name)).parseBody(in, depth);
    }

    @Override
    List<Codec> parts() {
        return List.copyOf(variants);
    }

    @Override
    void compare(Codec writer, String path, Comparison comparison) {
        for (RecordCodec written : ((SealedCodec) writer).variants) {
            String name = written.type.getSimpleName();
            int index = names.indexOf(name);
            if (index < 0) {
                comparison.lacks(path, "the subtype " + name + " was removed");
            } else {
                comparison.check(variants.get(index), written, path + "." + name);
            }
        }
    }

    @Override
    void describe(JsonGenerator out, Schemas named) throws IOException {
        out.writeArrayFieldStart("oneOf");
        for (RecordCodec variant : variants) {
            out.writeStartObject();
            named.refer(variant, true, out);
            out.writeEndObject();
        }
        out.writeEndArray();
    }
}
