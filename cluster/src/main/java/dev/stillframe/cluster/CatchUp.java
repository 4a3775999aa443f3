package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Signers;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * Takes into the cluster file the replacements that other copies of it have made. The nodes know the machines, but only the copy that
 * made a replacement knows when its keys began and ended.
 *
 * @param otherFiles the cluster files of those copies
 * @param otherLost the operator's consent that a replaced key which none of them dates counts until now
 * @param latestData as for a {@link Replacement}
 */
public record CatchUp(List<Path> otherFiles, boolean otherLost, boolean latestData) {
    /** Returns the folder as it then is. */
    public ClusterFolder apply(ClusterFolder cluster) {
        ClusterConfig config = cluster.config();
        try (var _ = ChangeLock.ofAll(cluster);
                var admin = new AdminClient(cluster.requireUpgraded())) {
            List<NodeStatus> nodes = admin.requireCurrent(admin.status());
            List<Roster> heard = admin.rostersOf(nodes);
            Roster own = Rivals.withoutLosers(ReturnedMachines.reinstated(config, admin, nodes), heard);
            Roster known = heard.stream().reduce(own, Roster::merge);
            List<byte[]> begun = onlyIn(known, own, Member::publicKeys);
            List<byte[]> retired = onlyIn(known, own, Member::retiredKeys);
            Signers signers = config.changes().signers().withLimitsOnlyFor(own.retiredKeys());
            for (Path file : otherFiles) {
                signers = signers.withDatesOf(signersIn(file), begun, retired);
            }
            return ClusterFileText.rewrite(
                    cluster,
                    config.with(known)
                            .with(config.changes()
                                    .with(endRest(signers.withKeysBegun(begun, 0), retired, cluster, nodes))));
        }
    }

    private Signers endRest(Signers signers, List<byte[]> retired, ClusterFolder cluster, List<NodeStatus> nodes) {
        List<byte[]> undated = retired.stream()
                .filter(key -> !signers.hasEnd(key) && !signers.hasLimit(key))
                .toList();
        if (undated.isEmpty()) {
            return signers;
        }
        if (!otherLost) {
            throw new ClusterException(
                    "nothing was changed: only the copy that replaced a machine knows when its key ended. Give each"
                            + " such copy's cluster.toml with --other-copy. If one is lost, add --other-copy-lost, and the key then counts for"
                            + " proofs of frames up to now");
        }
        return signers.withKeysEnded(
                undated, FormerSigners.predecessorsEnd(nodes, LastStamp.of(cluster, nodes, latestData)));
    }

    private static Signers signersIn(Path file) {
        try {
            return ClusterFile.parse(TextFile.read(file)).changes().signers();
        } catch (IOException e) {
            throw ClusterException.of("cannot read " + file, e);
        }
    }

    private static List<byte[]> onlyIn(Roster known, Roster own, Function<Member, List<byte[]>> keysOf) {
        return known.everyMember().stream()
                .flatMap(member -> keysOf.apply(member).stream()
                        .filter(key -> keysOf.apply(own.everyMember().get(member.node())).stream()
                                .noneMatch(had -> Arrays.equals(had, key))))
                .toList();
    }
}
