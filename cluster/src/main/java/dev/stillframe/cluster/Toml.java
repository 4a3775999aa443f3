package dev.stillframe.cluster;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.dataformat.toml.TomlFactory;
import java.io.IOException;
import java.util.stream.Collectors;

/** Parses the TOML files that people edit. A syntax error shows its line. */
public final class Toml {
    /** Builds a value from a file's tokens. */
    @FunctionalInterface
    public interface Reader<T> {
        T read(JsonParser parser) throws IOException;
    }

    private Toml() {}

    public static <T> T parse(String text, Reader<T> reader) throws IOException {
        try (JsonParser parser = new TomlFactory().createParser(text.replaceFirst("^\uFEFF", ""))) {
            return reader.read(parser);
        } catch (JsonProcessingException e) {
            throw syntaxError(text, e);
        }
    }

    private static ClusterException syntaxError(String text, JsonProcessingException error) {
        int number = error.getLocation() == null
                ? 1
                : Math.max(1, error.getLocation().getLineNr());
        String line = text.lines().skip(number - 1).findFirst().orElse("");
        // Pasted text brings odd spaces and quotes, which look right until they are spelled out.
        String shown = line.codePoints()
                .mapToObj(c -> c >= ' ' && c <= '~' ? Character.toString(c) : "<U+%04X>".formatted(c))
                .collect(Collectors.joining());
        return new ClusterException("line " + number + " is not TOML (" + error.getOriginalMessage() + "): " + shown);
    }
}
