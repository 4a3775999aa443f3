package dev.stillframe.cluster;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.core.group.log.Log;
import dev.stillframe.core.replica.Replica;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;

/**
 * Whose data a data folder holds, and the topology that it was first written under. Later epochs are in the roster
 * beside it.
 *
 * <p>It is kept under two names: one from the start, and one that only a node writes. In a folder that was issued with its data,
 * both name the cluster and the node. So a copy of it over old data replaces none of that data's, and the mix shows.
 *
 * @param cluster a fingerprint of the cluster's secret
 * @param inferred whether the data is older than this file, which then took the cluster file's word
 */
public record Identity(
        String cluster,
        String node,
        int foundingGroups,
        long epoch,
        int groups,
        int replicas,
        int version,
        boolean inferred) {
    public static final String NAME = "identity.toml";
    private static final String OWN_NAME = "identity-[0-9a-f]+-.*\\.toml";
    private static final int FORMAT = 1;
    private static final int FINGERPRINT_BYTES = 8;

    /** Names a node's cluster, and differs after a restore. */
    public static String fingerprintOf(NodeFolder folder) {
        byte[] hash = Sha256.of(new Encoder()
                .bytes("stillframe cluster".getBytes(US_ASCII))
                .bytes(folder.clusterSecret())
                .toBytes());
        return HexFormat.of().formatHex(hash, 0, FINGERPRINT_BYTES);
    }

    private static Identity of(NodeFolder folder, String node, boolean inferred) {
        Topology topology = folder.config().topology();
        return new Identity(
                fingerprintOf(folder),
                node,
                topology.foundingGroups(),
                topology.epoch(),
                topology.groupNumbers().size(),
                topology.replicas(),
                Version.OLDEST,
                inferred);
    }

    /** Throws if any of the node's data is another's. */
    public static void check(NodeFolder folder, DataFolder data) throws IOException {
        Identity told = of(folder, folder.member().id(), false);
        List<String> marks = marksIn(data);
        for (String mark : marks) {
            try {
                read(data, mark).requireFits(told, folder);
            } catch (ClusterException e) {
                throw ClusterException.of(folder.data().resolve(mark).toString(), e);
            }
        }
        if (marks.isEmpty()) {
            return;
        }
        String used = marks.contains(NAME) ? NAME : told.usedName();
        if (!marks.contains(used) && Log.isUsed(data)) {
            throw new ClusterException(folder.data() + " has been used, but has no " + NAME + " or " + used
                    + ", so a new folder may have been copied over another cluster's data. " + startAfresh(folder)
                    + ". If it has only lost that file, copy " + told.ownName() + " to the second name");
        }
        // A node that joined later may have copied such blocks from its group.
        if (folder.config().topology().isVoter(folder.member().node())
                && !marks.contains(NAME)
                && read(data, marks.getFirst()).epoch == 0
                && Replica.holdsFirstFormat(data)) {
            throw new ClusterException(
                    folder.data() + " holds files of 0.1.0, which this cluster has never run, so it was"
                            + " copied over another cluster's data. " + startAfresh(folder));
        }
        for (String name : List.of(used, told.ownName())) {
            if (!marks.contains(name)) {
                read(data, marks.getFirst()).write(data, name);
            }
        }
    }

    /** The lowest cluster version that the data's marks name, or 0 if it does not say whose it is. */
    public static int versionOf(DataFolder data) throws IOException {
        int lowest = 0;
        for (String mark : marksIn(data)) {
            int version = read(data, mark).version;
            lowest = lowest == 0 ? version : Math.min(lowest, version);
        }
        return lowest;
    }

    /** Notes that the data is of a cluster version that this release runs under. Only the roster follows later rises. */
    public static void raiseVersion(DataFolder data) throws IOException {
        raiseVersion(data, Version.OLDEST);
    }

    /** Notes that a node is one of a new cluster's first, so that it may begin at that cluster's version with no peer's word. */
    static void noteFounder(NodeFolder folder) {
        try (DataFolder data = DataFolder.lock(folder.data())) {
            raiseVersion(data, folder.config().changes().version());
        } catch (IOException e) {
            throw ClusterException.of("cannot write " + folder.data(), e);
        }
    }

    private static void raiseVersion(DataFolder data, int version) throws IOException {
        for (String mark : marksIn(data)) {
            Identity old = read(data, mark);
            if (old.version >= version) {
                continue;
            }
            new Identity(
                            old.cluster,
                            old.node,
                            old.foundingGroups,
                            old.epoch,
                            old.groups,
                            old.replicas,
                            version,
                            old.inferred)
                    .write(data, mark);
        }
    }

    private static List<String> marksIn(DataFolder data) throws IOException {
        return data.list().stream().filter(Identity::isMark).toList();
    }

    /** The replicas that each group had when the node's data was first written, or 0 if it does not say. */
    public static int firstReplicas(DataFolder data) throws IOException {
        List<String> marks = marksIn(data);
        return marks.isEmpty() ? 0 : read(data, marks.contains(NAME) ? NAME : marks.getFirst()).replicas;
    }

    public static boolean isMark(String file) {
        return file.equals(NAME) || file.matches(OWN_NAME);
    }

    /** Marks data that a node has found in its folder as its own. */
    public static void adopt(NodeFolder folder, DataFolder data, boolean inferred) throws IOException {
        Identity own = of(folder, folder.member().id(), inferred);
        own.write(data, NAME);
        own.write(data, own.ownName());
    }

    /** Marks a new node's first data. */
    static void issue(NodeFolder folder, DataFolder data) throws IOException {
        issue(folder, folder.member().id(), data);
    }

    /** The same, for a replica that this node is about to hold. */
    static void issue(NodeFolder folder, String node, DataFolder data) throws IOException {
        Identity own = of(folder, node, false);
        own.write(data, own.ownName());
    }

    private String ownName() {
        return "identity-" + cluster + "-" + node + ".toml";
    }

    private String usedName() {
        return "identity-" + cluster + "-" + node + "-used.toml";
    }

    /** Release 0.2.0 refuses a file that names a version, and may yet have to run on this data. */
    private void write(DataFolder data, String name) throws IOException {
        String text = """
                # Whose data this is.
                format = %s
                cluster = "%s"
                node = "%s"
                founding_groups = %s
                epoch = %s
                groups = %s
                replicas = %s
                inferred = %s
                """.formatted(FORMAT, cluster, node, foundingGroups, epoch, groups, replicas, inferred);
        data.writeText(name, version <= 2 ? text : text + "version = " + version + "\n");
    }

    private static Identity read(DataFolder data, String name) throws IOException {
        Fields fields = ClusterFile.fields(Objects.requireNonNullElse(data.readText(name), ""));
        fields.number("format", FORMAT, FORMAT);
        var identity = new Identity(
                fields.text("cluster"),
                fields.text("node"),
                (int) fields.number("founding_groups", 1, Topology.MOST_GROUPS),
                fields.number("epoch", 0, Long.MAX_VALUE),
                (int) fields.number("groups", 1, Topology.MOST_GROUPS),
                (int) fields.number("replicas", 1, Topology.MOST_REPLICAS),
                RosterText.versionOf(fields),
                fields.flag("inferred"));
        fields.done();
        return identity;
    }

    private void requireFits(Identity told, NodeFolder folder) {
        UnknownVersionException.check("this data", version);
        if (!cluster.equals(told.cluster)) {
            throw new ClusterException(
                    "this data was written by another cluster, whose cluster.key differs." + " " + startAfresh(folder)
                            + ". To bring data into a new cluster, use `stillframe backup` and `stillframe restore`");
        }
        if (!node.equals(told.node)) {
            throw new ClusterException("this is the data of " + node + ", not of " + told.node + ". Give " + told.node
                    + " its own, or none: it will then copy its group's state");
        }
        if (foundingGroups != told.foundingGroups
                || (epoch == told.epoch && (groups != told.groups || replicas != told.replicas))) {
            throw new ClusterException("this data was written for " + shape() + ", and cluster.toml says "
                    + told.shape() + ". Put the file back as it was, and use `stillframe group add`"
                    + " or `stillframe replicas`"
                    + (inferred
                            ? ". If the file was wrong when this node was upgraded, and is right now, correct both identity files"
                            : ""));
        }
    }

    /** A shared node's data/ also has the folders of its other replicas. */
    private static String startAfresh(NodeFolder folder) {
        return folder.config().topology().isHeld(folder.member().node())
                ? "Move " + folder.data() + " away, and the node copies that group's state"
                : "Move data/ away, and then copy this node's folder here again";
    }

    private String shape() {
        return "groups = " + groups + ", replicas = " + replicas + ", founding_groups = " + foundingGroups;
    }
}
