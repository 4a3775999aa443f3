package dev.stillframe.server;

import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.NodeFolder;
import dev.stillframe.cluster.PrivateFile;
import dev.stillframe.cluster.Roster;
import dev.stillframe.core.runtime.host.Disk;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** Keeps the latest roster that a node has run under, which its copy of the cluster file may lack. */
record RosterFile(NodeFolder folder, Disk disk) {
    private static final String NAME = "roster.toml";

    /** Ends the process if this machine is no longer in the cluster. */
    ClusterConfig load() throws IOException {
        folder.requireHolds(folder.member());
        Roster roster = folder.config().roster();
        long keptEpoch = 0;
        if (Files.exists(path())) {
            Roster kept = Roster.parse(Files.readAllBytes(path()), folder.config());
            keptEpoch = kept.topology().epoch();
            roster = roster.merge(kept);
        }
        if (roster.topology().epoch() > keptEpoch) {
            keep(roster);
        }
        requireOwnSeat(roster);
        if (!roster.topology().hasNode(folder.member().node())) {
            Halt.removed();
        }
        return folder.config().with(roster);
    }

    /** It blocks the node for a sync, which is rare, and spares the links a state between knowing and remembering. */
    void keep(Roster roster) {
        try {
            PrivateFile.write(path(), new String(roster.toBytes(), StandardCharsets.UTF_8).strip());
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
