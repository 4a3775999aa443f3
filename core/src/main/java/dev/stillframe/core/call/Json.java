package dev.stillframe.core.call;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.core.wire.Pieces;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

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
        return write(new Pieces(), value);
    }

    /**
     * Null if the text is too long. A value's size says little about that: its bytes leave out the names of a record's
     * fields, and whole fields that are null, zero or false.
     */
    public static byte @Nullable [] valueWithin(long mostBytes, Writer value) {
        try {
            return write(new Pieces(mostBytes), value);
        } catch (Pieces.TooLong _) {
            return null;
        }
    }

    public static byte[] object(Writer fields) {
        return value(braced(fields));
    }

    public static byte @Nullable [] objectWithin(long mostBytes, Writer fields) {
        return valueWithin(mostBytes, braced(fields));
    }

    /** Refuses a call whose result's text is too long. */
    public static Failure tooLong(String path, long mostBytes) {
        return new Failure(
                Code.OVER_BUDGET,
                "the result of " + path + " takes more than " + (mostBytes >> 20)
                        + " MiB as JSON, which is all that a node can spare for it: return less at a time");
    }

    private static Writer braced(Writer fields) {
        return out -> {
            out.writeStartObject();
            fields.write(out);
            out.writeEndObject();
        };
    }

    private static byte[] write(Pieces bytes, Writer value) {
        try (JsonGenerator out = FACTORY.createGenerator(bytes)) {
            value.write(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.join();
    }
}
