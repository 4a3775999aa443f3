package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.node.Node;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The newest seal and {@link OrderReport} that this node knows of each group. Each is a fact that only a later one replaces, so
 * tables may travel by any way, in any order, and no promise depends on who passed them on.
 */
final class SealTable {
    /** A group that is this far behind the newest seal is left out of a round. It is more than an idle group's step. */
    private static final long LAG_MICROS = 2 * Seals.IDLE_MICROS;

    private final Node node;
    private final Leaders leaders;
    private final long[] sealed;
    private final OrderReport[] words;

    // What each word comes to, so that a look at every group need not visit the words.
    private final long[] wordSealed;
    private final long[] leastHeard;
    private final long[] mostDoubt;

    private long newest;
    private long wanted;
    private long othersWanted;
    private long crowdedUntil;
    private long sealChanges;
    private long otherChanges;
    private @Nullable Bulletin whole;
    private long wholeVersion;
    private long roundsVersion = -1;
    private long sealedByAll;
    private long coveredByAll;
    private long oldest;

    SealTable(Node node, Leaders leaders) {
        this.node = node;
        this.leaders = leaders;
        this.sealed = new long[node.settings().groupRoom()];
        this.words = new OrderReport[sealed.length];
        Arrays.fill(words, OrderReport.NONE);
        this.wordSealed = new long[sealed.length];
        this.leastHeard = new long[sealed.length];
        this.mostDoubt = new long[sealed.length];
    }

    long sealed(int group) {
        return sealed[group];
    }

    OrderReport word(int group) {
        return words[group];
    }

    long wordSealed(int group) {
        return wordSealed[group];
    }

    /** As {@link OrderReport#leastHeard}. */
    long leastHeard(int group, long bar) {
        return leastHeard[group] >= bar ? leastHeard[group] : words[group].leastHeard(bar);
    }

    long mostDoubt(int group) {
        return mostDoubt[group];
    }

    OrderReport[] copyOfWords() {
        return Arrays.copyOf(words, node.topology().groupBound());
    }

    /** The latest seal of any group. */
    long newest() {
        return newest;
    }

    /** The stamp that every group should reach, with empty blocks if need be. */
    long wanted() {
        return wanted;
    }

    /** The part of that which came in bulletins, and so is already on its way to all. */
    long othersWanted() {
        return othersWanted;
    }

    /** Grows with every change. */
    long version() {
        return sealChanges + otherChanges + leaders.version();
    }

    /** Grows with every new seal. */
    long sealVersion() {
        return sealChanges;
    }

    boolean isLagging(int group) {
        return sealed[group] < newest - LAG_MICROS;
    }

    /** The stamp that all of these groups have sealed, but for those that lag. */
    long sealedBy(List<Integer> groups) {
        long least = newest;
        for (int group : groups) {
            least = isLagging(group) ? least : Math.min(least, sealed[group]);
        }
        return least;
    }

    /** The same for all groups, which a leader wants several times in each turn. */
    long sealedByAll() {
        refreshRounds();
        return sealedByAll;
    }

    long coveredByAll() {
        refreshRounds();
        return coveredByAll;
    }

    /** The earliest seal of any group, also of one that lags. */
    long oldest() {
        refreshRounds();
        return oldest;
    }

    private void refreshRounds() {
        long version = sealChanges + otherChanges + node.topology().epoch();
        if (version != roundsVersion) {
            roundsVersion = version;
            List<Integer> groups = node.topology().groupNumbers();
            sealedByAll = sealedBy(groups);
            coveredByAll = coveredBy(groups);
            oldest = newest;
            for (int group : groups) {
                oldest = Math.min(oldest, sealed[group]);
            }
        }
    }

    /** The frame that the words of all these groups cover, but for those that lag. */
    long coveredBy(List<Integer> groups) {
        long least = newest;
        for (int group : groups) {
            least = isLagging(group) ? least : Math.min(least, leastHeard(group, newest - LAG_MICROS));
        }
        return least;
    }

    void seal(int group, long stamp) {
        if (stamp > sealed[group]) {
            sealed[group] = stamp;
            newest = Math.max(newest, stamp);
            sealChanges++;
        }
    }

    void add(int group, OrderReport word) {
        if (word.isAfter(words[group])) {
            words[group] = word;
            wordSealed[group] = word.sealed();
            leastHeard[group] = word.leastHeard(0);
            mostDoubt[group] = word.mostDoubt();
            seal(group, word.sealed());
            otherChanges++;
        }
    }

    /** Until when, by the cluster clock, some group has so many updates that all cut their blocks less often. */
    long crowdedUntil() {
        return crowdedUntil;
    }

    void crowd(long until) {
        crowdedUntil = Math.max(crowdedUntil, until);
    }

    void want(long stamp) {
        if (stamp > wanted) {
            wanted = stamp;
            otherChanges++;
        }
    }

    Bulletin whole() {
        if (whole == null || wholeVersion != version()) {
            whole = rowsOf(node.topology().groupNumbers());
            wholeVersion = version();
        }
        return whole;
    }

    Bulletin rowsOf(List<Integer> groups) {
        Encoder out = new Encoder(32 + 16 * groups.size())
                .i64(wanted)
                .i64(crowdedUntil)
                .i64(newest)
                .varint(groups.size());
        for (int group : groups) {
            out.varint(group)
                    .varint(node.topology().replicaOf(leaders.node(group)))
                    .varint(leaders.term(group))
                    .varint(newest - sealed[group]);
            words[group].write(out, sealed[group]);
        }
        return new Bulletin(out.toBytes());
    }

    /** Takes in a {@link Bulletin}. */
    void merge(Decoder in) {
        Topology topology = node.topology();
        othersWanted = Math.max(othersWanted, in.i64());
        want(othersWanted);
        crowd(in.i64());
        long base = in.i64();
        for (int left = in.count(); left > 0; left--) {
            int group = in.below(Topology.MOST_GROUPS);
            int leader = in.below(Topology.MOST_REPLICAS);
            long term = in.varint();
            long stamp = base - in.varint();
            boolean present = topology.hasGroup(group);
            OrderReport word = OrderReport.read(in, stamp, present ? words[group] : OrderReport.NONE);
            if (present) {
                if (term >= leaders.term(group)) {
                    leaders.learn(topology.node(group, leader), term);
                }
                seal(group, stamp);
                add(group, word);
            }
        }
    }
}
