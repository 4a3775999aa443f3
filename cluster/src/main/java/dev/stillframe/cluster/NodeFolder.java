package dev.stillframe.cluster;

import dev.stillframe.core.group.checkpoint.Checkpoint;
import dev.stillframe.core.group.checkpoint.Checkpoints;
import dev.stillframe.core.replica.Replica;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** One node's folder, named after it. With the cluster file beside it, it is all that the node's machine needs. */
public record NodeFolder(Path path, ClusterConfig config, Member member) {
    static final String CLUSTER_SECRET = "cluster.key";
    static final String SIGNING_KEY = "signing.key";
    private static final String GENERATION = "generation";

    public static NodeFolder open(Path given) {
        Path path = given.toAbsolutePath().normalize();
        if (!Files.isDirectory(path) || path.getParent() == null || ClusterFolder.exists(path)) {
            throw new ClusterException(given + " is not a node's folder, such as DIR/g0-r0");
        }
        ClusterFolder cluster = ClusterFolder.open(path.getParent());
        String id = path.getFileName().toString();
        Member member = cluster.config().everyMember().stream()
                .filter(each -> each.id().equals(id))
                .findAny()
                .orElseGet(() -> cluster.config().member(id));
        return cluster.node(member.node());
    }

    /** Makes the folder, with its keys and no data. */
    void create(byte[] secret, byte[] signingKey, @Nullable Authority authority)
            throws IOException, GeneralSecurityException {
        Files.createDirectory(path);
        if (member.generation() > 0) {
            PrivateFile.write(path.resolve(GENERATION), Integer.toString(member.generation()));
        }
        PrivateFile.write(path.resolve(CLUSTER_SECRET), HexFormat.of().formatHex(secret));
        PrivateFile.write(path.resolve(SIGNING_KEY), HexFormat.of().formatHex(signingKey));
        if (authority != null) {
            authority.issue(this);
        }
    }

    /** Writes the data of a node whose group, if it has one, is new. A replica with none is blank. */
    void format() {
        try (DataFolder data = DataFolder.lock(data())) {
            if (config.topology().isVoter(member.node())) {
                Replica.format(data);
            }
            Identity.write(this, false);
        } catch (IOException e) {
            throw ClusterException.of("cannot write " + data(), e);
        }
    }

    /** Gives a formatted replica its first state. */
    void seed(Checkpoint first) {
        try (DataFolder data = DataFolder.lock(data())) {
            Checkpoints.seed(data, first);
        } catch (IOException e) {
            throw ClusterException.of("cannot write the state of " + member.id(), e);
        }
    }

    /** Refuses to let this folder act for a slot that another machine holds, as {@code holder} describes it. */
    public void requireHolds(Member holder) {
        Path file = path.resolve(GENERATION);
        String generation = Files.exists(file) ? PrivateFile.read(file) : "0";
        if (!generation.equals(Integer.toString(holder.generation()))) {
            throw new ClusterException(holder.id() + " is generation " + holder.generation() + " on " + holder.host()
                    + ", and this folder is generation " + generation
                    + ". Either it was replaced and must not run again, or its cluster.toml is out of date");
        }
    }

    public Path clusterFile() {
        return path.resolveSibling(ClusterFile.NAME);
    }

    /** All that the node writes is in here. */
    public Path data() {
        return path.resolve("data");
    }

    /** The same on every node. It authenticates tokens, and proves to a peer that this node is a member. */
    public byte[] clusterSecret() {
        return key(CLUSTER_SECRET);
    }

    /** This node's Ed25519 private key. */
    public byte[] signingKey() {
        return key(SIGNING_KEY);
    }

    public Path tlsKey() {
        return path.resolve("tls.key");
    }

    public Path tlsCertificate() {
        return path.resolve("tls.pem");
    }

    public Path authorityCertificate() {
        return path.resolve(ClusterFolder.AUTHORITY_CERTIFICATE);
    }

    private byte[] key(String name) {
        String hex = PrivateFile.read(path.resolve(name));
        if (hex.length() != 2 * Keys.BYTES || !hex.chars().allMatch(HexFormat::isHexDigit)) {
            throw new ClusterException(path.resolve(name) + " is damaged: it must hold 64 hexadecimal digits");
        }
        return HexFormat.of().parseHex(hex);
    }
}
