package dev.stillframe.server.link;

import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.Roster;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.keys.Keyring;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Who is in the cluster, and which client keys it has, as far as this node knows. It starts from the cluster file, and
 * only moves on. The node's thread changes it, and any may read its {@link #config}.
 */
public final class Membership {
    private static final Logger LOG = LoggerFactory.getLogger(Membership.class);

    /** In a large cluster, a node has links to only a few groups. */
    private static final int ENOUGH_GROUPS = 4;

    private final Predicate<Roster> take;
    private volatile ClusterConfig config;
    private Keyring keys = Keyring.EMPTY;
    private UnaryOperator<Keyring> enforce = heard -> heard;
    private byte[] notice;

    /** The peers whose keys it has taken since its start. */
    private final BitSet metPeers = new BitSet();

    private volatile boolean vouched;

    /** {@code take} makes each change durable before anyone hears of it, and says whether this node goes along. */
    public Membership(ClusterConfig config, Predicate<Roster> take) {
        this.config = config;
        this.take = take;

        this.vouched = config.topology().processes().size() == 1;
        this.notice = new Notice(config.roster(), keys, vouched).toBytes();
    }

    /** {@code enforce} is told of a peer's keys before the batch that follows them, and returns all that it then knows. */
    public void enforceKeysWith(UnaryOperator<Keyring> enforce) {
        this.enforce = enforce;
        learnKeys(keys);
    }

    /** Takes the keys in a peer's notice. */
    void hear(Notice ofPeer) {
        learnKeys(ofPeer.keys());
        if (ofPeer.vouched()) {
            vouch();
        }
    }

    /** Notes that a link has opened, so that it has taken that peer's notice, or has the same. */
    void met(int peer) {
        metPeers.set(peer);
        if (!vouched
                && topology().processes().stream()
                                .filter(node -> !metPeers.get(node))
                                .count()
                        <= 1) {
            vouch();
        }
    }

    public boolean hasMetAPeer() {
        return !metPeers.isEmpty();
    }

    /**
     * Whether it knows of every revocation that has succeeded. Its own disk and file cannot show that, since both may be old, and
     * nor can a peer that is in the same doubt. It takes all peers, one that is vouched for, a group that serves, or an operator's word.
     */
    public boolean isVouchedFor() {
        return vouched;
    }

    /** Notes that a replica on this node is ready. A group of one has then asked no other disk, so other groups must have been met. */
    public void noteServing(int self) {
        Topology topology = topology();
        long met = topology.groupNumbers().stream()
                .map(group -> topology.holderOf(topology.node(group, 0)))
                .filter(node -> node == self || metPeers.get(node))
                .count();
        if (topology.voting() > 1
                || met >= Math.min(ENOUGH_GROUPS, topology.groupNumbers().size() / 2 + 1)) {
            vouch();
        }
    }

    public void vouch() {
        if (!vouched) {
            vouched = true;
            notice = new Notice(config.roster(), keys, true).toBytes();
        }
    }

    public void learnKeys(Keyring heard) {
        Keyring merged = enforce.apply(keys.and(heard));
        if (!merged.equals(keys)) {
            keys = merged;
            notice = new Notice(config.roster(), keys, vouched).toBytes();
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
        boolean sameNodes = ousted.isEmpty()
                && merged.topology().epoch() == before.topology().epoch();
        boolean sameNotes = merged.signers().equals(before.signers())
                && merged.addressEpoch() == before.addressEpoch()
                && merged.version() == before.version();
        if ((sameNodes && sameNotes) || !take.test(merged)) {
            return List.of();
        }
        config = config.with(merged);
        notice = new Notice(merged, keys, vouched).toBytes();
        if (merged.version() > before.version()) {
            LOG.info("the cluster is now at version {}", merged.version());
        }
        if (!sameNodes) {
            LOG.info("the cluster is now {}", merged.topology());
        }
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
                        + member(claimant.node()).host());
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
