package dev.stillframe.cluster;

import dev.stillframe.core.cluster.Limit;
import dev.stillframe.core.cluster.Limits;
import dev.stillframe.core.cluster.Topology;
import dev.stillframe.core.wire.Sha256;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;

/** Reads and checks {@code cluster.toml}. {@link ClusterFileText} writes it. */
public final class ClusterFile {
    public static final String NAME = "cluster.toml";

    static final int FORMAT = 1;
    static final int MAX_GROUPS = 1_000;
    static final int MAX_REPLICAS = 15;
    static final int MAX_PORT = 65_535;
    static final String NAME_PATTERN = "[A-Za-z0-9][A-Za-z0-9_.-]{0,63}";
    static final String NAME_RULE = "up to 64 letters, digits, dots, dashes and underscores";

    private static final int PUBLIC_KEY_BYTES = 32;

    private ClusterFile() {}

    public static ClusterConfig read(Path file) {
        try {
            return parse(Files.readString(file));
        } catch (IOException | ClusterException e) {
            throw ClusterException.of(file.toString(), e);
        }
    }

    public static ClusterConfig parse(String text) throws IOException {
        Fields file = fields(text);
        if (file.number("format", 1, Integer.MAX_VALUE) != FORMAT) {
            throw file.wrong("format", FORMAT + " for this version of Stillframe");
        }
        Topology topology = topology(file);
        boolean tls = file.flag("tls");
        Limits limits = limits(file.table("limits"));
        List<Fields> keys = file.tables("client_keys");
        List<Fields> nodes = file.tables("nodes");
        file.done();
        return new ClusterConfig(topology, tls, limits, members(nodes, topology, tls), clientKeys(keys));
    }

    static Fields fields(String text) throws IOException {
        return Toml.parse(text, Fields::read);
    }

    static Topology topology(Fields file) {
        return new Topology((int) file.number("groups", 1, MAX_GROUPS), (int) file.number("replicas", 1, MAX_REPLICAS));
    }

    static Limits limits(Fields table) {
        Limits limits = Limits.DEFAULTS;
        for (Limit limit : Limit.values()) {
            if (table.has(limit.key())) {
                limits = limits.with(limit, table.number(limit.key(), 1, maximum(limit)));
            }
        }
        table.done();
        return limits;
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
            keys.add(new ClientKey(
                    name,
                    table.hex("sha256", Sha256.BYTES),
                    table.flag("admin"),
                    table.flag("proofs"),
                    table.flag("reads_only"),
                    table.texts("services")));
            table.done();
        }
        return List.copyOf(keys);
    }

    private static List<Member> members(List<Fields> tables, Topology topology, boolean tls) {
        if (tables.size() != topology.nodes()) {
            throw new ClusterException("groups = " + topology.groups() + " and replicas = " + topology.replicas()
                    + " need " + topology.nodes() + " [[nodes]], but there are " + tables.size());
        }
        var unlisted = new HashMap<String, Integer>();
        for (int node = 0; node < topology.nodes(); node++) {
            unlisted.put(topology.nodeName(node), node);
        }
        var members = new Member[topology.nodes()];
        var owners = new HashMap<String, String>();
        for (Fields table : tables) {
            Integer node = unlisted.remove(table.text("id"));
            if (node == null) {
                throw table.wrong("id", "one of g0-r0 to " + topology.nodeName(members.length - 1) + ", each once");
            }
            Member member = member(node, table, tls);
            claim(owners, member, member.httpPort());
            claim(owners, member, member.linkPort());
            members[node] = member;
        }
        return List.of(members);
    }

    static Member member(int node, Fields table, boolean tls) {
        String host = table.text("host");
        if (!Member.isHost(host)) {
            throw table.wrong("host", "a host name or an IP address");
        }
        if (!tls && !Member.isLoopback(host)) {
            throw table.wrong(
                    "host", "loopback while tls = false (`stillframe init --hosts` makes a cluster with TLS)");
        }
        var member = new Member(
                node,
                table.text("id"),
                host,
                (int) table.number("http_port", 1, MAX_PORT),
                (int) table.number("link_port", 1, MAX_PORT),
                table.has("site") ? name(table, "site") : null,
                table.hex("public_key", PUBLIC_KEY_BYTES),
                table.hexes("retired_keys", PUBLIC_KEY_BYTES));
        table.done();
        return member;
    }

    private static String name(Fields table, String key) {
        String name = table.text(key);
        if (!name.matches(NAME_PATTERN)) {
            throw table.wrong(key, NAME_RULE);
        }
        return name;
    }

    private static void claim(Map<String, String> owners, Member member, int port) {
        String owner = owners.put(member.host() + ":" + port, member.id());
        if (owner != null) {
            throw new ClusterException(
                    "port " + port + " of " + member.host() + " is used twice, by " + owner + " and " + member.id());
        }
    }
}
