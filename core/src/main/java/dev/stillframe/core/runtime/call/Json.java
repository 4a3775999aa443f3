package dev.stillframe.core.runtime.call;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.core.base.wire.Pieces;
import dev.stillframe.core.codec.JsonOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Writes JSON into a byte array. */
public final class Json {
    private static final JsonFactory FACTORY = new JsonFactory();
    private static final byte[] BEFORE_RESULT = "{\"result\":".getBytes(StandardCharsets.UTF_8);

    /** Writes one value, or some fields of the object under way. */
    @FunctionalInterface
    public interface Writer {
        void write(JsonGenerator out) throws IOException;
    }

    private Json() {}

    public static byte[] value(Writer value) {
        var bytes = new Pieces();
        try (JsonGenerator out = FACTORY.createGenerator(bytes)) {
            value.write(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.join();
    }

    public static byte[] object(Writer fields) {
        return value(braced(fields));
    }

    /** An object with a {@code result} and further fields, each after its comma, or null if its text is too long. */
    public static byte @Nullable [] resultWithin(long mostBytes, JsonOutput.Text result, JsonOutput.Text fields) {
        return JsonOutput.within(mostBytes, out -> {
            out.write(BEFORE_RESULT);
            result.write(out);
            fields.write(out);
            out.write('}');
        });
    }

    /** As {@link #resultWithin}, for a result that is JSON already. */
    public static byte[] result(byte[] result, JsonOutput.Text fields) {
        return requireNonNull(resultWithin(Long.MAX_VALUE, out -> out.write(result), fields));
    }

    public static String text(JsonOutput.Text text) {
        return new String(requireNonNull(JsonOutput.within(Long.MAX_VALUE, text)), StandardCharsets.UTF_8);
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
}
