package dev.stillframe.server.link;

import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.Revocations;
import dev.stillframe.cluster.Roster;
import dev.stillframe.core.base.cluster.Topology;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Who is in the cluster, and which client keys it has revoked, as far as this node knows. It starts from the cluster file, and
 * only moves on. The node's thread changes it, and any may read its {@link #config}.
 */
public final class Membership {
    private static final Logger LOG = LoggerFactory.getLogger(Membership.class);

    private final Predicate<Roster> take;
    private volatile ClusterConfig config;
    private Revocations revocations;
    private Consumer<Revocations> enforce = _ -> {};
    private byte[] notice;
    private boolean heardPeer;

    /** {@code take} makes each change durable before anyone hears of it, and says whether this node goes along. */
    public Membership(ClusterConfig config, Predicate<Roster> take) {
        this.config = config;
        this.take = take;
        this.revocations = config.revocations();
        this.notice = new Notice(config.roster(), revocations).toBytes();
    }

    /** {@code enforce} is told of all revocations now, and of each further one before the batch that follows it. */
    public void enforceRevocationsWith(Consumer<Revocations> enforce) {
        this.enforce = enforce;
        enforce.accept(revocations);
    }

    /** Takes the revocations in a peer's notice. */
    void hear(Revocations ofPeer) {
        revoke(ofPeer);
        heardPeer = true;
    }

    /** Whether only this node's own disk and file say which keys are revoked, though it has peers that may know of more. */
    public boolean mayLackRevocations() {
        return !heardPeer && topology().processes().size() > 1;
    }

    public void revoke(Revocations heard) {
        Revocations merged = revocations.and(heard);
        if (!merged.equals(revocations)) {
            enforce.accept(merged);
            revocations = merged;
            notice = new Notice(config.roster(), revocations).toBytes();
        }
    }

    /** The cluster file as it was at the start, with the latest roster. */
    public ClusterConfig config() {
        return config;
    }

    Member member(int node) {
        return config.member(node);
    }

    Topology topology() {
        return config.topology();
    }

    /** The {@link Notice} as links carry it. It is the same array until something changes. */
    byte[] notice() {
        return notice;
    }

    /** Returns the nodes whose machines, as it knew them, are no longer in the cluster. */
    List<Integer> learn(Roster heard) {
        Roster before = config.roster();
        Roster merged = before.merge(heard);
        List<Integer> ousted = before.topology().nodeNumbers().stream()
                .filter(node ->
                        !merged.topology().hasNode(node) || merged.generationOf(node) > before.generationOf(node))
                .toList();
        if ((ousted.isEmpty() && merged.topology().epoch() == before.topology().epoch()) || !take.test(merged)) {
            return List.of();
        }
        config = config.with(merged);
        notice = new Notice(merged, revocations).toBytes();
        LOG.info("the cluster is now {}", merged.topology());
        ousted.stream()
                .filter(merged.topology()::hasNode)
                .map(this::member)
                .forEach(holder ->
                        LOG.info("{} is now generation {}, on {}", holder.id(), holder.generation(), holder.host()));
        return ousted;
    }

    /** Refuses a roster that an operator made from an old cluster file. */
    void requireCurrent(Roster proposed) {
        for (Member claimant : proposed.everyMember()) {
            int generation = config.roster().generationOf(claimant.node());
            // A later generation may descend from a successor that no node took. A new epoch has been agreed on, and
            // must go on.
            boolean mayFollow = generation < claimant.generation()
                    && (generation < 0
                            || proposed.topology().epoch() != topology().epoch()
                            || claimant.hasHad(member(claimant.node()).publicKey()));
            if (!mayFollow && !Arrays.equals(member(claimant.node()).publicKey(), claimant.publicKey())) {
                throw outOfDate(claimant.id() + " is already generation " + generation + " on "
                        + member(claimant.node()).host()
                        + " (if no copy has every replacement, use `replace --catch-up`)");
            }
        }
        if (proposed.topology().epoch() < topology().epoch()) {
            throw outOfDate("the cluster is already " + topology());
        }
    }

    private static ClusterException outOfDate(String why) {
        return new ClusterException(why + Roster.OUT_OF_DATE);
    }
}
