package dev.stillframe.cluster;

import dev.stillframe.core.across.change.Change;
import dev.stillframe.core.across.change.Progress;
import dev.stillframe.core.across.change.Wait;
import dev.stillframe.core.base.cluster.Epoch;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Transition;
import dev.stillframe.core.base.keys.Keyring;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Brings a copy of the cluster file up to date. The nodes know the cluster's epoch, its machines, their dates and the client
 * keys. The file keeps only its own edits and its limits.
 *
 * @param heard the rosters of the nodes that answer
 */
public record Refresh(List<Roster> heard, Keyring keys) {
    Refresh(List<Roster> heard) {
        this(heard, Keyring.EMPTY);
    }

    /** Asks every node in the file, and those that they tell of. It hears nothing if none answers. */
    public static Refresh askAll(ClusterConfig file, AdminClient admin) {
        var heard = new ArrayList<Roster>();
        var asked = new HashSet<URI>();
        Keyring keys = Keyring.EMPTY;
        for (ClusterConfig known = file; ; ) {
            ClusterConfig asking = known;
            List<Member> unasked = known.processes().stream()
                    .filter(node -> asked.add(asking.url(node)))
                    .toList();
            if (unasked.isEmpty()) {
                return new Refresh(List.copyOf(heard), keys);
            }
            AdminClient there = admin.with(known);
            List<NodeStatus> up = there.survey(unasked).stream()
                    .filter(node -> !node.isDown() && !node.isUnknown())
                    .toList();
            up.forEach(node -> UnknownVersionException.check("the cluster", node.clusterVersion()));
            heard.addAll(there.rostersStillGivenBy(up));
            keys = keys.and(
                    KeyExchange.hear(there, up.stream().map(NodeStatus::member).toList()));
            known = new Refresh(heard).appliedTo(file, _ -> true);
        }
    }

    /** The file of a running cluster, as it would be if it were up to date. */
    public static String print(ClusterFolder folder) {
        try (var admin = new AdminClient(folder)) {
            return ClusterFileText.rewritten(
                    TextFile.read(folder.path().resolve(ClusterFile.NAME)), changeFor(folder.requireUpgraded(), admin));
        } catch (IOException e) {
            throw ClusterException.of("cannot read " + folder.path().resolve(ClusterFile.NAME), e);
        }
    }

    /** The same, in the place of the folder's own. */
    public static ClusterFolder save(ClusterFolder folder) {
        try (var admin = new AdminClient(folder)) {
            return write(folder, changeFor(folder.requireUpgraded(), admin));
        }
    }

    static UnaryOperator<ClusterConfig> changeFor(ClusterFolder folder, AdminClient admin) {
        Refresh refresh = askAll(folder.config(), admin).requireAny(admin);
        ClusterConfig known = refresh.appliedTo(folder.config());
        Optional<Progress> progress = admin.with(known).progress();
        return file ->
                progress.map(told -> asOf(told, refresh.appliedTo(file))).orElseGet(() -> refresh.appliedTo(file));
    }

    Refresh requireAny(AdminClient admin) {
        if (heard.isEmpty()) {
            throw new ClusterException(
                    "no node answers, so the cluster cannot say or change which nodes it has: "
                            + admin.status().getFirst().warnings().stream()
                                    .findFirst()
                                    .orElse("try again")
                            + ". If all that this file lists have left, run `stillframe config --save --from HOST:PORT` with any node's address");
        }
        return this;
    }

    /** The file with what is under way, and with the nodes that the controller is waiting to see started. */
    static ClusterConfig asOf(Progress progress, ClusterConfig file) {
        Epoch ahead = progress.awaitingNodes();
        Change change = progress.change();
        Topology from = file.changes().from();
        ClusterConfig config = file;
        if (ahead != null) {
            config = file.with(file.roster().reaching(ahead, file));
        } else if (from != null && from.epoch() == progress.now().epoch() && (change == null || !change.hasBegun())) {
            // The first group has lost the agreement, with its majority.
            config = file.with(file.roster().under(from));
        }
        return config.with(config.changes().asOf(progress, config.topology()));
    }

    /** Changes the folder's file. Each new node's folder that is here is made whole first, since a script may copy it as soon as it is listed. */
    static ClusterFolder write(ClusterFolder folder, UnaryOperator<ClusterConfig> change) {
        return ClusterFileText.update(folder, file -> {
            var changed = new ClusterFolder(folder.path(), change.apply(file));
            changed.config().processes().stream()
                    .filter(node -> !file.roster().hasMachineOf(node))
                    .map(node -> changed.node(node.node()))
                    .filter(NodeFolder::isAtHand)
                    .forEach(NodeFolder::writeOwnFile);
            file.changes().moving().stream()
                    .filter(node -> changed.config().topology().hasNode(node)
                            && !changed.config().changes().moving().contains(node))
                    .forEach(node -> changed.node(node).noteBegun());
            return changed.config();
        });
    }

    ClusterConfig appliedTo(ClusterConfig file) {
        return appliedTo(file, _ -> false);
    }

    /** @param replacing the processes that are about to get a successor, for which rival machines are therefore no obstacle */
    ClusterConfig appliedTo(ClusterConfig file, IntPredicate replacing) {
        Topology from = file.changes().from();
        boolean overtaken = from != null
                && heard.stream().anyMatch(roster -> !mayComeBefore(roster.topology(), file.topology(), from));
        if (from != null && overtaken && heard.stream().anyMatch(roster -> hasUnbegunEpochOf(file, roster))) {
            throw new ClusterException(
                    "the first group has forgotten this folder's `"
                            + file.changes().unfinished() + "`, and has made another change in its place. Stop "
                            + Wait.some(new Transition(from, file.topology())
                                    .newProcesses().stream()
                                            .map(file.topology()::nodeName)
                                            .toList())
                            + ", which were never part of the cluster, and delete their folders on their hosts. Then run the command again");
        }
        ClusterConfig start = from != null && overtaken
                ? file.with(file.roster().under(from)).with(file.changes().finished())
                : file;
        Roster known = withoutUnheardSuccessors(start.roster(), replacing);
        for (Roster roster : heard) {
            known = known.merge(withoutRivalsOf(known, roster, replacing));
        }
        ClusterConfig merged = start.with(start.changes().with(known.signers())).with(known);
        merged = keys.hasBegun() ? merged.hearing(keys) : merged;
        return merged.topology().epoch() > file.topology().epoch()
                ? merged.with(merged.changes().begun())
                : merged;
    }

    /** Whether a roster is from one of the nodes that were started for the file's epoch. */
    private static boolean hasUnbegunEpochOf(ClusterConfig file, Roster told) {
        return told.topology().epoch() == file.topology().epoch()
                && told.topology().nodes() == file.topology().nodes()
                && file.everyMember().stream().allMatch(told::hasMachineOf)
                && new Transition(told.topology(), file.topology()).keepsSeats();
    }

    /** False if the cluster has given the file's epoch, which had yet to begin, to another change. */
    private static boolean mayComeBefore(Topology told, Topology ofFile, Topology from) {
        return told.epoch() <= from.epoch()
                || (IntStream.range(0, Math.min(told.nodes(), ofFile.nodes()))
                                .allMatch(node -> told.nodeName(node).equals(ofFile.nodeName(node)))
                        && (told.epoch() < ofFile.epoch()
                                || (told.nodes() >= ofFile.nodes()
                                        && (told.epoch() > ofFile.epoch()
                                                || new Transition(told, ofFile).keepsSeats()))));
    }

    /**
     * A successor that only the file has gives way to the nodes' machine, if that is a rival, or if its {@code replace} was interrupted.
     * It then has no folder, and the old machine may be running again.
     */
    private Roster withoutUnheardSuccessors(Roster own, IntPredicate replacing) {
        var members = new ArrayList<>(own.everyMember());
        for (Member member : own.everyMember()) {
            boolean interrupted = member.retiredKeys().stream().anyMatch(own.signers()::hasLimit)
                    && !replacing.test(own.topology().holderOf(member.node()));
            if (member.generation() > 0 && holdersOf(member).noneMatch(holder -> holder.hasHad(member.publicKey()))) {
                holdersOf(member)
                        .filter(holder -> interrupted || holder.rivals(member))
                        .max(Comparator.comparingInt(Member::generation))
                        .ifPresent(holder -> members.set(member.node(), holder));
            }
        }
        Roster kept = own.with(own.topology(), members);
        return kept.with(own.signers().withLimitsOnlyFor(kept.retiredKeys()));
    }

    private static Roster withoutRivalsOf(Roster known, Roster told, IntPredicate replacing) {
        var members = new ArrayList<>(told.everyMember());
        for (int node = 0; node < Math.min(members.size(), known.everyMember().size()); node++) {
            Member own = known.everyMember().get(node);
            Member other = members.get(node);
            int process = known.topology().holderOf(node);
            if (own.rivals(other) && (own.generation() > 0 || other.generation() > 0)) {
                if (!replacing.test(process)) {
                    String id = known.topology().nodeName(process);
                    throw new ClusterException("nothing was changed: two commands have given " + id
                            + " different machines, on " + own.host() + " and " + other.host()
                            + ". Stop both, and run `stillframe replace " + id + "` again");
                }
                members.set(node, own);
            }
        }
        return told.with(told.topology(), members);
    }

    /** The machine that each node has in this member's seat. */
    Stream<Member> holdersOf(Member seat) {
        return heard.stream()
                .filter(roster -> roster.generationOf(seat.node()) >= 0)
                .map(roster -> roster.everyMember().get(seat.node()));
    }
}
