package dev.stillframe.server;

import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.Identity;
import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.NodeFolder;
import dev.stillframe.cluster.PrivateFile;
import dev.stillframe.cluster.Roster;
import dev.stillframe.core.runtime.host.Disk;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the latest roster that a node has run under, which its copy of the cluster file may lack. */
record RosterFile(NodeFolder folder, Disk disk) {
    private static final Logger LOG = LoggerFactory.getLogger(RosterFile.class);
    private static final String NAME = "roster.toml";

    /** A roster that the node has heard of, and can take only at its next start. */
    private static final String NEXT = "roster-next.toml";

    /** Ends the process if this machine is no longer in the cluster. */
    ClusterConfig load() throws IOException {
        folder.requireHolds(folder.member());
        Roster roster = folder.config().roster();
        long keptEpoch = 0;
        int keptReplicas = Identity.firstReplicas(folder);
        if (Files.exists(path())) {
            Roster kept = Roster.parse(Files.readAllBytes(path()), folder.config());
            keptEpoch = kept.topology().epoch();
            keptReplicas = kept.topology().replicas();
            roster = roster.merge(kept);
        }
        Path next = folder.data().resolve(NEXT);
        if (Files.exists(next)) {
            roster = roster.merge(Roster.parse(Files.readAllBytes(next), folder.config()));
        }
        if (roster.topology().isVoter(folder.member().node())
                && roster.topology().hasOutgrown(keptReplicas)) {
            setDataAside("outgrown-" + roster.topology().epoch());
        }
        if (roster.topology().epoch() > keptEpoch) {
            keep(roster);
        }
        disk.delete(NEXT);
        requireOwnSeat(roster);
        if (!roster.topology().hasNode(folder.member().node())) {
            Halt.removed();
        }
        return folder.config().with(roster);
    }

    /** It blocks the node for a sync, which is rare, and spares the links a state between knowing and remembering. */
    void keep(Roster roster) {
        write(path(), roster);
    }

    void keepForNextStart(Roster roster) {
        write(folder.data().resolve(NEXT), roster);
    }

    /** Leaves the replica blank. A crash on the way does no harm, since the next start comes here again. */
    private void setDataAside(String name) throws IOException {
        Path aside = Files.createDirectories(folder.data().resolve(name));
        for (String file : disk.list()) {
            if (!List.of(NAME, NEXT, Identity.NAME).contains(file)) {
                Files.move(folder.data().resolve(file), aside.resolve(file), StandardCopyOption.ATOMIC_MOVE);
            }
        }
        disk.syncFolder();
        LOG.warn(
                "this disk is from when its group had one replica. Its files are now in {}, and it copies its peers' state",
                aside);
    }

    private void write(Path file, Roster roster) {
        try {
            PrivateFile.write(file, new String(roster.toBytes(), StandardCharsets.UTF_8).strip());
            disk.syncFolder();
        } catch (IOException | ClusterException e) {
            Halt.because(new IOException(e));
        }
        requireOwnSeat(roster);
    }

    private void requireOwnSeat(Roster roster) {
        Member holder = roster.everyMember().get(folder.member().node());
        if (holder.generation() > folder.member().generation()) {
            Halt.replacedBy(holder);
        }
    }

    private Path path() {
        return folder.data().resolve(NAME);
    }
}
