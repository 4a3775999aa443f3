package dev.stillframe.cluster;

import dev.stillframe.core.across.change.Progress;
import dev.stillframe.core.base.cluster.Secrets;
import dev.stillframe.core.base.cluster.Signers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Replaces what nodes trust, in steps: all accept the new, all use it, and all refuse the old. A step changes the nodes'
 * folders, and the next waits until every node says that it has read them, so any two nodes can always make a link. The
 * files alone say how far it has come, and running it again goes on from there.
 */
public final class Rotation {
    static final String NEXT_AUTHORITY = "ca.key.next";
    private static final int MOST_RETIRED = 16;

    private interface Work {
        void run(KeysInUse inUse) throws IOException, GeneralSecurityException;
    }

    private interface Change {
        void apply(NodeFolder node) throws IOException, GeneralSecurityException;
    }

    private final ClusterFolder folder;
    private final Watch watch;
    private final Path nextAuthority;

    public Rotation(ClusterFolder folder, Watch watch) {
        this.folder = folder;
        this.watch = watch;
        this.nextAuthority = folder.path().resolve(NEXT_AUTHORITY);
    }

    /**
     * Issues a certificate to each node whose folder is here, and whose own lacks its host, its generation or one of the cluster's names.
     * It ends trust in none, so no node need be up. Returns those nodes.
     *
     * @param latestKeys the operator's word that no rotation has run in another copy, for when no node can confirm that
     * @param dropNames the operator's word that no client uses a name which the certificates have, and the cluster file lacks
     */
    public static List<String> renamedCertificates(ClusterFolder folder, boolean latestKeys, boolean dropNames) {
        requireTls(folder);
        var renamed = new ArrayList<NodeFolder>();
        try {
            Authority authority = Authority.of(folder.path());
            for (Member member : folder.config().processes()) {
                NodeFolder node = folder.node(member.node());
                if (Files.exists(node.tlsCertificate()) && lacksAName(node)) {
                    renamed.add(node);
                }
            }
            if (!renamed.isEmpty()) {
                requireCurrent(folder, renamed, latestKeys, dropNames);
            }
            for (NodeFolder node : renamed) {
                if (handsOutOwnFiles(folder)) {
                    node.writeOwnFile();
                }
                authority.issue(node, Edition.of(PemFile.certificate(node.tlsCertificate())));
                DataFolder.sync(node.path());
            }
        } catch (IOException | GeneralSecurityException e) {
            throw ClusterException.of("cannot issue certificates", e);
        }
        return renamed.stream().map(node -> node.member().id()).toList();
    }

    private static boolean handsOutOwnFiles(ClusterFolder folder) {
        return folder.config().changes().addressEpoch() > 0;
    }

    /** A node whose certificate lacks its new host is untrusted, which says nothing of this folder's keys. */
    private static void requireCurrent(
            ClusterFolder folder, List<NodeFolder> renamed, boolean latestKeys, boolean dropNames)
            throws GeneralSecurityException {
        List<NodeStatus> up;
        try (AdminClient admin = KeyCheck.clientOf(folder)) {
            up = admin.survey(folder.config().processes()).stream()
                    .filter(node -> !node.isDown() && !node.isUnknown())
                    .toList();
        }
        folder.requireLatestKeys(up);
        KeysInUse inUse = KeysInUse.ask(folder, up);
        inUse.requireCurrent(renamed);
        folder.requireVouchedKeys(up, latestKeys);
        if (handsOutOwnFiles(folder)) {
            RunningLimits.requireInUse(folder.config(), up);
        }
        if (!dropNames) {
            inUse.requireNames();
        }
    }

    private static boolean lacksAName(NodeFolder node) throws GeneralSecurityException {
        X509Certificate certificate = PemFile.certificate(node.tlsCertificate());
        boolean covered = CertifiedNames.cover(certificate, node.member().host())
                && Holder.of(certificate).holds(node.member());
        for (String name : node.config().names()) {
            covered &= CertifiedNames.cover(certificate, name);
        }
        return !covered;
    }

    public void clusterKey() {
        alone(_ -> {
            Secrets now = folder.anyNode().secrets();
            List<Secrets.Retired> retired = now.retired();
            if (now.previous().isEmpty()) {
                byte[] next = now.next().isEmpty() ? Keys.newKey() : now.next().getFirst();
                spread(
                        "accept the new key",
                        new Secrets(now.founding(), now.current(), List.of(next), List.of(), retired));
                now = new Secrets(now.founding(), next, List.of(), List.of(now.current()), retired);
            }
            spread("use the new key", now);
            long clockMicros =
                    status().stream().mapToLong(NodeStatus::clockMicros).max().orElseThrow();
            var ended = new Secrets.Retired(now.previous().getFirst(), clockMicros + Signers.FRAME_MARGIN_MICROS);
            retired = Stream.concat(Stream.of(ended), retired.stream())
                    .limit(MOST_RETIRED)
                    .toList();
            spread("refuse the old key", new Secrets(now.founding(), now.current(), List.of(), List.of(), retired));
        });
    }

    /** @param dropNames as for {@link #renamedCertificates} */
    public void certificates(boolean dropNames) {
        requireTls(folder);
        alone(inUse -> {
            if (placeOfNext(folder) >= 0) {
                throw new ClusterException(
                        "the authority is being replaced. Run `stillframe rotate authority --finish`");
            }
            if (!dropNames) {
                inUse.requireNames();
            }
            refuseOlderThan(reissue(Authority.of(folder.path())), PrivateFile.read(folder.authorityCertificate()));
        });
    }

    /** Clients must have the new {@code ca.pem} before {@link #finishAuthority}. The old authority's key is not needed. */
    public void beginAuthority() {
        requireTls(folder);
        alone(_ -> {
            if (placeOfNext(folder) <= 0) {
                new Authority().saveWhole(nextAuthority);
            }
            trustAlso(new Authority(nextAuthority, nextAuthority));
        });
    }

    public void finishAuthority() {
        requireTls(folder);
        alone(inUse -> {
            if (placeOfNext(folder) < 0) {
                throw new ClusterException("there is no new authority. Begin with `stillframe rotate authority`");
            }
            inUse.requireNames();
            var next = new Authority(nextAuthority, nextAuthority);
            trustAlso(next);
            next.saveWhole(folder.path().resolve(ClusterFolder.AUTHORITY_KEY));
            int edition = reissue(next);
            PemFile.write(folder.authorityCertificate(), next.certificate());
            refuseOlderThan(edition, next.certificate());
            Files.delete(nextAuthority);
        });
    }

    /**
     * Where {@code ca.pem} lists the authority in {@link #NEXT_AUTHORITY}, or -1. That file may be left from a copy of the folder, so only
     * an authority that follows another is new. The first is in use, and one that is not listed has ended, or was given to nobody.
     */
    static int placeOfNext(ClusterFolder folder) throws GeneralSecurityException {
        Path next = folder.path().resolve(NEXT_AUTHORITY);
        return Files.exists(next)
                ? PemFile.certificates(folder.authorityCertificate()).indexOf(PemFile.certificate(next))
                : -1;
    }

    private void trustAlso(Authority next) throws IOException, GeneralSecurityException {
        String known = PrivateFile.read(folder.authorityCertificate());
        String both = known.contains(next.certificate()) ? known : known + "\n" + next.certificate();
        PemFile.write(folder.authorityCertificate(), both);
        step("accept the new authority", node -> PemFile.write(node.authorityCertificate(), both));
    }

    private int reissue(Authority authority) throws IOException, GeneralSecurityException {
        int edition = Edition.of(PemFile.certificate(folder.anyNode().tlsCertificate())) + 1;
        step("use its new certificate", node -> authority.issue(node, edition));
        return edition;
    }

    private void refuseOlderThan(int edition, String authorities) throws IOException, GeneralSecurityException {
        step("refuse the old certificates", node -> {
            PemFile.write(node.authorityCertificate(), authorities);
            PrivateFile.write(
                    node.path().resolve(NodeFolder.OLDEST_EDITION),
                    Integer.toString(edition),
                    node.path().resolve(NodeFolder.CLUSTER_SECRET));
        });
    }

    private void spread(String aim, Secrets secrets) throws IOException, GeneralSecurityException {
        step(aim, node -> node.write(secrets));
    }

    /** The first folder changes first, so it is the one that says how far a rotation has come. */
    private void step(String aim, Change change) throws IOException, GeneralSecurityException {
        for (NodeFolder node : nodes()) {
            change.apply(node);
            DataFolder.sync(node.path());
        }
        DataFolder.sync(folder.path());
        watch.progress().accept("Every node is to " + aim + ". Copy the nodes' folders to any other hosts now.");
        try (var admin = new AdminClient(folder)) {
            watch.await(
                    "every node to " + aim,
                    () -> admin.status(folder.config().processes()).stream()
                            .map(this::requireSameNodes)
                            .filter(status -> !status.hasTaken(
                                    folder.node(status.member().node()).keysFingerprint()))
                            .map(status -> status.member().id())
                            .toList());
        }
    }

    private void alone(Work work) {
        for (NodeFolder node : nodes()) {
            if (!Files.exists(node.path().resolve(NodeFolder.CLUSTER_SECRET))) {
                throw new ClusterException("a rotation needs every node's folder: copy "
                        + node.member().id() + " into " + folder.path() + ", without its data");
            }
        }
        try (var _ = ChangeLock.ofAll(folder)) {
            KeysInUse inUse = KeysInUse.ask(folder, status());
            inUse.requireCurrent(nodes());
            work.run(inUse);
        } catch (IOException | GeneralSecurityException e) {
            throw ClusterException.of("cannot rotate", e);
        }
    }

    /** A node that missed a step would be locked out, so all must be known here, and up. */
    private List<NodeStatus> status() {
        try (var admin = new AdminClient(folder)) {
            List<NodeStatus> all = admin.status(folder.config().processes());
            for (NodeStatus node : all) {
                if (node.isDown()) {
                    throw new ClusterException("a rotation needs every node, and "
                            + node.member().id() + " is down. Start it or `stillframe replace` it, and run this again");
                }
                requireSameNodes(node);
            }
            admin.requireKnownMachines(all);
            // Its new nodes may have folders that this file does not list yet.
            admin.progress()
                    .filter(Progress::hasPendingStep)
                    .map(Progress::change)
                    .ifPresent(change -> {
                        throw new ClusterException(change.whyNoOther());
                    });
            folder.requireLatestKeys(all);
            return all;
        }
    }

    private NodeStatus requireSameNodes(NodeStatus node) {
        if (node.epoch() > folder.config().topology().epoch()) {
            throw new ClusterException(
                    "the cluster's nodes have changed. Gather the new nodes' folders here, and run this again");
        }
        return node;
    }

    private List<NodeFolder> nodes() {
        return folder.config().processes().stream()
                .map(member -> folder.node(member.node()))
                .toList();
    }

    private static void requireTls(ClusterFolder folder) {
        if (!folder.config().tls()) {
            throw new ClusterException("this cluster has no TLS, and so no certificates");
        }
    }
}
