package dev.stillframe.server.conversion;

import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.DataFolder;
import dev.stillframe.cluster.Identity;
import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.NodeFolder;
import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.thread.DiskWaits;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.replica.Replica;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Marks data that does not say whose it is: an empty folder, one of release 0.1.0, or one that has lost its identity. It
 * refuses only what contradicts the cluster file. That an empty shard is really empty, no data can show, so
 * {@code stillframe upgrade} asks the operator.
 */
public final class Adoption {
    /** The file by which an operator vouches for data that has lost its identity. */
    private static final String WORD = "adopt";

    private Adoption() {}

    /** For data that needs no conversion, before the replica's first turn. {@code runEvents} lets its workers report. */
    public static void adopt(NodeFolder folder, DataFolder data, Replica replica, Runnable runEvents)
            throws IOException {
        boolean hasData = replica.hasGroup() && !replica.membership().empty();
        if (hasData) {
            while (!DiskWaits.allowed(replica::replay)) {
                runEvents.run();
            }
            requireOwn(folder, data, replica);
        }
        mark(folder, data, hasData);
    }

    static void mark(NodeFolder folder, DataFolder data, boolean hasData) throws IOException {
        Identity.adopt(folder, data, hasData);
        data.delete(WORD);
    }

    /** For a replica that has replayed its log. */
    static void requireOwn(NodeFolder folder, DataFolder data, Replica replica) throws IOException {
        requireEveryNeighbourListed(folder);
        Topology topology = replica.membership().topology();
        AppliedBlock tip = replica.tip();
        for (Shard shard : replica.catalog().shards()) {
            if (shard.group() != topology.groupOf(folder.member().node())
                    && Move.find(tip.state(), shard.name()) == null
                    && hasRows(shard, tip.state())) {
                throw refusal("it holds rows of " + shard.name() + ", which the file places in another group");
            }
        }
        if (tip.height() > 0 && tip.header().format() > 1 && !data.list().contains(WORD)) {
            throw new ClusterException("this data has lost its " + Identity.NAME + ", and may be another node's. Move"
                    + " it away, and the node copies its group's state. Or if it is surely this node's, create the"
                    + " empty file " + folder.data().resolve(WORD) + ", and start it again");
        }
    }

    static boolean hasRows(Shard shard, Rows state) {
        return DiskWaits.allowed(() -> shard.service().tables().stream()
                .anyMatch(table ->
                        !StateKeys.ofTable(state, shard.prefixOf(table), 1).isEmpty()));
    }

    private static void requireEveryNeighbourListed(NodeFolder folder) throws IOException {
        List<String> listed =
                folder.config().everyMember().stream().map(Member::id).toList();
        try (Stream<Path> beside = Files.list(folder.path().resolveSibling(""))) {
            for (Path other : beside.sorted().toList()) {
                String name = other.getFileName().toString();
                if (name.matches("g[0-9]+-r[0-9]+")
                        && !listed.contains(name)
                        && Files.isDirectory(other.resolve("data"))) {
                    throw refusal("the file does not list " + name + ", whose data lies beside it");
                }
            }
        }
    }

    private static ClusterException refusal(String why) {
        return new ClusterException("this data was written for other groups or replicas than cluster.toml has: " + why
                + ". Put the file back as it was, and use `stillframe group add` or `stillframe replicas`");
    }
}
