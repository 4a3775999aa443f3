package dev.stillframe.server;

import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.DataFolder;
import dev.stillframe.cluster.Identity;
import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.NodeFolder;
import dev.stillframe.core.replica.Replica;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Marks data that does not say whose it is: an empty folder, or one of release 0.1.0. That release stored no number of
 * groups, so the cluster file is judged by where the rows lie and the messages went. What that leaves open takes an operator's word.
 */
final class Adoption {
    /** The file by which an operator vouches for the data beside it. */
    private static final String WORD = "adopt";

    private Adoption() {}

    /** Call it before the replica's first turn. {@code runEvents} lets its workers report. */
    static void adopt(NodeFolder folder, DataFolder data, Replica replica, Runnable runEvents) throws IOException {
        boolean hasData = folder.config().topology().isVoter(folder.member().node())
                && !replica.footing().empty();
        if (hasData) {
            requireEveryNeighbourListed(folder);
            while (!replica.replay()) {
                runEvents.run();
            }
            List<String> strays = replica.strayShards();
            if (!strays.isEmpty()) {
                throw refusal("it holds rows of " + strays.getFirst() + ", which the file places in another group");
            }
            if (!data.list().contains(WORD)) {
                requireNoDoubt(folder, replica);
            }
        }
        Identity.adopt(folder, data, hasData);
        data.delete(WORD);
    }

    private static void requireNoDoubt(NodeFolder folder, Replica replica) {
        String vouch = "create the empty file " + folder.data().resolve(WORD) + ", and start it again";
        if (replica.hasNewerBlocks()) {
            throw new ClusterException(
                    "this data has lost its " + Identity.NAME + ", and may be another node's. Move it"
                            + " away, and the node copies its group's state. Or if it is surely this node's, " + vouch);
        }
        List<String> rowless = replica.rowlessShards();
        String sign = !rowless.isEmpty() && !hasPortsOfInit(folder.config())
                ? "the file places " + rowless.getFirst()
                        + " here, which has no rows here, and its ports are not those of `init` for these groups"
                : replica.signOfMoreGroups();
        if (sign != null) {
            throw new ClusterException("this data may be of more groups than cluster.toml has: " + sign
                    + ". If a group was struck from the file, put it back. If it lists all that the cluster ever had, "
                    + vouch);
        }
    }

    /** {@code init} puts the ports of links after those of all replicas, which records how many there were. */
    private static boolean hasPortsOfInit(ClusterConfig config) {
        List<Member> replicas = config.voters();
        return replicas.stream().anyMatch(member -> member.linkPort() - member.httpPort() == replicas.size());
    }

    /** A group that was struck from the file leaves no trace in the others, but its folders may still be here. */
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
