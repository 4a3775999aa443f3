package dev.stillframe.cluster;

import dev.stillframe.core.group.log.Vote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Tells a cluster that is not running from one that is out of reach, as far as a copy of its folder can. */
final class Dormancy {
    private static final String HAS_RUN = ".has-run";

    private Dormancy() {}

    /** A copy from which no node runs has no other sign that the cluster has begun, until something is deployed from it. */
    static void noteRunning(ClusterFolder folder) {
        if (!Files.exists(folder.path().resolve(HAS_RUN)) && Files.isWritable(folder.path())) {
            PrivateFile.write(folder.path().resolve(HAS_RUN), "Nodes of this cluster have answered a command.");
        }
    }

    /**
     * Whether a node that does not answer runs from this very folder and is stopped.
     *
     * @param refused whether nothing listens at its address
     */
    static boolean isStoppedHere(ClusterFolder folder, Member member, boolean refused) {
        return refused && Member.isLoopback(member.host()) && RevocationsFile.ranFrom(folder.node(member.node()));
    }

    /** A copy from before the node's first start says the same. */
    static boolean seemsUnstarted(ClusterFolder folder, Member member) {
        Path data = folder.node(member.node()).data();
        try (Stream<Path> files = Files.list(data)) {
            if (files.map(file -> file.getFileName().toString())
                    .anyMatch(name -> name.equals(Identity.NAME) || name.endsWith("-used.toml"))) {
                return false;
            }
        } catch (IOException _) {
            return false; // Its data is elsewhere.
        }
        return !Files.exists(folder.path().resolve(HAS_RUN))
                && (Files.exists(data.resolve(Vote.FIRST_FILE))
                        || !folder.config().topology().isVoter(member.node()));
    }
}
