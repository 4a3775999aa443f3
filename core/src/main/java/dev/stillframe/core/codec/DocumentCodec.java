package dev.stillframe.core.codec;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.io.IOException;
import java.util.function.Function;

/**
 * {@link Document}s. They weigh nothing, since the JSON of a row may be several times the limit on a value, and every row must
 * be shown. The limit on a request bounds an argument, and whoever makes a result must bound that.
 */
public final class DocumentCodec extends Codec {
    private final Function<byte[], ? extends Document> reader;

    /** {@code reader} may run service code, and throws {@link BadValueException} for a text that it does not take. */
    public <D extends Document> DocumentCodec(Class<D> type, Function<byte[], D> reader) {
        super(type, "document");
        this.reader = reader;
    }

    @Override
    Object visitBody(Object value, int depth, Walk walk) {
        return value;
    }

    @Override
    void encodeBody(Object value, Encoder out) {
        out.raw(((Document) value).json());
    }

    @Override
    Object decodeBody(Decoder in, int length, int depth) {
        return reader.apply(in.raw(length));
    }

    @Override
    void printBody(Object value, JsonOutput out) {
        out.write(((Document) value).json());
    }

    /** Null is left to the reader to refuse. */
    @Override
    Object parse(JsonInput in, int depth) throws IOException {
        return parseBody(in, depth);
    }

    @Override
    Object parseBody(JsonInput in, int depth) throws IOException {
        return reader.apply(JsonParts.copyOf(in.parser));
    }

    @Override
    boolean holdsNothing() {
        return true;
    }

    @Override
    void describe(JsonGenerator out, Schemas named) {}
}
