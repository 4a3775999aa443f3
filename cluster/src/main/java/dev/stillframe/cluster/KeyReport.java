package dev.stillframe.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.core.base.wire.Sha256;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A node's answer to {@code GET /v1/keys}: which client keys it accepts now. The question needs no key, since the asker's
 * may be the one that has changed.
 *
 * @param publicKey the node's, which tells it from any other that has its address
 * @param fingerprint of all the keys, with their rights and in any order
 * @param needsKeys whether it refuses a call that bears none. Null from an earlier release, which does not say
 * @param unrecorded whether it enforces a revocation that is not on its disk yet
 * @param draining whether a command of a revoked key may yet take effect
 * @param keys each one's name and fingerprint. Only an admin key is told
 * @param problems why it has not taken what its files hold. Only an admin key is told
 */
public record KeyReport(
        String publicKey,
        long epoch,
        String fingerprint,
        @Nullable Boolean needsKeys,
        boolean unrecorded,
        boolean draining,
        List<String> keys,
        List<String> problems) {
    public static final String PATH = "/v1/keys";
    private static final int FINGERPRINT_BYTES = 16;

    public static KeyReport of(
            Member member, long epoch, boolean needsKeys, List<ClientKey> keys, List<String> problems) {
        List<String> entries = entriesOf(keys);
        return new KeyReport(
                HexFormat.of().formatHex(member.publicKey()),
                epoch,
                fingerprint(entries),
                needsKeys,
                false,
                false,
                entries,
                problems);
    }

    /** Each one's name and fingerprint, in order. */
    public static List<String> entriesOf(List<ClientKey> keys) {
        return keys.stream().map(KeyReport::entryOf).sorted().toList();
    }

    public KeyReport withoutDetails() {
        return new KeyReport(publicKey, epoch, fingerprint, needsKeys, unrecorded, draining, List.of(), List.of());
    }

    public KeyReport pending(boolean isUnrecorded, boolean isDraining) {
        return new KeyReport(publicKey, epoch, fingerprint, needsKeys, isUnrecorded, isDraining, keys, problems);
    }

    /** In words, how its keys differ from those of the cluster file here. Empty if they do not. */
    List<String> differencesFrom(KeyReport wanted) {
        if (fingerprint.equals(wanted.fingerprint)) {
            if (unrecorded) {
                return List.of("it has not yet recorded a revocation on its disk");
            }
            if (draining) {
                return List.of("a command of a revoked key is still under way");
            }
            return Boolean.TRUE.equals(wanted.needsKeys) && Boolean.FALSE.equals(needsKeys)
                    ? List.of("it still takes calls with no key")
                    : List.of();
        }
        if (keys.isEmpty()) {
            return List.of("its client keys are not those of this cluster.toml, so it may still accept a revoked key");
        }
        var differences = new ArrayList<String>();
        List<String> surplus = namesNotIn(keys, wanted.keys);
        List<String> lacking = namesNotIn(wanted.keys, keys);
        if (!surplus.isEmpty()) {
            differences.add("it still accepts a key that this cluster.toml has revoked, changed or never had: "
                    + Watch.some(surplus));
        }
        if (!lacking.isEmpty()) {
            differences.add("it lacks a key of this cluster.toml: " + Watch.some(lacking));
        }
        return differences;
    }

    static List<String> namesNotIn(List<String> entries, List<String> others) {
        Set<String> known = Set.copyOf(others);
        return entries.stream()
                .filter(entry -> !known.contains(entry))
                .map(entry -> entry.substring(0, entry.indexOf(' ')))
                .distinct()
                .toList();
    }

    private static String entryOf(ClientKey key) {
        var parts = new ArrayList<Object>(List.of(
                HexFormat.of().formatHex(key.sha256()),
                key.admin(),
                key.proofs(),
                key.readsOnly(),
                key.tables(),
                key.services().stream().sorted().toList()));
        if (key.users() != null) {
            parts.add(key.users());
        }
        return key.name() + " " + fingerprint(parts);
    }

    private static String fingerprint(List<?> parts) {
        return HexFormat.of().formatHex(Sha256.of(parts.toString().getBytes(UTF_8)), 0, FINGERPRINT_BYTES);
    }
}
