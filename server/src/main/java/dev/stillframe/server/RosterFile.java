package dev.stillframe.server;

import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFile;
import dev.stillframe.cluster.DataFolder;
import dev.stillframe.cluster.Identity;
import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.NodeFolder;
import dev.stillframe.cluster.RevocationsFile;
import dev.stillframe.cluster.Roster;
import dev.stillframe.core.across.change.Wait;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the latest roster that a node has run under, which its copy of the cluster file may lack. */
record RosterFile(NodeFolder folder, DataFolder data) {
    private static final Logger LOG = LoggerFactory.getLogger(RosterFile.class);
    private static final String NAME = Roster.FILE;

    /** A roster that the node has heard of, and can take only at its next start. */
    private static final String NEXT = "roster-next.toml";

    /** Ends the process if the cluster file names a successor of this machine, whose keys and host it would not match. */
    static void requireOwnGeneration(NodeFolder folder) {
        try {
            folder.requireHolds(folder.member());
        } catch (ClusterException e) {
            if (folder.generation() < folder.member().generation()) {
                LOG.error("{}", ClusterException.reason(e));
                Halt.replacedBy(folder.member());
            }
            throw e;
        }
    }

    /** Leaves a roster of this cluster version on the disk. Ends the process if this machine is no longer in the cluster. */
    ClusterConfig load() throws IOException {
        if (isOutgrown()) {
            setDataAside("outgrown-" + newest().topology().epoch());
        }
        Roster roster = inEffect();
        if (!new String(roster.toBytes(), StandardCharsets.UTF_8).equals(data.readText(NAME))) {
            keep(roster);
        }
        data.delete(NEXT);
        requireMember(roster);
        warnOfIgnoredLines(roster);
        return folder.config().with(roster).atVersion(roster.version());
    }

    /** An old file cannot be told from an edited one. */
    private void warnOfIgnoredLines(Roster roster) {
        ClusterConfig file = folder.config();
        Path beside = folder.path().resolveSibling(ClusterFile.NAME);
        if (!folder.clusterFile().equals(beside) && Files.exists(beside)) {
            LOG.warn("{} is from before this node joined, so it goes by {}", beside, folder.clusterFile());
        }
        List<String> ignored = file.processes().stream()
                .filter(node ->
                        roster.topology().hasNode(node.node()) && roster.generationOf(node.node()) == node.generation())
                .filter(node -> !node.hasAddressOf(roster.everyMember().get(node.node()))
                        || !Objects.equals(
                                node.site(),
                                roster.everyMember().get(node.node()).site())
                        || file.topology().isReader(node.node())
                                != roster.topology().isReader(node.node()))
                .map(Member::id)
                .toList();
        if (!ignored.isEmpty()) {
            LOG.warn(
                    "{} is older than the cluster, so it ignores the address, zone or reader's role there of {}. `stillframe apply` changes those",
                    folder.clusterFile(),
                    Wait.some(ignored));
        }
    }

    /** The same, but it writes nothing. */
    ClusterConfig peek() throws IOException {
        Roster roster = inEffect();
        requireMember(roster);
        return folder.config().with(roster);
    }

    /** The folder with the host that the cluster last gave this node, which its certificate must name. */
    NodeFolder withOwnAddress() throws IOException {
        Roster known;
        try {
            known = newest();
        } catch (ClusterException _) {
            return folder; // The disk may be another node's, which the check of its identity says better.
        }
        return known.generationOf(folder.member().node()) == folder.member().generation()
                ? new NodeFolder(
                        folder.path(),
                        folder.config(),
                        known.everyMember().get(folder.member().node()))
                : folder;
    }

    /** Whether the disk is from when its group had one replica. */
    boolean isOutgrown() throws IOException {
        Roster kept = read(NAME);
        Topology topology = newest().topology();
        return topology.isVoter(folder.member().node())
                && topology.hasOutgrown(
                        kept == null
                                ? Identity.firstReplicas(data)
                                : kept.topology().replicas());
    }

    /** Ends the process unless the roster has this machine. */
    void requireMember(Roster roster) {
        requireOwnSeat(roster);
        if (!roster.topology().hasNode(folder.member().node())) {
            Halt.removed();
        }
    }

    /** The version is the disk's, since an edit of the file must not pass the gate. If it has really risen, the peers say so. */
    private Roster newest() throws IOException {
        Roster told = folder.config().roster();
        Roster roster = told.atVersion(Math.clamp(Identity.versionOf(data), Version.OLDEST, told.version()));
        for (String name : List.of(NAME, NEXT)) {
            Roster known = read(name);
            roster = known == null ? roster : merge(roster, known).atVersion(known.version());
        }
        return roster;
    }

    private Roster inEffect() throws IOException {
        Roster heard = read(NEXT);
        return folder.config().changes().unfinished().isEmpty()
                ? newest()
                : heldBack(newest(), heard == null ? read(NAME) : heard);
    }

    /**
     * Only the controller knows when a change may begin. If it has begun, the peers will say so. But more replicas are never
     * held back: they have no vote yet, and an old disk that did not know of them could serve without asking them.
     */
    private Roster heldBack(Roster roster, @Nullable Roster known) {
        Topology begun = folder.config().changes().from();
        if (known != null && (begun == null || known.topology().epoch() >= begun.epoch())) {
            begun = known.topology();
        }
        return begun != null
                        && begun.hasNode(folder.member().node())
                        && begun.replicas() >= roster.topology().replicas()
                ? roster.under(begun)
                : roster;
    }

    /** It blocks the node for a sync, which is rare, and spares the links a state between knowing and remembering. */
    void keep(Roster roster) {
        write(NAME, roster);
    }

    void keepForNextStart(Roster roster) {
        write(NEXT, roster);
    }

    /** Leaves the replica blank. A crash on the way does no harm, since the next start comes here again. */
    private void setDataAside(String name) throws IOException {
        Path aside = Files.createDirectories(folder.data().resolve(name));
        for (String file : data.list()) {
            if (!List.of(NAME, NEXT, RevocationsFile.NAME).contains(file) && !Identity.isMark(file)) {
                data.rename(file, name + "/" + file);
            }
        }
        data.syncFolder();
        LOG.warn(
                "this disk is from when its group had one replica. Its files are now in {}, and it copies its peers' state",
                aside);
    }

    private @Nullable Roster read(String name) throws IOException {
        String text = data.readText(name);
        return text == null ? null : Roster.parse(text.getBytes(StandardCharsets.UTF_8), folder.config());
    }

    private Roster merge(Roster told, Roster kept) {
        try {
            return told.merge(kept);
        } catch (ClusterException e) {
            throw ClusterException.of(
                    "cluster.toml contradicts " + folder.data().resolve(NAME), e);
        }
    }

    private void write(String name, Roster roster) {
        try {
            data.writeText(name, new String(roster.toBytes(), StandardCharsets.UTF_8));
        } catch (IOException e) {
            Halt.because(e);
        }
        requireOwnSeat(roster);
    }

    private void requireOwnSeat(Roster roster) {
        Member holder = roster.everyMember().get(folder.member().node());
        if (holder.generation() > folder.member().generation()) {
            Halt.replacedBy(holder);
        }
    }
}
