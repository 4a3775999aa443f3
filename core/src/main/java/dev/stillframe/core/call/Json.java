package dev.stillframe.core.call;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.core.wire.Pieces;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Writes JSON into a byte array. */
public final class Json {
    private static final JsonFactory FACTORY = new JsonFactory();

    /** Writes one value, or some fields of the object under way. */
    @FunctionalInterface
    public interface Writer {
        void write(JsonGenerator out) throws IOException;
    }

    private Json() {}

    public static byte[] value(Writer value) {
        Pieces bytes = new Pieces();
        try (JsonGenerator out = FACTORY.createGenerator(bytes)) {
            value.write(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.join();
    }

    public static byte[] object(Writer fields) {
        return value(out -> {
            out.writeStartObject();
            fields.write(out);
            out.writeEndObject();
        });
    }
}
