package dev.stillframe.cluster;

import dev.stillframe.core.across.change.Change;
import dev.stillframe.core.across.change.Progress;
import dev.stillframe.core.across.change.Step;
import dev.stillframe.core.across.change.Wish;
import dev.stillframe.core.base.cluster.NodeSets;
import dev.stillframe.core.base.cluster.Place;
import dev.stillframe.core.base.cluster.Sharing;
import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Spread;
import dev.stillframe.core.base.cluster.Topology;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a lost machine's slot to a new one. Two holders of a slot could each count toward a quorum, so the new folder
 * is written only once the old holder is fenced: any quorum with it would include a replica that knows of its
 * successor. That replica refuses it, and tells every other before they exchange anything else. None of this needs the controller,
 * which learns of it as any node does.
 *
 * @param host a name or an address, optionally followed by {@code @zone}
 * @param port the new node's HTTP port, which its link port follows, or null to keep both
 * @param force the operator's word that the old machine will never run again, in place of the fence and of {@link OldDisk}
 * @param allowed the operator's consent to break the rules of {@link Spread}
 * @param latestData the operator's word that the {@link LastStamp} is from after every loss of updates, in place of a ready node's
 * @param latestKeys the operator's word that no other copy has had a later rotation, in place of a node's
 */
public record Replacement(
        String id,
        String host,
        @Nullable Integer port,
        boolean force,
        Sharing allowed,
        boolean latestData,
        boolean latestKeys) {
    public Replacement(String id, String host, @Nullable Integer port, boolean force) {
        this(id, host, port, force, Sharing.NOTHING, false, false);
    }

    /** The new node's folder, and each node that could not be told, with the reason. */
    public record Done(NodeFolder folder, List<String> untold) {}

    /** The other nodes that vote in one of the old node's groups, and how many of them must be told. */
    private record Fence(List<Integer> nodes, int needed) {
        static Stream<Fence> around(Member old, Topology topology) {
            return topology.groupsOn(old.node()).stream()
                    .map(group -> new Fence(
                            topology.votersOf(group).stream()
                                    .map(topology::holderOf)
                                    .filter(node -> node != old.node())
                                    .toList(),
                            topology.voting() - topology.majority() + 1));
        }
    }

    /** A line of advice for each replacement that is in the file, and stopped before its fence. It has made no folder. */
    public static List<String> unfinished(ClusterConfig config, List<NodeStatus> nodes) {
        Signers signers = config.changes().signers();
        return nodes.stream()
                .filter(NodeStatus::isDown)
                .map(node -> config.holderOf(node.member()))
                .filter(node -> signers.isNew(node.publicKey())
                        && !config.changes().moving().contains(node.node())
                        && !node.retiredKeys().stream().allMatch(signers::hasEnd))
                .map(node -> Changes.adviceToRepeat("replace " + node.id()))
                .distinct()
                .toList();
    }

    public Done apply(ClusterFolder cluster) {
        return apply(cluster, List.of());
    }

    /** @param otherFiles other copies of the cluster file, which alone date the keys that they replaced under release 0.5.0 or earlier */
    public Done apply(ClusterFolder stale, List<Path> otherFiles) {
        var _ = Address.parse(host);
        try (var admin = new AdminClient(stale.requireUpgraded())) {
            Refresh refresh = Refresh.askAll(stale.config(), admin);
            int node = refresh.appliedTo(stale.config(), _ -> true).process(id).node();
            try (var _ = ChangeLock.ofNode(stale, node)) {
                ClusterFolder cluster = Refresh.write(
                        stale, file -> refresh.appliedTo(withDatesIn(otherFiles, file), each -> each == node));
                requireNoOtherSuccessor(stale.config(), cluster.config(), node);
                return replace(cluster, admin.with(cluster.config()), refresh);
            }
        }
    }

    /** Its new machine may only have yet to start. */
    private void requireNoOtherSuccessor(ClusterConfig before, ClusterConfig now, int node) {
        Member holder = now.member(node);
        if (before.topology().hasNode(node) && !before.member(node).hasHad(holder.publicKey())) {
            throw new ClusterException("nothing was changed: this copy of cluster.toml was out of date, and " + id
                    + " is already generation " + holder.generation() + " on " + holder.host()
                    + ". If that machine is lost too, run this again");
        }
    }

    private static ClusterConfig withDatesIn(List<Path> otherFiles, ClusterConfig file) {
        Signers dates = otherFiles.stream()
                .map(other -> ClusterFile.read(other).changes().signers())
                .map(other ->
                        new Signers(List.of(), other.keyStarts(), other.keyEnds(), 0, List.of(), 0, other.keyLimits()))
                .reduce(file.changes().signers(), Signers::and);
        return file.with(file.changes().with(dates));
    }

    private Done replace(ClusterFolder cluster, AdminClient admin, Refresh refresh) {
        Member old = cluster.config().process(id);
        Place address = Address.among(
                cluster.config().processes().stream()
                        .filter(node -> node.node() != old.node())
                        .toList(),
                host);
        boolean voter = !cluster.config().topology().replicasOn(old.node()).isEmpty();
        if (voter && cluster.config().topology().replicas() == 1) {
            throw new ClusterException(id + " has no peer to take its state from. Use `stillframe restore`");
        }
        List<NodeStatus> nodes =
                admin.requireCurrent(admin.survey(cluster.config().members()));
        var issuer = new Issuer(cluster, nodes, latestKeys);
        requireNoGroupAwaited(cluster.config(), nodes);
        Topology topology = cluster.config().topology();
        admin.progress(nodes).ifPresent(progress -> requireNoAgreedSuccessor(progress, old));
        Topology running = running(cluster.config(), nodes, old);
        List<Fence> fences = Stream.of(running, topology)
                .flatMap(each -> Fence.around(old, each))
                .distinct()
                .toList();
        List<Member> siblings = fences.stream()
                .flatMap(fence -> fence.nodes().stream())
                .distinct()
                .map(cluster.config()::member)
                .toList();
        List<NodeStatus> group =
                admin.status(Stream.concat(Stream.of(old), siblings.stream()).toList());
        if (group.stream().anyMatch(node -> node.member().node() == old.node() && !node.isDown())) {
            throw new ClusterException(id + " is still running. Stop it first");
        }

        List<Member> up = group.stream()
                .filter(node -> !node.isDown())
                .map(NodeStatus::member)
                .toList();
        fences.forEach(fence -> require(fence, up, List.of()));

        long lastStamp = LastStamp.of(cluster, nodes, latestData);
        List<byte[]> retired = keysToRetire(old, admin, refresh);
        byte[] signingKey = Keys.newKey();
        var members = new ArrayList<>(cluster.config().everyMember());
        members.set(old.node(), successorOf(old, address, signingKey, retired));
        var replaced = cluster.config().roster().with(topology, members).withReplicasHeldUnder(running);
        replaced.requireNoHarmSince(cluster.config().roster(), allowed, "Name another host");
        Signers begun = cluster.config()
                .changes()
                .signers()
                .withKeysBegun(
                        List.of(Keys.publicKeyOf(signingKey)), FormerSigners.successorsStart(cluster.config(), nodes))
                .withKeysLimited(retired, FormerSigners.predecessorsLimit(nodes, lastStamp));
        Roster claimed = replaced.with(begun);
        Roster roster = claimed.under(running);
        List<Member> deciding = voter
                ? siblings
                : cluster.config().membersOf(topology.groupNumbers().getFirst());
        new OldDisk(admin, cluster.config(), running, old).evict(force);
        Map<Member, String> unreached = claimSlot(admin, deciding, roster, () -> note(cluster, claimed));
        List<Member> told = deciding.stream()
                .filter(member -> !unreached.containsKey(member))
                .toList();
        fences.forEach(fence -> require(fence, told, unreached.values()));
        List<Member> others = cluster.config().processes().stream()
                .filter(member -> member.node() != old.node() && running.hasNode(member.node()))
                .toList();
        ClusterConfig changed = note(cluster, claimed).config();
        List<String> reasons = List.copyOf(admin.announceToAll(others, roster).values());

        long end = FormerSigners.predecessorsEnd(admin.with(changed).survey(changed.members()), lastStamp);
        Signers ended = begun.withKeysEnded(retired, end);
        NodeFolder folder = note(cluster, claimed.with(ended)).node(old.node());
        admin.announceToAll(others, roster.with(ended));
        issuer.issue(folder, signingKey);
        folder.writeOwnFile();
        return new Done(folder, reasons);
    }

    /** Adds the successor to the file, whatever another command has written there meanwhile. */
    private static ClusterFolder note(ClusterFolder cluster, Roster claimed) {
        return ClusterFileText.update(cluster, file -> file.with(file.roster().merge(claimed)));
    }

    /** A node takes no successor that leaves out the one it knows. So if two commands have split the nodes between theirs, all must go. */
    private static List<byte[]> keysToRetire(Member old, AdminClient admin, Refresh refresh) {
        var keys = new ArrayList<>(old.publicKeys());
        for (Member other : refresh.holdersOf(old)
                .filter(holder -> !Arrays.equals(holder.publicKey(), old.publicKey()))
                .toList()) {
            if (!admin.reaching(other).survey(List.of(other)).getFirst().isDown()) {
                throw new ClusterException(
                        "nothing was changed: " + other.id() + " is running on " + other.host() + ". Stop it first");
            }
            other.publicKeys().stream()
                    .filter(key -> keys.stream().noneMatch(had -> Arrays.equals(had, key)))
                    .forEachOrdered(keys::add);
        }
        return List.copyOf(keys);
    }

    /** A change of layout gives slots new machines too. */
    private void requireNoAgreedSuccessor(Progress progress, Member old) {
        Change change = progress.change();
        Step step = change == null ? null : change.pendingAt(progress.now());
        if (change != null
                && step != null
                && NodeSets.moved(progress.now(), step.topology()).stream()
                        .anyMatch(replica -> progress.now().holderOf(replica) == old.node())) {
            throw new ClusterException("nothing was changed: the cluster has agreed on "
                    + change.wish().title() + ", which does without " + id
                    + (change.wish().goal().isRepair() ? "" : ". Run that again"));
        }
    }

    /** The file's epoch, unless that awaits its new nodes. Only the controller knows when it may begin. */
    private static Topology running(ClusterConfig config, List<NodeStatus> nodes, Member old) {
        Topology from = config.changes().from();
        if (from == null || !from.hasNode(old.node())) {
            return config.topology();
        }
        boolean begun =
                nodes.stream().anyMatch(node -> from.hasNode(node.member().node()) && node.epoch() > from.epoch());
        return begun ? config.topology() : from;
    }

    /** If the roster that it announces has the file's epoch, it would admit a group that has never run. */
    private void requireNoGroupAwaited(ClusterConfig config, List<NodeStatus> nodes) {
        List<Integer> joining = config.changes().moving();
        boolean begun = nodes.stream()
                .anyMatch(node -> !joining.contains(node.member().node())
                        && node.epoch() == config.topology().epoch());
        boolean awaited = nodes.stream()
                .anyMatch(node -> joining.contains(node.member().node())
                        && node.isDown()
                        && joining.contains(
                                config.topology().holderOf(node.member().node()))
                        && !config.holderOf(node.member()).id().equals(id));
        if (config.changes().unfinished().equals(Wish.ADD_GROUPS) && !begun && awaited) {
            throw new ClusterException(
                    "`stillframe group add` has not finished. Start its nodes, or undo it with `stillframe group remove`");
        }
    }

    /**
     * Tells these nodes in turn, before any other, and returns those that it could not reach. Each takes one successor for
     * a slot, and any two fences share a node. So of two commands at once only one goes on, even in a group with no leader.
     *
     * @param claimed hears when the first has taken it
     */
    private Map<Member, String> claimSlot(AdminClient admin, List<Member> deciding, Roster roster, Runnable claimed) {
        var unreached = new LinkedHashMap<Member, String>();
        boolean taken = false;
        for (Member member : deciding) {
            try {
                admin.announce(member.node(), roster);
            } catch (ClusterException e) {
                if (!AdminClient.isLasting(e)) {
                    unreached.put(member, member.id() + ": " + ClusterException.reason(e));
                } else if (taken) {
                    throw ClusterException.of("nodes differ on who replaces " + id + ", so run this again", e);
                } else {

                    throw ClusterException.of("nothing was changed", e);
                }
                continue;
            }
            if (!taken) {
                taken = true;
                claimed.run();
            }
        }
        return unreached;
    }

    private Member successorOf(Member old, Place address, byte[] signingKey, List<byte[]> retired) {
        return new Member(
                old.node(),
                id,
                address.host(),
                port == null ? old.httpPort() : port,
                port == null ? old.linkPort() : port + 1,
                address.zone() == null ? old.site() : address.zone(),
                Keys.publicKeyOf(signingKey),
                retired);
    }

    private void require(Fence fence, List<Member> told, Collection<String> reasons) {
        int needed = fence.needed();
        long informed =
                told.stream().map(Member::node).filter(fence.nodes()::contains).count();
        if (informed < needed && !force) {
            throw new ClusterException("to keep the old " + id + " out, " + needed + " other replicas of its group must"
                    + " be told, and only " + informed
                    + " can be. Start the others and try again, or use --force if the"
                    + " old machine can never run again"
                    + reasons.stream().map(reason -> "\n  " + reason).collect(Collectors.joining()));
        }
    }
}
