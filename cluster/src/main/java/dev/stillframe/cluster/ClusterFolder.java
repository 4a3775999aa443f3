package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** The folder that {@link ClusterPlan#create} writes. Keys are read when asked for, so a copy may leave them out. */
public record ClusterFolder(Path path, ClusterConfig config) {
    static final String ADMIN_KEY = "admin.key";
    static final String CLIENT_KEY = "client.key";
    public static final String ANONYMOUS_KEY = "anonymous.key";
    static final String AUTHORITY_KEY = "ca.key";
    static final String AUTHORITY_CERTIFICATE = "ca.pem";

    public static boolean exists(Path path) {
        return Files.exists(path.resolve(ClusterFile.NAME));
    }

    public static ClusterFolder open(Path path) {
        if (!exists(path)) {
            throw new ClusterException(path + " is not a cluster's folder: it has no " + ClusterFile.NAME
                    + ". `stillframe init` or `stillframe dev` makes one");
        }
        return new ClusterFolder(path, ClusterFile.read(path.resolve(ClusterFile.NAME)));
    }

    /** The cluster version in its file. It becomes this release's when {@code stillframe upgrade} decides to go on. */
    public int recordedVersion() {
        return versionIn(path.resolve(ClusterFile.NAME));
    }

    /** The same for any copy of the cluster file, such as a node's own. */
    public static int versionIn(Path file) {
        try {
            return RosterText.versionOf(ClusterFile.fields(Files.readString(file)));
        } catch (IOException e) {
            throw ClusterException.of(file.toString(), e);
        }
    }

    /** For a command that writes what an earlier release could not read. */
    ClusterFolder requireUpgraded() {
        if (recordedVersion() < Version.OLDEST) {
            throw new ClusterException("this cluster.toml is from before `stillframe upgrade` to " + Version.release()
                    + ". While the cluster runs an earlier release, use that release's command. Otherwise run"
                    + " `stillframe upgrade` in this folder first");
        }
        return this;
    }

    /** Deletes a throw-away cluster, with all its data. */
    public void delete() {
        delete(path);
    }

    /** Deletes a folder, with all that it holds. */
    public static void delete(Path path) {
        try (Stream<Path> files = Files.walk(path)) {
            for (Path file : files.toList().reversed()) {
                Files.delete(file);
            }
        } catch (IOException e) {
            throw ClusterException.of("cannot delete " + path, e);
        }
    }

    /** Notes here that every group has begun, but for any that is being added. */
    public void noteBegun() {
        config.voters().stream()
                .filter(member -> !config.changes().moving().contains(member.node()))
                .forEach(member -> node(member.node()).noteBegun());
    }

    public NodeFolder node(int node) {
        Member member = config.member(node);
        return new NodeFolder(path.resolve(config.holderOf(member).id()), config, member);
    }

    /** The first present member's folder that is here with its keys. A removed node's may have missed a rotation. */
    NodeFolder anyNode() {
        return config.processes().stream()
                .map(member -> node(member.node()))
                .filter(node -> Files.exists(node.path().resolve(NodeFolder.CLUSTER_SECRET)))
                .findFirst()
                .orElseThrow(() -> new ClusterException("this needs the cluster's secret: copy any node's folder into "
                        + path + ", with its " + NodeFolder.CLUSTER_SECRET + " and without its data"));
    }

    /** Refuses a copy from before a step of a rotation that any of these nodes has taken. */
    void requireLatestKeys(List<NodeStatus> nodes) {
        long step = anyNode().rotationStep();
        List<String> untrusted = nodes.stream()
                .filter(NodeStatus::isUntrusted)
                .map(node -> node.member().id())
                .toList();
        boolean otherAuthority = nodes.stream().allMatch(NodeStatus::isDown) && !untrusted.isEmpty();
        if (otherAuthority || nodes.stream().anyMatch(node -> node.rotationStep() > step)) {
            throw new ClusterException("the keys in " + anyNode().path() + " are out of date, since they have been"
                    + " rotated. Use the copy of the cluster's folder in which `stillframe rotate` last ran"
                    + (otherAuthority
                            ? ". If this is that copy, stop these machines, which have old keys: "
                                    + Watch.some(untrusted)
                            : ""));
        }
    }

    /**
     * The same, before this folder's keys are given to a node. A rotation leaves out no node, so any that answers can vouch for
     * them. Its data cannot, since it may have moved.
     *
     * @param byOperatorsWord that no other copy has had a later rotation, for when no node answers
     */
    void requireVouchedKeys(List<NodeStatus> nodes, boolean byOperatorsWord) {
        requireLatestKeys(nodes);
        if (!byOperatorsWord
                && nodes.stream().allMatch(node -> node.isDown() || node.isUnknown() || Preparation.isWaiting(node))) {
            nodes.forEach(NodeStatus::requireKnown);
            throw new ClusterException(
                    "nothing was changed: no node confirms that this copy of the cluster's folder has the latest"
                            + " keys. Start one, or add --latest-keys if no other copy has had a later `stillframe rotate`");
        }
    }

    public String adminKey() {
        return PrivateFile.read(path.resolve(ADMIN_KEY));
    }

    /** The first client key: it may call every exposed method, and may not ask for proofs. */
    public String clientKey() {
        return PrivateFile.read(path.resolve(CLIENT_KEY));
    }

    /** The PEM certificate that signed every node's, or two during a rotation. Only a cluster with TLS has one. */
    public Path authorityCertificate() {
        return path.resolve(AUTHORITY_CERTIFICATE);
    }

    /** Trusts this cluster's nodes, and nothing else. Only for a cluster with TLS. */
    public SSLContext sslContext() {
        try {
            KeyStore roots = KeyStore.getInstance(KeyStore.getDefaultType());
            roots.load(null, null);
            for (X509Certificate authority : PemFile.certificates(authorityCertificate())) {
                roots.setCertificateEntry("authority-" + roots.size(), authority);
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(roots);
            SSLContext context = SSLContext.getInstance("TLSv1.3");
            context.init(null, trust.getTrustManagers(), null);
            return context;
        } catch (IOException | GeneralSecurityException e) {
            throw ClusterException.of("cannot read " + authorityCertificate(), e);
        }
    }
}
