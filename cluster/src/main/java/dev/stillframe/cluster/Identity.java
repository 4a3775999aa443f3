package dev.stillframe.cluster;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.Sha256;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;

/**
 * Whose data a data folder holds, and the topology that it was first written under. Later epochs are in the roster
 * beside it.
 *
 * @param cluster a fingerprint of the cluster's secret
 * @param inferred whether the data is older than this file, which then took the cluster file's word
 */
public record Identity(
        String cluster, String node, int foundingGroups, long epoch, int groups, int replicas, boolean inferred) {
    public static final String NAME = "identity.toml";
    private static final int FORMAT = 1;
    private static final int FINGERPRINT_BYTES = 8;

    private static Identity of(NodeFolder folder, boolean inferred) {
        Topology topology = folder.config().topology();
        byte[] hash = Sha256.of(new Encoder()
                .bytes("stillframe cluster".getBytes(US_ASCII))
                .bytes(folder.clusterSecret())
                .toBytes());
        return new Identity(
                HexFormat.of().formatHex(hash, 0, FINGERPRINT_BYTES),
                folder.member().id(),
                topology.foundingGroups(),
                topology.epoch(),
                topology.groupNumbers().size(),
                topology.replicas(),
                inferred);
    }

    /** Throws if the node's data is another's. Returns false if it does not say whose it is. */
    public static boolean check(NodeFolder folder) throws IOException {
        Path file = folder.data().resolve(NAME);
        if (!Files.exists(file)) {
            return false;
        }
        try {
            read(ClusterFile.fields(Files.readString(file))).requireFits(of(folder, false));
            return true;
        } catch (ClusterException e) {
            throw ClusterException.of(file.toString(), e);
        }
    }

    /** The replicas that each group had when the node's data was first written, or 0 if it does not say. */
    public static int firstReplicas(NodeFolder folder) throws IOException {
        Path file = folder.data().resolve(NAME);
        return Files.exists(file) ? read(ClusterFile.fields(Files.readString(file))).replicas : 0;
    }

    /** Marks the node's data as its own. */
    public static void write(NodeFolder folder, boolean inferred) throws IOException {
        Identity own = of(folder, inferred);
        PrivateFile.write(folder.data().resolve(NAME), """
                # Whose data this is.
                format = %s
                cluster = "%s"
                node = "%s"
                founding_groups = %s
                epoch = %s
                groups = %s
                replicas = %s
                inferred = %s\
                """.formatted(
                FORMAT, own.cluster, own.node, own.foundingGroups, own.epoch, own.groups, own.replicas, inferred));
        DataFolder.sync(folder.data());
    }

    private static Identity read(Fields fields) {
        fields.number("format", FORMAT, FORMAT);
        var identity = new Identity(
                fields.text("cluster"),
                fields.text("node"),
                (int) fields.number("founding_groups", 1, Topology.MOST_GROUPS),
                fields.number("epoch", 0, Long.MAX_VALUE),
                (int) fields.number("groups", 1, Topology.MOST_GROUPS),
                (int) fields.number("replicas", 1, Topology.MOST_REPLICAS),
                fields.flag("inferred"));
        fields.done();
        return identity;
    }

    private void requireFits(Identity told) {
        if (!cluster.equals(told.cluster)) {
            throw new ClusterException("this data was written by another cluster, whose cluster.key differs."
                    + " To bring data into a new cluster, use `stillframe backup` and `stillframe restore`");
        }
        if (!node.equals(told.node)) {
            throw new ClusterException("this is the data of " + node + ", not of " + told.node + ". Give " + told.node
                    + " its own, or none: it will then copy its group's state");
        }
        if (foundingGroups != told.foundingGroups
                || (epoch == told.epoch && (groups != told.groups || replicas != told.replicas))) {
            throw new ClusterException("this data was written for " + shape() + ", and cluster.toml says "
                    + told.shape() + ". Put the file back as it was, and use `stillframe group add` or"
                    + " `stillframe replicas`"
                    + (inferred
                            ? ". If the file was wrong when this node was upgraded, and is right now, delete " + NAME
                            : ""));
        }
    }

    private String shape() {
        return "groups = " + groups + ", replicas = " + replicas + ", founding_groups = " + foundingGroups;
    }
}
