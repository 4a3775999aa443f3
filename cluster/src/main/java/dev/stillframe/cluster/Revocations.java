package dev.stillframe.cluster;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The access that a cluster has taken away. It only grows, so whoever holds two copies takes their union, and need not know which
 * is newer.
 *
 * @param keysRequired whether a caller with no key is refused even without TLS
 * @param keys {@code NAME:OLD_NEW} for each revoked key, with the start of its hash and of its successor's. A key for users has a hash
 *     of its issuer and audience here, and a random number stands for a successor that is lacking.
 *     A name may be used again, but only a file that has the entry can be from after the revocation
 */
public record Revocations(boolean keysRequired, List<String> keys) {
    public static final Revocations NONE = new Revocations(false, List.of());
    static final String KEYS_REQUIRED = "keys_required";
    static final String KEYS = "revoked_keys";
    private static final int MARK_BYTES = 8;

    public Revocations {
        keys = keys.stream().distinct().sorted().toList();
    }

    static Revocations read(Fields file) {
        var read = new Revocations(file.flag(KEYS_REQUIRED), file.texts(KEYS));
        if (!read.keys.stream().allMatch(key -> key.matches(ClusterFile.NAME_PATTERN + ":[0-9a-f_]+"))) {
            throw file.wrong(KEYS, "as `stillframe key revoke` wrote it");
        }
        return read;
    }

    /** Reads what {@link #toToml} wrote. */
    public static Revocations parse(String text) {
        try {
            return read(ClusterFile.fields(text));
        } catch (IOException e) {
            throw ClusterException.of("cannot read which keys are revoked", e);
        }
    }

    public Revocations and(Revocations other) {
        return new Revocations(
                keysRequired || other.keysRequired,
                Stream.concat(keys.stream(), other.keys.stream()).toList());
    }

    /** Once a cluster has had users, one who left their token out must not count as a program. */
    Revocations given(List<ClientKey> present) {
        return new Revocations(keysRequired || present.stream().anyMatch(key -> key.users() != null), keys);
    }

    Revocations afterChange(List<ClientKey> before, List<ClientKey> after) {
        List<String> gone = before.stream()
                .filter(key -> after.stream().noneMatch(key::isSameAs))
                .map(key -> entry(key, after))
                .toList();
        return and(new Revocations(false, gone)).given(after);
    }

    /** Whether these end a key that is listed in a cluster file, beside {@code ofFile}. */
    public boolean ends(ClientKey key, Revocations ofFile) {
        String name = key.name() + ":";
        String mark = markOf(key).orElse("none");
        return keys.stream()
                .filter(entry -> entry.startsWith(name))
                .anyMatch(entry ->
                        entry.startsWith(name + mark) || !(ofFile.keys.contains(entry) || entry.endsWith("_" + mark)));
    }

    /** The {@link ClientKey#mark} of each revoked key. */
    public List<Long> marks() {
        return keys.stream()
                .map(entry -> entry.substring(entry.indexOf(':') + 1).split("_", -1)[0])
                .filter(mark -> mark.length() == 2 * MARK_BYTES)
                .map(HexFormat::fromHexDigitsToLong)
                .toList();
    }

    /** The names of the revoked keys that took the same tokens as this key for users. */
    List<String> formerNamesOf(ClientKey key) {
        String mark = ":" + markOfTokens(key) + "_";
        return keys.stream()
                .filter(entry -> entry.contains(mark))
                .map(entry -> entry.substring(0, entry.indexOf(':')))
                .distinct()
                .toList();
    }

    public String toToml() {
        return (keysRequired ? KEYS_REQUIRED + " = true # a key for every call, for good\n" : "")
                + (keys.isEmpty() ? "" : ClusterFileText.listed(KEYS, keys, "nodes remember these"));
    }

    private static String entry(ClientKey gone, List<ClientKey> left) {
        Optional<String> successor = left.stream()
                .filter(key -> key.name().equals(gone.name()))
                .findFirst()
                .flatMap(Revocations::markOf);

        return gone.name() + ":" + markOf(gone).orElseGet(() -> markOfTokens(gone)) + "_"
                + successor.orElseGet(() -> markOf(Keys.newKey()));
    }

    /** A key for users has no secret, and so no hash. */
    private static Optional<String> markOf(ClientKey key) {
        return key.users() == null ? Optional.of(markOf(key.sha256())) : Optional.empty();
    }

    private static String markOfTokens(ClientKey key) {
        return HexFormat.of().toHexDigits(key.mark());
    }

    private static String markOf(byte[] hash) {
        return HexFormat.of().formatHex(hash, 0, MARK_BYTES);
    }
}
