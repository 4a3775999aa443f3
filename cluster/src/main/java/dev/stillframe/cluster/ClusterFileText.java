package dev.stillframe.cluster;

import static java.util.stream.Collectors.joining;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Writes {@code cluster.toml} with comments for the person who will edit it. No name or host needs escaping. */
final class ClusterFileText {
    private static final String LOCK = "." + ClusterFile.NAME + ".lock";
    private static final Pattern BEFORE_TABLE = Pattern.compile("(?m)^(?=[ \\t]*\\[)");

    private static final Pattern NODE_TABLE = Pattern.compile("^\\s*\\[\\[\\s*(former_)?nodes\\s*]]");
    private static final Pattern NUMBERED = Pattern.compile("(?m)^\\s*number\\s*=");
    private static final Pattern OWN_COMMENT = Pattern.compile("# A Stillframe cluster\\.|# Only commands may change");

    private ClusterFileText() {}

    static String of(ClusterConfig config) {
        var text = new StringBuilder(head(config)).append(of(config.limits()));
        config.clientKeys().forEach(key -> text.append(of(key)));
        config.everyMember().forEach(member -> text.append(of(member, config)));
        return text.toString();
    }

    private static String head(ClusterConfig config) {
        String names =
                config.names().stream().collect(joining("\", \"", "names = [\"", "\"] # in every certificate\n"));
        return "# A Stillframe cluster. Every node needs a copy. It holds no secrets.\n"
                + RosterText.head(config.topology())
                + ("tls = " + config.tls() + " # TLS, and a key for every call. Only loopback may go without.\n")
                + (config.names().isEmpty() ? "" : names)
                + config.changes().toToml(config.topology());
    }

    static String of(Limits limits) {
        return Stream.of(Limit.values())
                .map(limit -> limits.describe(limit) + " # " + limit.meaning() + "\n")
                .collect(joining("", "\n[limits]\n", ""));
    }

    static String of(ClientKey key) {
        return "\n[[client_keys]]\n"
                + quoted("name", key.name())
                + quoted("sha256", HexFormat.of().formatHex(key.sha256()))
                + ("admin = " + key.admin() + "\n")
                + ("proofs = " + key.proofs() + "\n")
                + (key.tables() ? "tables = true\n" : "")
                + ("reads_only = " + key.readsOnly() + "\n")
                + key.services().stream()
                        .map(service -> '"' + service + '"')
                        .collect(joining(", ", "services = [", "] # empty for all\n"));
    }

    private static String of(Member member, ClusterConfig config) {
        return RosterText.of(member, config.roster().seatOf(member));
    }

    /**
     * Writes the cluster's new roster and notes over the old, and returns the folder as it then is. The operator's
     * comments stay, but for those within a table that changes.
     */
    static ClusterFolder rewrite(ClusterFolder folder, ClusterConfig changed) {
        edit(folder, text -> rewritten(text, folder.config(), changed));
        return ClusterFolder.open(folder.path());
    }

    private static String rewritten(String text, ClusterConfig before, ClusterConfig changed) {
        if (!Arrays.equals(parse(text).roster().toBytes(), before.roster().toBytes())) {
            throw new ClusterException("another command has changed its nodes meanwhile. Try again");
        }
        List<String> tables = BEFORE_TABLE.splitAsStream(text).toList();
        var out = new StringBuilder();
        tables.getFirst()
                .lines()
                .filter(line ->
                        line.startsWith("#") && !OWN_COMMENT.matcher(line).lookingAt())
                .forEach(line -> out.append(line).append("\n"));
        out.append(head(changed)).append("\n");
        tables.stream().skip(1).filter(NODE_TABLE.asPredicate().negate()).forEach(table -> out.append(ended(table)));
        for (Member member : changed.everyMember()) {
            String table = of(member, changed);
            String mark = '"' + member.id() + '"';
            boolean same = member.node() < before.everyMember().size()
                    && table.equals(of(before.member(member.node()), before));
            out.append(tables.stream()
                    .filter(old ->
                            same && old.contains(mark) && NUMBERED.matcher(old).find())
                    .findFirst()
                    .map(ClusterFileText::ended)
                    .orElse(ended(table)));
        }
        return out.toString();
    }

    private static String ended(String table) {
        return table.strip() + "\n\n";
    }

    static ClusterConfig parse(String text) {
        try {
            return ClusterFile.parse(text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Puts other text in the place of the table that holds a key or a hash. The operator's comments elsewhere stay. */
    static void replaceTable(ClusterFolder folder, byte[] mark, String replacement) {
        String hex = HexFormat.of().formatHex(mark);
        edit(
                folder,
                text -> BEFORE_TABLE
                        .splitAsStream(text)
                        .map(table -> table.toLowerCase(Locale.ROOT).contains(hex) ? replacement : table)
                        .collect(joining()));
    }

    /** One edit at a time, in any process, or the slower could bring back a key that the faster has revoked. */
    static synchronized void edit(ClusterFolder folder, UnaryOperator<String> change) {
        Path file = folder.path().resolve(ClusterFile.NAME);
        Path draft = folder.path().resolve(ClusterFile.NAME + ".new");
        try (FileChannel turn =
                FileChannel.open(folder.path().resolve(LOCK), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            turn.lock();
            Files.deleteIfExists(draft);
            Files.writeString(
                    draft,
                    change.apply(Files.readString(file)),
                    StandardOpenOption.CREATE_NEW,
                    StandardOpenOption.DSYNC);
            Files.setPosixFilePermissions(draft, Files.getPosixFilePermissions(file));
            ClusterFile.read(draft); // Running nodes will read it, so it must be sound before it takes the name.
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            DataFolder.sync(folder.path());
        } catch (IOException e) {
            throw ClusterException.of("cannot change " + file, e);
        }
    }

    static String quoted(String key, String value) {
        return key + " = \"" + value + "\"\n";
    }
}
