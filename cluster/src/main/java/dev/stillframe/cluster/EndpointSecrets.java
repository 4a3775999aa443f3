package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Endpoint;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** Where a machine has the secrets that endpoints name. No name can lead to any other variable or file. */
public record EndpointSecrets(Map<String, String> environment, Path folder) {
    private static final int MOST_BYTES = 8192;
    private static final Pattern FITS_A_HEADER = Pattern.compile("[!-~][ -~]*+");

    public static EndpointSecrets of(Path clusterFolder) {
        String folder = System.getenv("STILLFRAME_SECRETS");
        return new EndpointSecrets(
                System.getenv(), folder == null ? clusterFolder.resolve("secrets") : Path.of(folder));
    }

    /** Empty if it is missing, unreadable, or not one line of ASCII. */
    public Optional<String> read(String name) {
        if (!Endpoint.isName(name)) {
            return Optional.empty();
        }
        return Optional.ofNullable(environment.get(variableOf(name)))
                .or(() -> readFile(folder.resolve(name)))
                .filter(value -> value.length() <= MOST_BYTES)
                .map(String::strip)
                .filter(FITS_A_HEADER.asMatchPredicate());
    }

    public String placesOf(String name) {
        return "$" + variableOf(name) + " or " + folder.resolve(name);
    }

    @Override
    public String toString() {
        return folder.toString();
    }

    private static String variableOf(String name) {
        return "STILLFRAME_SECRET_" + name.toUpperCase(Locale.ROOT);
    }

    private static Optional<String> readFile(Path file) {
        if (!Files.isRegularFile(file)) {
            return Optional.empty();
        }
        try (InputStream in = Files.newInputStream(file)) {
            return Optional.of(new String(in.readNBytes(MOST_BYTES + 1), StandardCharsets.ISO_8859_1));
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
