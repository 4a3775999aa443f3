package dev.stillframe.cluster;

import static dev.stillframe.cluster.ClusterFileText.quoted;
import static java.util.stream.Collectors.joining;

import dev.stillframe.core.base.cluster.ReaderChoice;
import dev.stillframe.core.base.cluster.Seat;
import dev.stillframe.core.base.cluster.Seat.Kind;
import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A {@link Roster} as TOML, alone or within the cluster file. */
final class RosterText {
    private static final int FORMAT = 2;
    private static final int PUBLIC_KEY_BYTES = 32;
    static final Pattern REPLICA_ID = Pattern.compile("g([0-9]{1,3})-r([0-9]{1,2})");
    private static final Pattern ID = Pattern.compile(REPLICA_ID.pattern() + "|(reader|node)-([0-9]{1,5})");
    private static final String ADDRESS_EPOCH = "addresses_of_epoch";
    private static final String HELD = "held_replicas";

    private record Listed(Seat seat, Member member) {}

    private RosterText() {}

    static String head(Topology topology, int version) {
        return """
                format = %s
                # Only commands may change these, and which nodes there are. A node refuses a file that its data contradicts.
                groups = %s
                replicas = %s
                voting = %s # of each group's replicas
                founding_groups = %s
                epoch = %s
                version = %s # the cluster's. Only `stillframe upgrade` may raise it
                """.formatted(
                        FORMAT,
                        topology.groupNumbers().size(),
                        topology.replicas(),
                        topology.voting(),
                        topology.foundingGroups(),
                        topology.epoch(),
                        version);
    }

    static String notes(Signers signers, long addressEpoch) {
        return (addressEpoch == 0
                        ? ""
                        : ADDRESS_EPOCH + " = " + addressEpoch + " # when `stillframe apply` last set them\n")
                + SignersText.of(signers);
    }

    static String of(Member member, Topology topology) {
        if (topology.isHeld(member.node())) {
            return "\n[[" + HELD + "]]\n"
                    + quoted("id", member.id())
                    + ("number = " + member.node() + "\n")
                    + quoted("node", topology.nodeName(topology.holderOf(member.node())))
                    + keysOf(member);
        }
        Seat seat = topology.seats().get(member.node());
        return (seat.kind() == Kind.GONE ? "\n[[former_nodes]] # for checking old proofs\n" : "\n[[nodes]]\n")
                + quoted("id", member.id())
                + ("number = " + member.node() + "\n")
                + quoted("host", member.host())
                + ("http_port = " + member.httpPort() + "\n")
                + ("link_port = " + member.linkPort() + "\n")
                + (member.site() == null ? "" : quoted("site", member.site()))
                + (seat.kind() == Kind.READER && !topology.isNonVoting(member.node()) ? "reader = true\n" : "")
                + keysOf(member);
    }

    private static String keysOf(Member member) {
        return quoted("public_key", HexFormat.of().formatHex(member.publicKey()))
                + (member.generation() == 0
                        ? ""
                        : member.retiredKeys().stream()
                                .map(HexFormat.of()::formatHex)
                                .collect(joining("\", \"", "retired_keys = [\"", "\"] # never remove any\n")));
    }

    static Roster read(Fields file, boolean tls) {
        int version = Math.max(Version.OLDEST, UnknownVersionException.check("the cluster", versionOf(file)));
        long format = file.number("format", 1, Integer.MAX_VALUE);
        if (format > FORMAT) {
            throw file.wrong("format", "1 or " + FORMAT + " for this version of Stillframe");
        }
        Topology shape = ClusterFile.shape(file);
        Roster roster = format == 1 ? readFirstFormat(file, shape, tls) : readNumbered(file, shape, tls);
        var owners = new HashMap<String, String>();
        for (int node : roster.topology().processes()) {
            Member member = roster.everyMember().get(node);
            claim(owners, member, member.httpPort());
            claim(owners, member, member.linkPort());
        }
        long addressEpoch = file.has(ADDRESS_EPOCH) ? file.number(ADDRESS_EPOCH, 0, Long.MAX_VALUE) : 0;
        return new Roster(roster.topology(), roster.everyMember(), SignersText.read(file), addressEpoch, version);
    }

    /** The cluster version that a file records, or 1 if it is from before there were any. An older file's nodes mean what they did. */
    static int versionOf(Fields file) {
        return file.has("version") ? (int) file.number("version", 2, Integer.MAX_VALUE) : 1;
    }

    private static Roster readNumbered(Fields file, Topology shape, boolean tls) {
        var listed = new TreeMap<Integer, Listed>();
        int count = file.tables("nodes").size()
                + file.tables("former_nodes").size()
                + file.tables(HELD).size();
        file.tables("nodes").forEach(table -> list(listed, table, count, false, tls));
        file.tables("former_nodes").forEach(table -> list(listed, table, count, true, tls));
        file.tables(HELD).forEach(table -> listHeld(listed, table, count));
        List<Seat> seats = listed.values().stream().map(Listed::seat).toList();
        long voters = seats.stream()
                .filter(seat -> seat.hasGroup() && seat.kind() != Kind.GONE)
                .count();
        requireCount(shape, voters);
        long epoch = file.number("epoch", 0, Long.MAX_VALUE);
        int voting = (int) file.number("voting", 1, shape.replicas());
        if (epoch == 0 && voting != shape.replicas()) {
            throw file.wrong("voting", shape.replicas() + " until `stillframe replicas` changes it");
        }
        try {
            var topology = new Topology(
                    epoch,
                    (int) file.number("founding_groups", 1, Topology.MOST_GROUPS),
                    shape.replicas(),
                    voting,
                    seats);
            return new Roster(
                    topology, listed.values().stream().map(Listed::member).toList());
        } catch (IllegalArgumentException e) {
            throw new ClusterException(String.valueOf(e.getMessage()), e);
        }
    }

    private static void list(Map<Integer, Listed> listed, Fields table, int count, boolean former, boolean tls) {
        Seat seat = seatOf(table);
        seat = former ? seat.as(Kind.GONE) : table.flag("reader") ? seat.as(Kind.READER) : seat;
        put(listed, table, new Listed(seat, member((int) table.number("number", 0, count - 1), table, tls)));
    }

    private static void listHeld(Map<Integer, Listed> listed, Fields table, int count) {
        Seat seat = seatOf(table);
        if (!seat.hasGroup()) {
            throw table.wrong("id", "a replica's name, such as g0-r0");
        }
        String name = table.text("node");
        Member holder = listed.values().stream()
                .filter(node -> node.seat().isShared() && node.seat().kind() != Kind.GONE)
                .map(Listed::member)
                .filter(node -> node.id().equals(name))
                .findAny()
                .orElseThrow(() -> table.wrong("node", "the id of one of the shared [[nodes]], such as node-0"));
        if (!Arrays.equals(table.hex("public_key", PUBLIC_KEY_BYTES), holder.publicKey())) {
            throw table.wrong("public_key", "that of " + name + ". Only `stillframe layout` may move a replica");
        }
        var member = new Member(
                (int) table.number("number", 0, count - 1),
                seat.name(),
                holder.host(),
                holder.httpPort(),
                holder.linkPort(),
                holder.site(),
                holder.publicKey(),
                table.hexes("retired_keys", PUBLIC_KEY_BYTES));
        table.done();
        put(listed, table, new Listed(seat.heldBy(holder.node()), member));
    }

    private static Seat seatOf(Fields table) {
        Matcher id = ID.matcher(table.text("id"));
        if (!id.matches()) {
            throw table.wrong("id", "a name such as g0-r0, node-0 or reader-0");
        }
        if (id.group(3) == null) {
            return Seat.replica(Integer.parseInt(id.group(1)), Integer.parseInt(id.group(2)));
        }
        int index = Integer.parseInt(id.group(4));
        return id.group(3).equals("node") ? Seat.shared(index) : Seat.apart(index);
    }

    private static void put(Map<Integer, Listed> listed, Fields table, Listed entry) {
        if (listed.put(entry.member().node(), entry) != null) {
            throw table.wrong("number", "a number that no other node has");
        }
    }

    /** Release 0.1.0 numbered nodes by their names. It had no readers, so such a cluster gets the usual ones. */
    private static Roster readFirstFormat(Fields file, Topology shape, boolean tls) {
        List<Fields> tables = file.tables("nodes");
        requireCount(shape, tables.size());
        var unlisted = new HashMap<String, Integer>();
        shape.nodeNumbers().forEach(node -> unlisted.put(shape.nodeName(node), node));
        var byNode = new TreeMap<Integer, Member>();
        for (Fields table : tables) {
            Integer node = unlisted.remove(table.text("id"));
            if (node == null) {
                throw table.wrong("id", "one of g0-r0 to " + shape.nodeName(shape.nodes() - 1) + ", each once");
            }
            byNode.put(node, member(node, table, tls));
        }
        var members = new ArrayList<>(byNode.values());
        int hosts = (int) members.stream().map(Member::host).distinct().count();
        return new Roster(
                ReaderChoice.addFollowers(
                        shape,
                        ReaderChoice.usualCount(shape, hosts),
                        node -> members.get(node).host()),
                List.copyOf(members));
    }

    private static void requireCount(Topology shape, long voters) {
        if (voters != shape.nodes()) {
            throw new ClusterException("groups = " + shape.groupCount() + " and replicas = " + shape.replicas()
                    + " need " + shape.nodes() + " [[nodes]], but there are " + voters);
        }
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
                (int) table.number("http_port", 1, ClusterFile.MAX_PORT),
                (int) table.number("link_port", 1, ClusterFile.MAX_PORT),
                table.has("site") ? ClusterFile.name(table, "site") : null,
                table.hex("public_key", PUBLIC_KEY_BYTES),
                table.hexes("retired_keys", PUBLIC_KEY_BYTES));
        table.done();
        return member;
    }

    private static void claim(Map<String, String> owners, Member member, int port) {
        String owner = owners.put(member.host() + ":" + port, member.id());
        if (owner != null) {
            throw new ClusterException(
                    "port " + port + " of " + member.host() + " is used twice, by " + owner + " and " + member.id());
        }
    }
}
