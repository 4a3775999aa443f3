package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Endpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Where a machine has the secrets that endpoints name. No name can lead to any other variable or file. */
public record EndpointSecrets(Map<String, String> environment, Path folder) {
    private static final int MOST_BYTES = 8192;
    private static final Pattern FITS_A_HEADER = Pattern.compile("[!-~][ -~]*+");

    /**
     * What was found under a name. It never prints its value.
     *
     * @param flaw why it is of no use, or null. It is empty if nothing was found
     */
    public record Secret(
            String name, String value, @Nullable String flaw) {
        /** For an endpoint that names none. */
        public static final Secret NONE = new Secret("", "", null);

        /** What a node that has found this must say of itself, as in "it lacks the secret key". Null if it can be used. */
        public @Nullable String trouble(boolean signs) {
            if (flaw != null) {
                return flaw.isEmpty()
                        ? "lacks the secret " + name
                        : "cannot use the secret " + name + ", which " + flaw;
            }
            return signs && !value.isEmpty() && WebhookKey.allIn(value).isEmpty()
                    ? "cannot sign with the secret " + name + ", which " + WebhookKey.MALFORMED
                    : null;
        }

        @Override
        public String toString() {
            return name;
        }
    }

    public static EndpointSecrets of(Path clusterFolder) {
        String folder = System.getenv("STILLFRAME_SECRETS");
        return new EndpointSecrets(
                System.getenv(), folder == null ? clusterFolder.resolve("secrets") : Path.of(folder));
    }

    /** A variable that is empty counts as not set. */
    public Secret read(String name) {
        if (!Endpoint.isName(name)) {
            return flawed(name, "");
        }
        String variable = environment.getOrDefault(variableOf(name), "");
        if (!variable.isBlank()) {
            return judged(name, variable);
        }
        Path file = folder.resolve(name);
        if (Files.notExists(file)) {
            return flawed(name, "");
        }
        try {
            return Files.isRegularFile(file) && Files.size(file) <= 4 * MOST_BYTES
                    ? judged(name, PrivateFile.read(file))
                    : flawed(name, "is not a small file that this user can read");
        } catch (IOException | ClusterException _) {
            return flawed(name, "is not a text that this user can read");
        }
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

    private static Secret judged(String name, String text) {
        String value = text.replace("\uFEFF", "").strip();
        return value.length() <= MOST_BYTES && FITS_A_HEADER.matcher(value).matches()
                ? new Secret(name, value, null)
                : flawed(name, "is not one line of 1 to " + MOST_BYTES + " ASCII characters");
    }

    private static Secret flawed(String name, String flaw) {
        return new Secret(name, "", flaw);
    }
}
