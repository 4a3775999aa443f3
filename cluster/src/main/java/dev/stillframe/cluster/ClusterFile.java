package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.keys.KeyNotes;
import dev.stillframe.core.base.wire.Sha256;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads and checks {@code cluster.toml}. {@link ClusterFileText} writes it. */
public final class ClusterFile {
    /** Limits of mechanisms that are gone. An earlier release's file may set them, and {@code upgrade} deletes them. */
    private static final List<String> RETIRED_LIMITS = List.of(
            "row_cache_heap_percent",
            "table_copy_heap_percent",
            "result_cache_heap_percent",
            "pooled_read_groups",
            "mesh_groups",
            "grid_block_interval_ms",
            "grid_batch_ms");

    private static final int FIRST_STRICT_VERSION = 6;

    /** The longest deadline that the Java and TypeScript clients take. */
    private static final long LONGEST_CLIENT_CALL_MS = 300_000;

    public static final String NAME = "cluster.toml";

    /** A client key that is being rotated has this too. It is listed twice, with the new hash first. */
    static final String OLD_HASH = "old_sha256";

    static final int MAX_PORT = 65_535;
    static final String NAME_PATTERN = "[A-Za-z0-9][A-Za-z0-9_.-]{0,63}";
    static final String NAME_RULE = "up to 64 letters, digits, dots, dashes and underscores";

    private ClusterFile() {}

    public static ClusterConfig read(Path file) {
        try {
            return parse(TextFile.read(file));
        } catch (IOException | ClusterException e) {
            throw ClusterException.of(file.toString(), e);
        }
    }

    public static ClusterConfig parse(String text) throws IOException {
        Fields file = fields(text);
        boolean tls = file.flag("tls");
        Roster roster = RosterText.read(file, tls);
        Limits limits = limits(file.table("limits"));
        String unobeyed = whyUnobeyed(file.table("limits"));
        if (unobeyed != null && RosterText.versionOf(file) >= FIRST_STRICT_VERSION) {
            throw new ClusterException(unobeyed);
        }
        List<ClientKey> keys = clientKeys(file.tables("client_keys"));
        List<String> names = file.texts("names");
        names.forEach(Authority::requireName);
        Changes changes = Changes.read(file, roster);
        KeyNotes notes = KeyText.notes(file);
        file.done();
        return new ClusterConfig(roster.topology(), tls, limits, roster.everyMember(), keys, names, changes, notes);
    }

    static Fields fields(String text) throws IOException {
        return Toml.parse(text, Fields::read);
    }

    static Topology shape(Fields file) {
        return new Topology((int) file.number("groups", 1, Topology.MOST_GROUPS), (int)
                file.number("replicas", 1, Topology.MOST_REPLICAS));
    }

    static Limits limits(Fields table) {
        Limits limits = Limits.DEFAULTS;
        for (Limit limit : Limit.values()) {
            if (table.has(limit.key())) {
                limits = limits.with(
                        limit, table.number(limit.key(), limit == Limit.REPRODUCE_ALL_MS ? 0 : 1, maximum(limit)));
            }
        }
        RETIRED_LIMITS.stream().filter(table::has).forEach(key -> table.number(key, 1, Integer.MAX_VALUE));
        table.done();
        return limits.with(Limit.IDEMPOTENCY_MS, Math.max(limits.get(Limit.IDEMPOTENCY_MS), leastKeyLifeMs(limits)));
    }

    /** Why a file's limits would not be obeyed as they are written, or null. */
    static @Nullable String whyUnobeyed(Fields table) {
        for (String key : RETIRED_LIMITS) {
            if (table.has(key)) {
                return "limits." + key + " no longer has any effect: delete it";
            }
        }
        String life = Limit.IDEMPOTENCY_MS.key();
        long kept = limits(table).get(Limit.IDEMPOTENCY_MS);
        return table.has(life) && table.number(life, 1, Integer.MAX_VALUE) < kept
                ? "limits." + life + " must be at least " + kept
                        + ", which is 5 minutes more than the longest deadline, so that a key outlasts a client's retries"
                : null;
    }

    /** A key must outlast the retries of one call. Earlier releases took less, so their files are raised to this. */
    private static long leastKeyLifeMs(Limits limits) {
        long attemptMs = limits.longestDeadlineMicros() / 1000;
        return Math.min(LONGEST_CLIENT_CALL_MS + attemptMs, maximum(Limit.IDEMPOTENCY_MS));
    }

    private static long maximum(Limit limit) {
        if (limit == Limit.VALUE_BYTES) {
            return 16 << 20; // A value and the block around it must fit in one batch.
        }
        return limit.key().endsWith("_percent") ? 100 : Integer.MAX_VALUE;
    }

    private static List<ClientKey> clientKeys(List<Fields> tables) {
        var keys = new ArrayList<ClientKey>();
        var names = new HashSet<String>();
        for (Fields table : tables) {
            String name = name(table, "name");
            if (!names.add(name)) {
                throw table.wrong("name", "a name that no other key has");
            }
            // Without these a key would be free, and they are the lines that a copy which was cut short lacks.
            table.require("reads_only", "services");
            keys.addAll(table.has("issuer") ? List.of(keyOfUsers(name, table, keys)) : secrets(name, table));
            table.done();
        }
        var secrets = new HashMap<Long, String>();
        for (ClientKey key : keys) {
            String other = secrets.put(key.mark(), key.name());
            if (other != null && !other.equals(key.name())) {
                throw new ClusterException("the keys '" + other + "' and '" + key.name()
                        + "' have the same sha256, so only one's rights could count");
            }
        }
        return List.copyOf(keys);
    }

    private static List<ClientKey> secrets(String name, Fields table) {
        return (table.has(OLD_HASH) ? Stream.of("sha256", OLD_HASH) : Stream.of("sha256"))
                .map(field -> new ClientKey(
                        name,
                        table.hex(field, Sha256.BYTES),
                        table.flag("admin"),
                        table.flag("proofs"),
                        table.flag("reads_only"),
                        table.texts("services"),
                        table.flag("tables")))
                .toList();
    }

    private static ClientKey keyOfUsers(String name, Fields table, List<ClientKey> earlier) {
        UserTerms users = UserTerms.read(table);
        requireOwnTokens(name, users, earlier);
        return ClientKey.forUsers(name, table.flag("reads_only"), table.texts("services"), users);
    }

    static void requireOwnTokens(String name, UserTerms users, List<ClientKey> others) {
        for (ClientKey other : others) {
            if (other.users() != null && users.hasSameTokensAs(other.users())) {
                throw new ClusterException("the keys '" + other.name() + "' and '" + name
                        + "' have the same issuer and audience, so no token could tell them apart");
            }
        }
    }

    static String name(Fields table, String key) {
        String name = table.text(key);
        if (!name.matches(NAME_PATTERN)) {
            throw table.wrong(key, NAME_RULE);
        }
        return name;
    }
}
