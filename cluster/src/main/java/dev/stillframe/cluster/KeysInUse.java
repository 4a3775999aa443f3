package dev.stillframe.cluster;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * What the nodes that answer run with. A command compares with that all which it will hand out, before it writes anything, since any
 * part of its copy of the cluster's folder may be old.
 */
record KeysInUse(ClusterFolder folder, List<Running> nodes) {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final int SIDE_BY_SIDE = 128;

    /** @param shown the certificate that it shows to clients, or null without TLS, or if it has just gone down */
    record Running(NodeStatus status, @Nullable X509Certificate shown) {}

    static KeysInUse ask(ClusterFolder folder, List<NodeStatus> nodes) {
        try (AdminClient admin = KeyCheck.clientOf(folder)) {
            return new KeysInUse(
                    folder,
                    nodes.stream()
                            .filter(node -> !node.isDown() && !node.isUnknown())
                            .filter(node -> !folder.config()
                                    .topology()
                                    .isHeld(node.member().node()))
                            .gather(Gatherers.mapConcurrent(
                                    SIDE_BY_SIDE,
                                    (NodeStatus node) -> new Running(
                                            node, folder.config().tls() ? shownBy(admin, node.member()) : null)))
                            .toList());
        }
    }

    private static @Nullable X509Certificate shownBy(AdminClient admin, Member node) {
        try {
            SSLSession session = admin.send(node.node(), admin.request(node.node(), "/v1/health"), TIMEOUT)
                    .sslSession()
                    .orElseThrow();
            return (X509Certificate) session.getPeerCertificates()[0];
        } catch (ClusterException | SSLPeerUnverifiedException _) {
            return null;
        }
    }

    /** The cluster does not store {@code names}, so only its certificates say which ones clients may be using. */
    void requireNames() throws GeneralSecurityException {
        var lost = new TreeSet<String>();
        for (Running node : nodes) {
            var wanted = new ArrayList<>(folder.config().names());
            wanted.add(node.status.member().host());
            if (node.shown != null) {
                lost.addAll(CertifiedNames.notCovered(CertifiedNames.of(node.shown), wanted));
            }
        }
        if (!lost.isEmpty()) {
            throw refusal("the nodes' certificates have the names " + lost + ", which this " + ClusterFile.NAME
                    + " lacks. Add them to its `names`. If no client uses them, run `stillframe rotate"
                    + " certificates` with --drop-names");
        }
    }

    /** Nodes are given the folder's own {@code ca.pem}, which must not bring back an authority that a rotation has ended. */
    void requireAuthorities() throws GeneralSecurityException {
        Path ofNode = folder.anyNode().authorityCertificate();
        if (!Files.exists(ofNode)) {
            return;
        }
        var trusted = new ArrayList<>(PemFile.certificates(ofNode));
        if (Rotation.placeOfNext(folder) > 0) {
            trusted.add(PemFile.certificate(folder.path().resolve(Rotation.NEXT_AUTHORITY)));
        }
        if (!trusted.containsAll(PemFile.certificates(folder.authorityCertificate()))) {
            throw refusal(folder.authorityCertificate() + " has an authority that " + ofNode + " lacks. Use the copy of"
                    + " the cluster's folder in which `stillframe rotate` last ran");
        }
    }

    /** Refuses nodes' folders unless each is the one that its node runs with, or is ahead of that by a step which was not copied. */
    void requireCurrent(List<NodeFolder> handedOut) throws GeneralSecurityException {
        for (NodeFolder here : handedOut) {
            requireCurrent(here);
        }
        requireAuthorities();
    }

    private void requireCurrent(NodeFolder here) throws GeneralSecurityException {
        if (here.generation() < here.member().generation()) {
            throw stale(here, "is from before `stillframe replace`");
        }
        if (!here.isAtHand()) {
            throw stale(here, "has another " + NodeFolder.SIGNING_KEY + " than its node");
        }
        if (isBehind(here)) {
            throw stale(here, "has older keys or certificates than its node");
        }
    }

    /** Whether a copy of this folder would take its node back. */
    boolean isBehind(NodeFolder here) throws GeneralSecurityException {
        for (Running node : nodes) {
            if (node.status.member().node() == here.member().node()) {
                return isBehind(here, node);
            }
        }
        return false;
    }

    private static boolean isBehind(NodeFolder here, Running node) throws GeneralSecurityException {
        if (here.rotationStep() < node.status.rotationStep()) {
            return true;
        }
        if (node.shown == null) {
            return false;
        }
        X509Certificate own = PemFile.certificate(here.tlsCertificate());
        if (Edition.of(own) != Edition.of(node.shown)) {
            return Edition.of(own) < Edition.of(node.shown);
        }
        // A certificate that was issued for another host or name keeps its edition.
        return Holder.of(own).generation() < Holder.of(node.shown).generation()
                || !CertifiedNames.notCovered(CertifiedNames.of(node.shown), CertifiedNames.of(own))
                        .isEmpty();
    }

    private static ClusterException stale(NodeFolder here, String why) {
        return refusal(here.path() + " " + why + ". Copy the folder of "
                + here.member().id() + " here from its host, without its data, and run this again");
    }

    private static ClusterException refusal(String why) {
        return new ClusterException("nothing was changed: " + why);
    }
}
