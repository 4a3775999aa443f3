package dev.stillframe.cluster;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Version;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes {@code cluster.toml} with comments for the person who will edit it. No name or host needs escaping. */
final class ClusterFileText {
    private static final String LOCK = "." + ClusterFile.NAME + ".lock";

    private ClusterFileText() {}

    static String of(ClusterConfig config) {
        var text = new StringBuilder(head(config))
                .append(KeyText.of(config.keyNotes()))
                .append(of(config.limits()));
        return text.append(of(config.clientKeys())).append(nodes(config)).toString();
    }

    /** What only the file says, and the cluster does not store. */
    static String ownPartOf(ClusterConfig config) {
        return config.tls() + config.names().toString() + of(config.limits());
    }

    private static String head(ClusterConfig config) {
        String names =
                config.names().stream().collect(joining("\", \"", "names = [\"", "\"] # in every certificate\n"));
        return "# A Stillframe cluster. It holds no secrets.\n"
                + RosterText.head(config.topology(), config.changes().version())
                + ("tls = " + config.tls() + " # TLS, and a key for every call. Only loopback may go without.\n")
                + (config.names().isEmpty() ? "" : names)
                + config.changes().toToml(config.topology());
    }

    static String of(Limits limits) {
        return Stream.of(Limit.values())
                .map(limit -> limits.describe(limit) + " # " + limit.meaning() + "\n")
                .collect(joining("", "\n[limits]\n", ""));
    }

    /** A key that is being rotated is listed twice, and has one table. */
    static String of(List<ClientKey> keys) {
        return keys.stream().collect(groupingBy(ClientKey::name, LinkedHashMap::new, toList())).values().stream()
                .map(secrets -> of(secrets.getFirst(), secrets.size() > 1 ? secrets.getLast() : null))
                .collect(joining());
    }

    private static String of(ClientKey key, @Nullable ClientKey old) {
        return "\n[[client_keys]]\n"
                + quoted("name", key.name())
                + (key.users() == null ? ofProgram(key, old) : key.users().toToml())
                + ("reads_only = " + key.readsOnly() + "\n")
                + listed("services", key.services(), "empty for all");
    }

    private static String ofProgram(ClientKey key, @Nullable ClientKey old) {
        return quoted("sha256", HexFormat.of().formatHex(key.sha256()))
                + (old == null
                        ? ""
                        : quoted(ClusterFile.OLD_HASH, HexFormat.of().formatHex(old.sha256())))
                + ("admin = " + key.admin() + "\n")
                + ("proofs = " + key.proofs() + "\n")
                + (key.tables() ? "tables = true\n" : "");
    }

    static String listed(String key, List<String> values, String comment) {
        return values.stream()
                .map(value -> '"' + value + '"')
                .collect(joining(", ", key + " = [", "] # " + comment + "\n"));
    }

    private static String nodes(ClusterConfig config) {
        return config.everyMember().stream()
                .map(member -> RosterText.of(member, config.topology()))
                .collect(joining());
    }

    /** Changes the roster, the keys and the notes as they are in the file now, and returns the folder as it then is. */
    static ClusterFolder update(ClusterFolder folder, UnaryOperator<ClusterConfig> change) {
        edit(folder, text -> rewritten(text, change));
        return ClusterFolder.open(folder.path());
    }

    /** The same, and in the same write it raises the version of a file from before {@link Version#OLDEST}, which nothing else does. */
    static void upgrade(ClusterFolder folder, ClusterConfig changed) {
        edit(folder, text -> {
            String rewritten = rewritten(text, _ -> changed);
            Map<String, Object> old = TomlEdit.tree(rewritten);
            old.keySet().retainAll(List.of("version"));
            return TomlEdit.apply(rewritten, old, "version = " + Version.OLDEST + "\n");
        });
    }

    static String rewritten(String text, UnaryOperator<ClusterConfig> change) {
        ClusterConfig found = parse(text);
        ClusterConfig changed = change.apply(found);
        Map<String, Object> written = TomlEdit.tree(text);
        Map<String, Object> old = TomlEdit.tree(head(found) + nodes(found));
        if (!Objects.equals(written.get("format"), old.get("format"))) {
            // An earlier format leaves unsaid what this one spells out.
            old = written;
            old.keySet()
                    .removeAll(TomlEdit.tree(keys(found) + of(found.limits())).keySet());
        }
        Signers signers =
                changed.changes().signers().withLimitsOnlyFor(changed.roster().retiredKeys());
        return TomlEdit.apply(
                withKeys(withObeyedLimits(text, found.limits()), found, changed),
                old,
                head(changed.with(changed.changes().with(signers))) + nodes(changed));
    }

    /** No file parses without its nodes. So with the keys ahead of those, no copy that is cut short can seem to revoke one. */
    private static String withKeys(String text, ClusterConfig found, ClusterConfig changed) {
        return found.keyFile().equals(changed.keyFile())
                ? text
                : TomlEdit.putAhead(
                        TomlEdit.apply(text, TomlEdit.tree(keys(found)), keys(changed)), "client_keys", "nodes");
    }

    private static String keys(ClusterConfig config) {
        return KeyText.of(config.keyNotes()) + of(config.clientKeys());
    }

    /** Only an earlier release's file can have other limits than those that are obeyed. */
    private static String withObeyedLimits(String text, Limits obeyed) {
        if (ClusterFile.whyUnobeyed(fields(text).table("limits")) == null) {
            return text;
        }
        Map<String, Object> old = TomlEdit.tree(text);
        old.keySet().retainAll(List.of("limits"));
        return TomlEdit.apply(text, old, of(obeyed));
    }

    /** Changes the client keys as they are in the file now, and notes what that gives and takes away. */
    static void editKeys(ClusterFolder folder, UnaryOperator<List<ClientKey>> change) {
        edit(folder, text -> {
            ClusterConfig found = parse(text);
            List<ClientKey> keys = change.apply(found.clientKeys());
            if (RosterText.versionOf(fields(text)) < Version.OLDEST) {
                // An earlier release could not read what notes a revocation.
                if (!keys.containsAll(found.clientKeys())) {
                    var _ = folder.requireUpgraded();
                }
                return TomlEdit.apply(text, TomlEdit.tree(of(found.clientKeys())), of(keys));
            }
            return withKeys(text, found, found.with(found.keyFile().with(KeyText.tablesOf(keys))));
        });
    }

    static ClusterConfig parse(String text) {
        try {
            return ClusterFile.parse(text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static Fields fields(String text) {
        try {
            return ClusterFile.fields(text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** One edit at a time, in any process, or the slower could bring back a key that the faster has revoked. */
    static synchronized void edit(ClusterFolder folder, UnaryOperator<String> change) {
        Path file = folder.path().resolve(ClusterFile.NAME);
        try (FileChannel turn = Ownership.openLock(TextFile.target(file).resolveSibling(LOCK))) {
            turn.lock();
            String text = TextFile.read(file);
            String changed = change.apply(text);
            parse(changed); // Running nodes will read it, so it must be sound.
            if (!changed.equals(text)) {
                TextFile.write(file, changed);
            }
        } catch (IOException e) {
            throw ClusterException.of("cannot change " + file, e);
        }
    }

    static String quoted(String key, String value) {
        return key + " = \"" + value + "\"\n";
    }
}
