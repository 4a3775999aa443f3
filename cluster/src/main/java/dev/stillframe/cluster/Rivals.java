package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Signers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** What to do where another copy of the cluster file has given a slot another successor than this one has. */
final class Rivals {
    private Rivals() {}

    /**
     * The keys that the next holder of a slot retires. A node takes no successor that leaves out the one it knows, so if the nodes are
     * split between this file's and others, all must go.
     */
    static List<byte[]> keysToRetire(Member old, AdminClient admin, List<NodeStatus> nodes) {
        if (old.generation() == 0) {
            return old.publicKeys();
        }
        List<Member> heard = holdersOf(old, admin.rostersOf(nodes)).toList();
        var keys = new ArrayList<>(old.publicKeys());
        if (heard.stream().anyMatch(holder -> Arrays.equals(holder.publicKey(), old.publicKey()))) {
            for (Member rival : heard.stream().filter(old::rivals).toList()) {
                requireStopped(rival, admin);
                rival.publicKeys().stream()
                        .filter(key -> keys.stream().noneMatch(had -> Arrays.equals(had, key)))
                        .forEachOrdered(keys::add);
            }
        }
        return List.copyOf(keys);
    }

    /** A node takes a new epoch with any later generation, whatever that descends from, so the command must compare them. */
    static void requireNoneUnderEarlierEpochs(ClusterConfig config, AdminClient admin, List<NodeStatus> nodes) {
        List<Roster> heard = admin.rostersStillGivenBy(nodes.stream()
                .filter(node -> node.epoch() < config.topology().epoch())
                .toList());
        config.processes().stream()
                .flatMap(own -> holdersOf(own, heard).filter(own::rivals))
                .findFirst()
                .ifPresent(rival -> {
                    throw new ClusterException("another copy has put " + rival.id() + " on " + rival.host()
                            + " (if no copy has every replacement, use `replace --catch-up`)" + Roster.OUT_OF_DATE);
                });
    }

    /** The file's roster without the successors that never got a folder, where the nodes have taken another. */
    static Roster withoutLosers(ClusterConfig config, List<Roster> heard) {
        Signers signers = config.changes().signers();
        return new Roster(
                config.topology(),
                config.everyMember().stream()
                        .map(own -> holdersOf(own, heard)
                                .filter(own::rivals)
                                .findFirst()
                                .map(rival -> withOnlyTheKeysOf(rival, own))
                                .filter(common -> signers.hasLimit(common.publicKey()))
                                .orElse(own))
                        .toList());
    }

    private static Member withOnlyTheKeysOf(Member rival, Member own) {
        var keys = new ArrayList<>(
                own.publicKeys().stream().takeWhile(rival::hasHad).toList());
        if (keys.isEmpty()) {
            return own;
        }
        byte[] last = keys.removeLast();
        return new Member(
                own.node(), own.id(), own.host(), own.httpPort(), own.linkPort(), own.site(), last, List.copyOf(keys));
    }

    static Stream<Member> holdersOf(Member slot, List<Roster> rosters) {
        return rosters.stream()
                .filter(roster -> roster.generationOf(slot.node()) >= 0)
                .map(roster -> roster.everyMember().get(slot.node()));
    }

    private static void requireStopped(Member rival, AdminClient admin) {
        if (!admin.reaching(rival).survey(List.of(rival)).getFirst().isDown()) {
            throw new ClusterException("nothing was changed: another copy of cluster.toml has put " + rival.id()
                    + " on " + rival.host() + ", and it is running. Stop it first");
        }
    }
}
