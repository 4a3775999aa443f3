package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Secrets;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/** Tells from a copy of the cluster's folder which rotations have begun, and have yet to end trust in what they replace. */
public final class UnfinishedRotations {
    private UnfinishedRotations() {}

    /** A line of advice for each. */
    public static List<String> of(ClusterFolder folder, List<NodeStatus> nodes) {
        var lines = new ArrayList<String>();
        var names = new HashSet<String>();
        for (ClientKey key : folder.config().clientKeys()) {
            if (!names.add(key.name())) {
                lines.add(awaitsFinish("key " + key.name()));
            }
        }
        try {
            folder.requireLatestKeys(nodes);
            lines.addAll(ofNodes(folder, nodes));
        } catch (ClusterException | GeneralSecurityException _) {
            // This copy lacks the nodes' keys, or the latest ones, so only the nodes can tell.
            if (nodes.stream().anyMatch(NodeStatus::isAmidRotation)) {
                lines.add(
                        "`stillframe rotate` has not finished. `stillframe status` says more in the folder where it ran.");
            }
        }
        return lines;
    }

    private static List<String> ofNodes(ClusterFolder folder, List<NodeStatus> nodes) throws GeneralSecurityException {
        var lines = new ArrayList<String>();
        NodeFolder first = folder.anyNode();
        Secrets secrets = first.secrets();
        if (secrets.accepted().size() > 1) {
            lines.add(Changes.adviceToRepeat("rotate cluster-key"));
        }
        if (Files.exists(folder.path().resolve(Rotation.NEXT_AUTHORITY))) {
            lines.add(awaitsFinish("authority"));
        } else if (Files.exists(first.tlsCertificate())
                && Edition.of(PemFile.certificate(first.tlsCertificate())) > first.oldestEdition()) {
            lines.add(Changes.adviceToRepeat("rotate certificates"));
        }
        long step = first.rotationStep();
        if (lines.isEmpty()
                && nodes.stream()
                        .anyMatch(node -> node.isReady()
                                && !folder.config()
                                        .topology()
                                        .isHeld(node.member().node())
                                && node.rotationStep() < step)) {
            lines.add(Changes.adviceToRepeat("rotate"));
        }
        return lines;
    }

    private static String awaitsFinish(String what) {
        return "`stillframe rotate " + what + "` has not finished. Once the clients are ready, run it with --finish.";
    }
}
